package faultplan

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/attacker"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var machineNodes = []wire.NodeID{63, 127, 191, 255}

func buildPlan(t *testing.T, faults string) []Event {
	t.Helper()
	parsed, err := scenario.Parse([]byte("nodes: 256\nduration: 120s\nkeys: {count: 1}\n"+faults), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	snapshot := attacker.Snapshot{Groups: []attacker.Group{{}, {Members: []wire.NodeID{1, 2, 3}, ReadShare: 1}}}
	events := Build(parsed, snapshot, machineNodes)
	if !reflect.DeepEqual(events, Build(parsed, snapshot, machineNodes)) {
		t.Fatal("two plans of one scenario differ")
	}
	return events
}

func getFaultedNodes(events []Event, offset time.Duration) (attacked, crashed []wire.NodeID) {
	for _, event := range events {
		switch {
		case offset < event.Start || offset >= event.End:
		case event.Mode != "":
			attacked = append(attacked, event.Nodes...)
		default:
			crashed = append(crashed, event.Nodes...)
		}
	}
	return attacked, crashed
}

func TestRollingCrashesAddToTheAttackedNodes(t *testing.T) {
	events := buildPlan(t, "attacks: [{share: 0.1}]\nfaults: [{kind: rolling_crash, share: 0.02, downtime: 10s}]")
	for offset := time.Duration(0); offset <= 120*time.Second; offset += 500 * time.Millisecond {
		attacked, crashed := getFaultedNodes(events, offset)
		actual := [3]int{len(attacked), len(crashed), len(slices.Compact(slices.Sorted(slices.Values(append(attacked, crashed...)))))}
		expected := [3]int{25, 5, 30}
		if offset == 120*time.Second {
			expected = [3]int{}
		}
		if actual != expected {
			t.Fatalf("at %v the attacked, crashed and distinct node counts are %v, expected %v", offset, actual, expected)
		}
	}
}

func TestMovingAttackPulsesAndChangesAllNodes(t *testing.T) {
	events := buildPlan(t, "attacks: [{share: 0.1, mode: flood, on_time: 3s, off_time: 1s, moving: true}]")
	if len(events) != 30 {
		t.Fatalf("got %d pulses, expected 30", len(events))
	}
	for index, event := range events[1:] {
		previous := events[index]
		if event.Start != previous.End+time.Second || len(subtractNodes(event.Nodes, previous.Nodes)) != 25 {
			t.Errorf("pulse %+v follows %+v", event, previous)
		}
		if slices.Min(event.DropPercents) < 40 || slices.Max(event.DropPercents) > 90 {
			t.Errorf("drop percents are %v, expected 40 to 90", event.DropPercents)
		}
	}
}

func TestHalfOfAFloodIsLosslessAndAWholeMachineIsKilled(t *testing.T) {
	events := buildPlan(t, "attacks: [{share: 0.1, mode: flood, lossless_share: 0.5}]\nfaults: [{kind: kill_machine, start: 5s, downtime: 10s}]")
	lossyPercents := slices.DeleteFunc(events[0].DropPercents, func(percent int) bool { return percent == 0 })
	if len(events[0].Nodes) != 25 || len(lossyPercents) != 13 || slices.Min(lossyPercents) < 40 {
		t.Errorf("the drop percents other than 0 are %v, expected 13 of at least 40", lossyPercents)
	}
	if kill := events[1]; !slices.Equal(kill.Nodes, machineNodes) || kill.End != 15*time.Second {
		t.Errorf("the fault is %+v, expected nodes %v until 15 s", kill, machineNodes)
	}
}

func TestDiskFaultBoundWaitsForTwoRotationsOfEveryShard(t *testing.T) {
	faultEnd := time.Unix(1000, 0)
	// Epoch 1 was drawn before the fault ended. Groups of 17 tolerate 2 faults.
	buildDirectory := func(epochs ...wire.Epoch) (directory []adminapi.GroupSummary) {
		for _, epoch := range epochs {
			drawnAt := faultEnd.Add(time.Duration(epoch-1) * time.Second)
			directory = append(directory, adminapi.GroupSummary{Epoch: epoch, Members: make([]wire.NodeID, 17), DrawnAt: drawnAt})
		}
		return directory
	}
	var bound DiskFaultBound
	if bound.ReserveFault(faultEnd) {
		t.Fatal("a fault was allowed before any directory was observed")
	}
	bound.ObserveDirectory(buildDirectory(1, 1))
	bound.AssumeFault(faultEnd)
	if !bound.ReserveFault(faultEnd) {
		t.Fatal("the second fault was refused")
	}
	for _, epochs := range [][]wire.Epoch{{1, 1}, {2, 1}, {3, 2}, {9, 2}} {
		if bound.ObserveDirectory(buildDirectory(epochs...)); bound.ReserveFault(faultEnd) {
			t.Fatalf("a third fault was allowed at epochs %v", epochs)
		}
	}
	if bound.ObserveDirectory(buildDirectory(9, 3)); !bound.ReserveFault(faultEnd) {
		t.Fatal("a fault was refused after two rotations of every shard")
	}
}

func TestSlowMachinesAreAlsoAttackedAndCrashed(t *testing.T) {
	events := buildPlan(t, "attacks: [{share: 0.1}]\nfaults: [{kind: slow_machine, share: 1, sync_delay: 1s}, {kind: rolling_crash, share: 0.02, downtime: 10s}]")
	attacked, others := getFaultedNodes(events, time.Minute)
	if len(attacked) != 25 || len(others) != 256+5 {
		t.Errorf("%d nodes are attacked and %d slow or crashed, expected 25 and 261", len(attacked), len(others))
	}
}
