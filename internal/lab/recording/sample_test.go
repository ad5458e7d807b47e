package recording

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

func TestDatagramCountsSurviveRestartsAndSummaries(t *testing.T) {
	const second = history.Time(time.Second)
	directory := writeMachine(t, 0, func(record *Record) { record.MachineCount = 1 })
	var lines strings.Builder
	for index, sample := range []struct{ incarnation, count uint64 }{{1, 5}, {1, 12}, {2, 3}} {
		err := AppendSample(&lines, Sample{
			Sample:    report.Sample{Time: history.Time(index+1)*second + 1, Incarnation: sample.incarnation},
			Datagrams: map[string]uint64{"transport/hello": sample.count},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(directory.GetSamplePath(0), []byte(lines.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	summary := Directory(filepath.Join(t.TempDir(), "summary"))
	if err := directory.Summarize(summary); err != nil {
		t.Fatal(err)
	}
	expected := report.DatagramCounts{"transport/hello": {0: 5, second: 7, 2 * second: 3}}
	for _, source := range []Directory{directory, summary} {
		if input, err := MergeDirectories([]Directory{source}); err != nil || !reflect.DeepEqual(input.Datagrams, expected) {
			t.Errorf("%s has the counts %v and the error %v, expected %v", source, input.Datagrams, err, expected)
		}
	}
}
