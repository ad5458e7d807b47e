package safety

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRunningSurvivorOfALostShardIsNotRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		health                 adminapi.NodeHealth
		isAvailable, isRefused bool
	}{
		"running":         {adminapi.NodeHealth{IsReachable: true}, false, true},
		"refilled disk":   {adminapi.NodeHealth{IsReachable: true, HasNewDisk: true}, false, true},
		"empty disk":      {adminapi.NodeHealth{IsReachable: true, HasNewDisk: true, IsRefilling: true}, false, false},
		"old program":     {adminapi.NodeHealth{HasFormatMismatch: true}, false, true},
		"down":            {adminapi.NodeHealth{}, false, false},
		"available shard": {adminapi.NodeHealth{IsReachable: true}, true, false},
	} {
		status := adminapi.ClusterStatus{Shards: []adminapi.ShardStatus{{Shard: 1, IsAvailable: test.isAvailable}}, NodeHealth: []adminapi.NodeHealth{test.health, {ID: 1, IsReachable: true}}}
		if err := CheckSurvivorsRemain(status, adminapi.NodeSelection{IDs: []wire.NodeID{0}, LostShards: []wire.ShardID{1}}); (err != nil) != test.isRefused {
			t.Errorf("%s: got error %v, expected isRefused = %t", name, err, test.isRefused)
		}
	}
}

func TestCopiesOfARunningNodeWithAnOldProgramAreNotWaived(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		status := markUnreachable(newStatusWithHosts(12, 12), []wire.NodeID{0})
		status.NodeHealth[0].HasFormatMismatch = isRunning
		status.Shards = []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Copies: adminapi.CopySummary{UncountedPageCount: 1}}}
		if verdict := EvaluateReplacement(status, []wire.NodeID{0}); verdict.Err == nil || verdict.IsWaivable == isRunning {
			t.Errorf("isRunning = %t: got the replacement %+v", isRunning, verdict)
		}
		status.NodeHealth[0].IsDraining = true
		if isWaived := NewRemoval(status, []wire.ShardID{1}).isWaived[1]; isWaived == isRunning {
			t.Errorf("isRunning = %t: got isWaived = %t for the removal", isRunning, isWaived)
		}
	}
}
