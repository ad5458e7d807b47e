package recording

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// writeMachine writes one of three machines, with one operation, two samples and a torn line between them.
func writeMachine(t *testing.T, index int, modify func(*Record)) Directory {
	t.Helper()
	directory := Directory(t.TempDir())
	record := Record{
		RunID: "run", MachineIndex: index, MachineCount: 3, IsComplete: true,
		ClockError: time.Duration(index) * time.Millisecond, ClockSampleCount: index,
	}
	modify(&record)
	var samples strings.Builder
	err := errors.Join(directory.Reset(), NewWriter(directory, record).Save(1), AppendSample(&samples, Sample{PeakBytes: 7}))
	samples.WriteString("\n{\"node\":")
	err = errors.Join(err, AppendSample(&samples, Sample{}), os.WriteFile(directory.GetSamplePath(0), []byte(samples.String()), 0o600))
	recorder, recorderErr := history.CreateRecorder(directory.GetHistoryPath(0))
	if err := errors.Join(err, recorderErr); err != nil {
		t.Fatal(err)
	}
	recorder.Record(history.Operation{Key: history.KeyIndex(index)})
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestMergeDirectories(t *testing.T) {
	keepRecord := func(*Record) {}
	first, second, third := writeMachine(t, 0, keepRecord), writeMachine(t, 1, keepRecord), writeMachine(t, 2, keepRecord)
	input, err := MergeDirectories([]Directory{third, first, second})
	if err != nil || len(input.Operations) != 3 || len(input.Samples) != 6 || input.Samples[0].ResidentBytes != 7 ||
		input.ClockError != 3*time.Millisecond || input.ExtraGates[0].Status != report.StatusPassed {
		t.Fatalf("MergeDirectories returned %+v, %v", input, err)
	}
	for name, directories := range map[string][]Directory{
		"missing machine":   {first, second},
		"duplicate machine": {first, second, second},
		"other run":         {first, second, writeMachine(t, 2, func(record *Record) { record.RunID = "other" })},
	} {
		if _, err := MergeDirectories(directories); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	for name, modify := range map[string]func(*Record){
		"incomplete":       func(record *Record) { record.IsComplete = false },
		"unmeasured clock": func(record *Record) { record.ClockSampleCount = 0 },
		"problem":          func(record *Record) { record.Problems = []string{"node 3 exited"} },
	} {
		input, err := MergeDirectories([]Directory{first, second, writeMachine(t, 2, modify)})
		if err != nil || input.ExtraGates[0].Status != report.StatusFailed {
			t.Errorf("%s: gates are %+v, %v", name, input.ExtraGates, err)
		}
	}
}
