package safety

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyTheNodeWithAnUnusableDiskCanBeSpared(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		status := adminapi.ClusterStatus{NodeCount: 3, Shards: []adminapi.ShardStatus{{ActiveMembers: []wire.NodeID{0, 1, 2}}}}
		status.SetNodeHealth([]adminapi.NodeHealth{
			{IsReachable: true}, {ID: 1, IsReachable: true}, {ID: 2, IsReachable: true, IsDiskStalled: isStalled, IsDiskFull: !isStalled},
		})
		if active := status.Shards[0].ActiveMembers; slices.Contains(active, 2) == isStalled {
			t.Errorf("with isStalled = %t, ActiveMembers = %v", isStalled, active)
		}
		if healthyErr, faultyErr := checkDisksCanSpare(status, []wire.NodeID{0}), checkDisksCanSpare(status, []wire.NodeID{2}); healthyErr == nil || faultyErr != nil {
			t.Errorf("got %v for node 0 and %v for node 2, expected an error for node 0 only", healthyErr, faultyErr)
		}
	}
}
