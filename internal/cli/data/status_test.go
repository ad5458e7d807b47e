package data

import (
	"errors"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRefillingNodeIsShownAndFailsTheCheck(t *testing.T) {
	status := adminapi.ClusterStatus{NodeCount: 5, NodeHealth: []adminapi.NodeHealth{{ID: 3, IsReachable: true, IsReady: true, IsRefilling: true}}}
	var output strings.Builder
	if err := printStatus(&output, status, false); err != nil || !strings.Contains(output.String(), "nodes [3]") {
		t.Errorf("got %q and %v", output.String(), err)
	}
	if err, isExit := errors.AsType[exitError](checkStatus(status, 0)); !isExit || err.code != checkWarning {
		t.Errorf("expected exit code %d, got %#v", checkWarning, err)
	}
}

func TestStalledRotationFailsTheCheck(t *testing.T) {
	members := []wire.NodeID{0, 1, 2, 3, 4, 5}
	status := adminapi.ClusterStatus{NodeCount: 6, Shards: []adminapi.ShardStatus{{IsAvailable: true, Members: members, ActiveMembers: members[1:]}}}
	if err, isExit := errors.AsType[exitError](checkStatus(status, 0)); !isExit || err.code != checkWarning {
		t.Errorf("expected exit code %d, got %#v", checkWarning, err)
	}
}

func TestPausedRelocationIsShown(t *testing.T) {
	var output strings.Builder
	if err := printStatus(&output, adminapi.ClusterStatus{IsRelocationPaused: true}, false); err != nil || !strings.Contains(output.String(), "paused") {
		t.Errorf("got %q and %v", output.String(), err)
	}
}

func TestStatusShowsSizesAndTheCostOfTheShardCount(t *testing.T) {
	formatStatus := func(status adminapi.ClusterStatus) string {
		var output strings.Builder
		if err := printStatus(&output, status, false); err != nil {
			t.Fatal(err)
		}
		return strings.Join(strings.Fields(output.String()), " ")
	}
	grown := formatStatus(adminapi.ClusterStatus{NodeCount: 256, ShardCount: 2})
	for _, expected := range []string{"Group size: 27", "a write needs 16", "has 5, so each shard has 2.5 times", "plan --nodes 256 --shards 2"} {
		if !strings.Contains(grown, expected) {
			t.Errorf("%q is missing from %q", expected, grown)
		}
	}
	joining := formatStatus(adminapi.ClusterStatus{NodeCount: 256, InactiveNodeCount: 240, ShardCount: 8})
	if !strings.Contains(joining, "Group size: 16") || strings.Contains(joining, "Shard count") {
		t.Errorf("expected the sizes of 16 nodes, got %q", joining)
	}
}

func TestShortfallIsShownAndFailsTheCheckAtHalfOfTheCopies(t *testing.T) {
	for minCopyCount, isHealthy := range map[int]bool{8: false, 9: true} {
		shard := adminapi.ShardStatus{Copies: adminapi.CopySummary{MinCopyCount: minCopyCount, UnderReplicatedPageCount: 7}}
		status := adminapi.ClusterStatus{NodeCount: 64, Shards: []adminapi.ShardStatus{shard, shard}}
		var output strings.Builder
		if err := printStatus(&output, status, false); err != nil || !strings.Contains(output.String(), "in 14 pages") {
			t.Errorf("got %q and %v", output.String(), err)
		}
		if err := checkStatus(status, 0); (err == nil) != isHealthy {
			t.Errorf("the check with %d copies returned %v", minCopyCount, err)
		}
	}
}
