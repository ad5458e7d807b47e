package safety

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

func TestUncountedPagesDoNotPassAsReplicated(t *testing.T) {
	status := adminapi.ClusterStatus{
		NodeCount: 3, Shards: []adminapi.ShardStatus{{IsAvailable: true, Copies: adminapi.CopySummary{MinCopyCount: 3, UncountedPageCount: 1}}},
		NodeHealth: []adminapi.NodeHealth{{ID: 0, IsReachable: true}, {ID: 1, IsReachable: true}, {ID: 2}},
	}
	if CheckCopies(status) == nil || CheckCopies(status, 0) == nil || CheckCopies(status, 2) == nil {
		t.Error("a page that was not counted passed the check")
	}
	status.Shards[0].Copies.UncountedPageCount = 0
	if err := CheckCopies(status, 2); err != nil {
		t.Errorf("the replacement of an unreachable node was refused: %v", err)
	}
}

func TestWritesNeedAUsableNodeInASecondZone(t *testing.T) {
	for _, isReachable := range []bool{false, true} {
		status := adminapi.ClusterStatus{NodeHealth: []adminapi.NodeHealth{{ID: 0, Zone: "a", IsReachable: true}, {ID: 1, Zone: "a", IsReachable: true}, {ID: 2, Zone: "b", IsReachable: isReachable}}}
		if err := CheckZonesAcceptWrites(status); (err == nil) != isReachable {
			t.Errorf("with IsReachable = %t in zone b, got %v", isReachable, err)
		}
	}
}

func TestRemovalWaitsUntilNoPredecessorIsDraining(t *testing.T) {
	if NewRemoval(adminapi.ClusterStatus{Shards: []adminapi.ShardStatus{{IsAvailable: true, HasDrainingPredecessor: true}}}, nil).CheckRemainingHolders() == nil {
		t.Error("the check passed")
	}
}

func TestCountFromAnOlderHolderSetDoesNotPassAsReplicated(t *testing.T) {
	status := adminapi.ClusterStatus{
		NodeCount: 3, HolderVersion: 7, Shards: []adminapi.ShardStatus{{IsAvailable: true, Copies: adminapi.CopySummary{HolderVersion: 6, MinCopyCount: 3}}},
		NodeHealth: []adminapi.NodeHealth{{ID: 0, IsReachable: true}, {ID: 1, IsReachable: true}, {ID: 2, IsReachable: true}},
	}
	if CheckCopies(status) == nil || CheckCopies(status, 0) == nil {
		t.Error("a count at HolderVersion 6 passed the check at 7")
	}
	status.Shards[0].Copies.HolderVersion = 7
	if err := CheckCopies(status, 0); err != nil {
		t.Errorf("a current count was refused: %v", err)
	}
}
