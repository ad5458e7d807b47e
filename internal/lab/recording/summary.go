package recording

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// sampleColumn converts one field of a sample to and from a count of the column's unit.
type sampleColumn struct {
	getValue func(*report.Sample) int64
	setValue func(*report.Sample, int64)
}

func newSampleColumn[Field ~int64 | ~uint64 | ~uint16](unit Field, getField func(*report.Sample) *Field) sampleColumn {
	return sampleColumn{
		getValue: func(sample *report.Sample) int64 { return int64(*getField(sample) / unit) },
		setValue: func(sample *report.Sample, value int64) { *getField(sample) = Field(value) * unit },
	}
}

// sampleColumns has the fields that a report uses. The counters are cumulative, so rounding errors do not add up.
var sampleColumns = append([]sampleColumn{
	newSampleColumn(1, func(s *report.Sample) *wire.NodeID { return &s.Node }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.Incarnation }),
	newSampleColumn(history.Time(time.Millisecond), func(s *report.Sample) *history.Time { return &s.Time }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.ClientRequests }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.Counters.PeerRequests }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.Counters.PeerReadRequests }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.Counters.Rotations }),
	newSampleColumn(1024, func(s *report.Sample) *uint64 { return &s.Counters.MaintenanceBytes }),
	newSampleColumn(16, func(s *report.Sample) *uint64 { return &s.Packets }),
	newSampleColumn(8192, func(s *report.Sample) *uint64 { return &s.Bytes }),
	newSampleColumn(time.Millisecond, func(s *report.Sample) *time.Duration { return &s.CPUTime }),
	newSampleColumn(4096, func(s *report.Sample) *uint64 { return &s.ResidentBytes }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.Counters.BudgetRefusals }),
	newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.Counters.CongestionRefusals }),
}, listSlowReadColumns()...)

func listSlowReadColumns() (columns []sampleColumn) {
	for cause := range wire.WaitCauseCount {
		columns = append(columns, newSampleColumn(1, func(s *report.Sample) *uint64 { return &s.SlowReads[cause] }))
	}
	return columns
}

// packedSamples is the content of the file of samples in a summary.
type packedSamples struct {
	// Columns holds, for each of sampleColumns, the differences between consecutive samples.
	Columns   [][]int64
	Datagrams report.DatagramCounts
	Steps     []series.Step
}

// Summarize writes what a report needs besides the history to destination, which must not exist.
func (d Directory) Summarize(destination Directory) error {
	record, err := d.ReadRecord()
	if err != nil {
		return err
	}
	packed := packedSamples{Columns: make([][]int64, len(sampleColumns)), Datagrams: report.DatagramCounts{}}
	var previous report.Sample
	tornCount, err := d.visitSamples(packed.Datagrams, func(sample report.Sample) {
		for index, column := range sampleColumns {
			packed.Columns[index] = append(packed.Columns[index], column.getValue(&sample)-column.getValue(&previous))
		}
		previous = sample
	})
	if err != nil {
		return err
	}
	if packed.Steps, err = d.readSteps(&record.Input); err != nil {
		return err
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(packed), compressor.Close(), os.Mkdir(string(destination), 0o750)); err != nil {
		return err
	}
	writer := NewWriter(destination, record)
	writer.AddCount(tornSampleCountName, tornCount)
	return errors.Join(WriteFileAtomically(destination.getPackedSamplePath(), compressed.Bytes()), d.writeLogExcerpt(destination), writer.Save(record.SavedAt))
}

// writeLogExcerpt keeps the first lines of each node's log that report a problem, and those that report a slow read.
func (d Directory) writeLogExcerpt(destination Directory) error {
	const maxLineCount = 50
	var excerpt bytes.Buffer
	patterns := []*regexp.Regexp{regexp.MustCompile(`(?m)^(.* level=(WARN|ERROR) |panic|fatal).*\n`), regexp.MustCompile(`(?m)^.*a read was slow.*\n`)}
	for _, path := range d.listNodeFiles("log") {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, pattern := range patterns {
			excerpt.Write(bytes.Join(pattern.FindAll(content, maxLineCount), nil))
		}
	}
	return WriteFileAtomically(destination.join(logExcerptName), excerpt.Bytes())
}

// visitPackedSamples has no effect unless Summarize wrote the directory.
func (d Directory) visitPackedSamples(datagrams report.DatagramCounts, visit func(report.Sample)) error {
	packed, err := d.readPackedSamples()
	if err != nil || len(packed.Columns) == 0 {
		return err
	}
	for kind, counts := range packed.Datagrams {
		for start, count := range counts {
			datagrams.AddCount(kind, start, count)
		}
	}
	var sample report.Sample
	for rowIndex := range packed.Columns[0] {
		for index, column := range sampleColumns {
			column.setValue(&sample, column.getValue(&sample)+packed.Columns[index][rowIndex])
		}
		visit(sample)
	}
	return nil
}

// readPackedSamples returns the zero value unless Summarize wrote the directory.
func (d Directory) readPackedSamples() (packed packedSamples, err error) {
	compressed, err := os.ReadFile(d.getPackedSamplePath())
	if errors.Is(err, os.ErrNotExist) {
		return packed, nil
	} else if err != nil {
		return packed, err
	}
	if packed, err = decodePackedSamples(compressed); err != nil {
		return packed, fmt.Errorf("read %s: %w", d.getPackedSamplePath(), err)
	}
	return packed, nil
}

func decodePackedSamples(compressed []byte) (packed packedSamples, err error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return packed, err
	}
	// Only a read to the end verifies the checksum.
	var encoded bytes.Buffer
	if _, err := encoded.ReadFrom(decompressor); err != nil {
		return packed, err
	}
	if err = gob.NewDecoder(&encoded).Decode(&packed); err == nil && len(packed.Columns) != len(sampleColumns) {
		err = fmt.Errorf("it has %d columns, expected %d", len(packed.Columns), len(sampleColumns))
	}
	return packed, err
}
