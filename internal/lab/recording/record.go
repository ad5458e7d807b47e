package recording

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// maxProblemCount limits Record.Problems, for a node that crashes in a loop.
const maxProblemCount = 100

// Record is what one machine observed, other than operations and samples.
type Record struct {
	// RunID is equal on all machines of a run, and differs between runs.
	RunID        string `json:"run_id"`
	MachineIndex int    `json:"machine_index"`
	MachineCount int    `json:"machine_count"`
	// ShardCount is set on machine 0 once it has taken the snapshot.
	ShardCount int `json:"shard_count"`
	// ScheduleStart is set once several machines have agreed on it.
	ScheduleStart *time.Time `json:"schedule_start,omitempty"`
	// RestartCount counts the times that the harness was started again on this machine.
	RestartCount int `json:"restart_count"`
	// SavedAt is the last time that the harness is known to have been running.
	SavedAt         history.Time `json:"saved_at"`
	CompletedPhases []string     `json:"completed_phases"`
	// Phases has the phases that had work for this machine.
	Phases     []report.PhaseUsage `json:"phases,omitempty"`
	IsComplete bool                `json:"is_complete"`
	// AbortReason is set instead of IsComplete if the run was stopped because it was invalid.
	AbortReason string `json:"abort_reason,omitempty"`
	// ClockError bounds the difference from the clock of machine 0, over ClockSampleCount measurements.
	ClockError       time.Duration `json:"clock_error_ns"`
	ClockSampleCount int           `json:"clock_sample_count"`
	// Problems are the events that fail the run, such as a node that exited by itself.
	Problems []string `json:"problems"`
	// Counts are summed over the machines, and become measurements of the report.
	Counts map[string]float64 `json:"counts"`
	// Input has the faults of this machine's nodes only.
	Input report.Input `json:"input"`
}

// HasEnded reports that the machine cannot rejoin the run.
func (r Record) HasEnded() bool { return r.IsComplete || r.AbortReason != "" }

// ReadRecord returns the record in the directory. If there is none, the error wraps os.ErrNotExist.
func (d Directory) ReadRecord() (Record, error) {
	var record Record
	content, err := os.ReadFile(d.getRecordPath())
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	if err != nil {
		return Record{}, fmt.Errorf("read the run record in %s: %w", d, err)
	}
	return record, nil
}

// Writer holds the record of a run in progress. It is safe for concurrent use.
type Writer struct {
	directory Directory
	// saveMutex orders the writes of the file, so that mutex is never held during I/O.
	saveMutex sync.Mutex
	mutex     sync.Mutex
	record    Record
}

// NewWriter returns a writer that starts from record.
func NewWriter(directory Directory, record Record) *Writer {
	if record.Counts == nil {
		record.Counts = map[string]float64{}
	}
	return &Writer{directory: directory, record: record}
}

// AccessRecord calls access, which may read and modify the record, under the lock.
func (w *Writer) AccessRecord(access func(*Record)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	access(&w.record)
}

// AddCount adds delta to the count with the given name.
func (w *Writer) AddCount(name string, delta int) {
	w.AccessRecord(func(record *Record) { record.Counts[name] += float64(delta) })
}

// AddProblem fails the run.
func (w *Writer) AddProblem(problem error) {
	w.AccessRecord(func(record *Record) {
		if len(record.Problems) < maxProblemCount {
			record.Problems = append(record.Problems, problem.Error())
		}
	})
}

// Save makes the record durable.
func (w *Writer) Save(now history.Time) error {
	w.saveMutex.Lock()
	defer w.saveMutex.Unlock()
	w.mutex.Lock()
	w.record.SavedAt = now
	content, err := json.Marshal(w.record)
	w.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("encode the run record: %w", err)
	}
	return WriteFileAtomically(w.directory.getRecordPath(), content)
}
