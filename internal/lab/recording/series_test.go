package recording

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestSeriesKeepsAttackedNodesApartAndSurvivesRestartsAndSummaries(t *testing.T) {
	const second = history.Time(time.Second)
	directory := writeMachine(t, 0, func(record *Record) {
		record.MachineCount = 1
		record.Input.Faults = []report.Fault{{Kind: report.FaultFlood, Nodes: []wire.NodeID{0}, Interval: report.Interval{Start: 6 * second}}}
	})
	var lines strings.Builder
	err := directory.AppendStep(series.Step{Index: 1, Counts: series.Counts{"read.warm": 9}, Notes: []string{"note"}})
	for index, sample := range []struct{ incarnation, count uint64 }{{1, 5}, {1, 12}, {2, 3}, {2, 103}} {
		err = errors.Join(err, AppendSample(&lines, Sample{Sample: report.Sample{
			Time: history.Time(index+4) * second, Incarnation: sample.incarnation, Counters: api.Counters{BudgetRefusals: sample.count},
		}}))
	}
	summary := Directory(filepath.Join(t.TempDir(), "summary"))
	if err := errors.Join(err, os.WriteFile(directory.GetSamplePath(0), []byte(lines.String()), 0o600), directory.Summarize(summary)); err != nil {
		t.Fatal(err)
	}
	expected := []series.Step{
		{Index: 0, Counts: series.Counts{"node.budget_refusals": 12}},
		{Index: 1, Counts: series.Counts{"read.warm": 9, "node.budget_refusals": 3, "attacked_node.budget_refusals": 100}, Notes: []string{"note"}},
	}
	for _, source := range []Directory{directory, summary} {
		if input, err := MergeDirectories([]Directory{source}); err != nil || !reflect.DeepEqual(input.Series[0].Steps, expected) {
			t.Errorf("%s has the series %v and the error %v, expected %v", source, input.Series, err, expected)
		}
	}
}
