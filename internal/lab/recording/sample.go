package recording

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

const tornSampleCountName = "torn counter samples"

// Sample is one line of a node's sample file.
type Sample struct {
	report.Sample
	// PeakBytes is the greatest resident memory since the process started.
	PeakBytes uint64 `json:"peak_bytes"`
	// Drops counts what the transport discarded, by cause.
	Drops map[string]uint64 `json:"drops,omitempty"`
}

// AppendSample writes sample with one call of Write. The line starts with the line break, which separates
// it from a line that a crash has torn.
func AppendSample(writer io.Writer, sample Sample) error {
	line, err := json.Marshal(sample)
	if err != nil {
		return fmt.Errorf("encode sample: %w", err)
	}
	_, err = writer.Write(append([]byte{'\n'}, line...))
	return err
}

// visitSamples calls visit for each sample in the directory, and returns the number of torn lines.
func (d Directory) visitSamples(visit func(report.Sample)) (tornCount int, err error) {
	for _, path := range d.listNodeFiles("jsonl") {
		content, err := os.ReadFile(path)
		if err != nil {
			return 0, err
		}
		for line := range bytes.Lines(bytes.TrimSpace(content)) {
			var sample Sample
			if json.Unmarshal(line, &sample) == nil {
				// The memory gate must also see a peak between two samples.
				sample.ResidentBytes = max(sample.ResidentBytes, sample.PeakBytes)
				visit(sample.Sample)
			} else {
				tornCount++
			}
		}
	}
	return tornCount, d.visitPackedSamples(visit)
}
