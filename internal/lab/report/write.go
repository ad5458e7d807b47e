package report

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"os"
	"path/filepath"
	"strings"
)

const (
	jsonFileName                                = "report.json"
	htmlFileName                                = "report.html"
	textFileName, stepsFileName, seriesFileName = "report.txt", "report-steps.txt", "series.json.gz"
)

// FileNames lists the files of Write.
var FileNames = []string{jsonFileName, htmlFileName, textFileName, stepsFileName, seriesFileName}

//go:embed report.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New(htmlFileName).Funcs(template.FuncMap{
	"formatNumber": formatNumber,
	"formatStatus": formatStatus,
	"toMebibytes":  func(size uint64) float64 { return float64(size) / mebibyte },
	"isTrue":       func(value *bool) bool { return value != nil && *value },
	"addLabel":     func(label string, value any) map[string]any { return map[string]any{"Label": label, "Value": value} },
}).Parse(pageSource))

// Write writes the files of FileNames to directory, which it creates if necessary. It attempts each
// file even if another fails.
func Write(directory string, report Report) error {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return fmt.Errorf("create the report directory: %w", err)
	}
	encoded, encodeErr := json.Marshal(report)
	page, renderErr := renderPage(&report)
	text := FormatSummary(report) + report.formatTimeUsage() + "\n" + report.formatSeries((report.countSteps()+maxRowCount-1)/maxRowCount) + report.formatMachines()
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	compressErr := errors.Join(json.NewEncoder(compressor).Encode(report.Series), compressor.Close())
	return errors.Join(
		writeOutput(filepath.Join(directory, textFileName), []byte(text), nil),
		writeOutput(filepath.Join(directory, stepsFileName), []byte(report.formatSeries(1)), nil),
		writeOutput(filepath.Join(directory, seriesFileName), compressed.Bytes(), compressErr),
		writeOutput(filepath.Join(directory, jsonFileName), append(encoded, '\n'), encodeErr),
		writeOutput(filepath.Join(directory, htmlFileName), page, renderErr))
}

// Read returns the report that Write wrote to directory.
func Read(directory string) (Report, error) {
	var report Report
	path := filepath.Join(directory, jsonFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &report)
	}
	if err != nil {
		return Report{}, fmt.Errorf("read %s: %w", path, err)
	}
	return report, nil
}

// WriteComparison plots the latency and the misses of two reports side by side, on equal axes. The
// extension of path, ".svg" or ".png", selects the format.
func WriteComparison(path string, left, right Report) error {
	format := strings.TrimPrefix(filepath.Ext(path), ".")
	if format != "svg" && format != "png" {
		return fmt.Errorf("path %q must end in .svg or .png", path)
	}
	figure, err := renderComparison(format, &left, &right)
	return writeOutput(path, figure, err)
}

// writeOutput writes content to path, unless producing it failed with err.
func writeOutput(path string, content []byte, err error) error {
	if err == nil {
		err = os.WriteFile(path, content, 0o644)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func renderPage(report *Report) ([]byte, error) {
	figure, err := renderTimeline(report)
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = pageTemplate.Execute(&page, struct {
		*Report
		Figure template.URL
	}{report, template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(figure))})
	return page.Bytes(), err
}
