package adminapi

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRunningSurvivorOfALostShardIsNotRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		health                 NodeHealth
		isAvailable, isRefused bool
	}{
		"running":         {NodeHealth{IsReachable: true}, false, true},
		"refilled disk":   {NodeHealth{IsReachable: true, HasNewDisk: true}, false, true},
		"empty disk":      {NodeHealth{IsReachable: true, HasNewDisk: true, IsRefilling: true}, false, false},
		"down":            {NodeHealth{}, false, false},
		"available shard": {NodeHealth{IsReachable: true}, true, false},
	} {
		status := ClusterStatus{Shards: []ShardStatus{{Shard: 1, IsAvailable: test.isAvailable}}, NodeHealth: []NodeHealth{test.health, {ID: 1, IsReachable: true}}}
		if err := status.CheckSurvivorsRemain(NodeSelection{IDs: []wire.NodeID{0}, LostShards: []wire.ShardID{1}}); (err != nil) != test.isRefused {
			t.Errorf("%s: got error %v, expected isRefused = %t", name, err, test.isRefused)
		}
	}
}
