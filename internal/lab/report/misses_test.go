package report

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestReportHasTheMissesByShardAndTheCausesAtUnattackedNodes(t *testing.T) {
	getTime := func(second int) history.Time { return history.Time(time.Hour).Add(time.Duration(second) * time.Second) }
	input := Input{
		NodeCount: 2, Attack: Interval{getTime(0), getTime(10)}, Faults: []Fault{{Kind: FaultFlood, Nodes: []wire.NodeID{1}, Interval: Interval{Start: getTime(0)}}},
		GetShard: func(key history.KeyIndex) wire.ShardID { return wire.ShardID(1 + key%2) },
	}
	for second, key := range []history.KeyIndex{0, 1, 3, 1} {
		input.Operations = append(input.Operations, history.Operation{
			Key: key, Kind: history.KindGet, Phase: history.PhaseLoad, Outcome: history.OutcomeNotFound, Call: getTime(second), Return: getTime(second + 3),
		})
	}
	// The process of node 0 restarts before its last sample.
	for second, count := range []uint64{0, 5, 5, 2} {
		for node := range wire.NodeID(2) {
			input.Samples = append(input.Samples, Sample{
				Node: node, Time: getTime(second), Incarnation: uint64(1 + second/3), SlowReads: [wire.WaitCauseCount]uint64{wire.WaitBarrier: count},
			})
		}
	}
	report := Evaluate(input)
	expectedShards := []ShardMisses{{Shard: 2, Count: 3, KeyCount: 2, FirstSecond: 1, LastSecond: 3}, {Shard: 1, Count: 1, KeyCount: 1}}
	expectedCauses := []SlowReads{{Cause: "barrier", Count: 7, WorstSecond: 1, WorstSecondCount: 5, Counts: []int{0, 5, 0, 2, 0, 0, 0, 0, 0, 0}}}
	if !reflect.DeepEqual(report.Traffic.ShardMisses, expectedShards) || !reflect.DeepEqual(report.SlowReads, expectedCauses) {
		t.Errorf("the report has %+v and %+v, expected %+v and %+v", report.Traffic.ShardMisses, report.SlowReads, expectedShards, expectedCauses)
	}
	page, err := renderPage(&report)
	if err != nil || !strings.Contains(string(page), "<td>barrier</td><td>7</td>") || !strings.Contains(FormatSummary(report), "shard 2 has 3 on 2 keys from 1 to 3 s") {
		t.Errorf("the page or the summary lacks them, with error %v: %s", err, FormatSummary(report))
	}
}
