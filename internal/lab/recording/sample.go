package recording

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

const tornSampleCountName = "torn counter samples"

// Sample is one line of a node's sample file.
type Sample struct {
	report.Sample
	// PeakBytes is the greatest resident memory since the process started.
	PeakBytes uint64 `json:"peak_bytes"`
	// Drops counts what the transport discarded, by cause.
	Drops map[string]uint64 `json:"drops,omitempty"`
	// Transport has the other counters of the transport.
	Transport series.Counts `json:"transport,omitempty"`
	// ReadTimes has the counts of the observers in package series that are nodes.
	ReadTimes series.Counts `json:"read_times,omitempty"`
	// Datagrams counts the sent datagrams, by kind.
	Datagrams map[string]uint64 `json:"datagrams,omitempty"`
}

// AppendSample adds a line to a node's sample file.
func AppendSample(writer io.Writer, sample Sample) error { return appendLine(writer, sample) }

// appendLine writes value with one call of Write. The line starts with the line break, which separates
// it from a line that a crash has torn.
func appendLine(writer io.Writer, value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %T: %w", value, err)
	}
	_, err = writer.Write(append([]byte{'\n'}, line...))
	return err
}

// visitSamples calls visit for each sample in the directory, adds their datagrams to datagrams, and returns the number of torn lines.
func (d Directory) visitSamples(datagrams report.DatagramCounts, visit func(report.Sample)) (tornCount int, err error) {
	tornCount, err = d.visitSampleLines(func(previous, current *Sample) {
		// The memory gate must also see a peak between two samples.
		current.ResidentBytes = max(current.ResidentBytes, current.PeakBytes)
		visit(current.Sample)
		addDatagramIncrease(datagrams, previous, current)
	})
	return tornCount, errors.Join(err, d.visitPackedSamples(datagrams, visit))
}

// visitSampleLines calls visit for each sample that a node has written. previous is zero for a node's first one.
func (d Directory) visitSampleLines(visit func(previous, current *Sample)) (tornCount int, err error) {
	for _, path := range d.listNodeFiles("jsonl") {
		content, err := os.ReadFile(path)
		if err != nil {
			return 0, err
		}
		var previous Sample
		for line := range bytes.Lines(bytes.TrimSpace(content)) {
			var sample Sample
			if json.Unmarshal(line, &sample) == nil {
				visit(&previous, &sample)
				previous = sample
			} else {
				tornCount++
			}
		}
	}
	return tornCount, nil
}

// addDatagramIncrease assigns the increase between two samples of one node to the second before the later one.
func addDatagramIncrease(datagrams report.DatagramCounts, previous, current *Sample) {
	const second = history.Time(time.Second)
	for kind, count := range current.Datagrams {
		if previous.Incarnation == current.Incarnation {
			count -= previous.Datagrams[kind]
		}
		if count > 0 {
			datagrams.AddCount(kind, current.Time/second*second-second, count)
		}
	}
}
