package adminapi

import "testing"

func TestUncountedPagesDoNotPassAsReplicated(t *testing.T) {
	status := ClusterStatus{
		NodeCount: 3, Shards: []ShardStatus{{IsAvailable: true, Copies: CopySummary{MinCopyCount: 3, UncountedPageCount: 1}}},
		NodeHealth: []NodeHealth{{ID: 0, IsReachable: true}, {ID: 1, IsReachable: true}, {ID: 2}},
	}
	if status.CheckCopies() == nil || status.CheckCopies(0) == nil || status.CheckCopies(2) == nil {
		t.Error("a page that was not counted passed the check")
	}
	status.Shards[0].Copies.UncountedPageCount = 0
	if err := status.CheckCopies(2); err != nil {
		t.Errorf("the replacement of an unreachable node was refused: %v", err)
	}
}

func TestWritesNeedAUsableNodeInASecondZone(t *testing.T) {
	for _, isReachable := range []bool{false, true} {
		status := ClusterStatus{NodeHealth: []NodeHealth{{ID: 0, Zone: "a", IsReachable: true}, {ID: 1, Zone: "a", IsReachable: true}, {ID: 2, Zone: "b", IsReachable: isReachable}}}
		if err := status.CheckZonesAcceptWrites(); (err == nil) != isReachable {
			t.Errorf("with IsReachable = %t in zone b, got %v", isReachable, err)
		}
	}
}

func TestRemovalWaitsUntilNoPredecessorIsDraining(t *testing.T) {
	if (ClusterStatus{Shards: []ShardStatus{{IsAvailable: true, HasDrainingPredecessor: true}}}).CheckRemainingHolders() == nil {
		t.Error("the check passed")
	}
}

func TestCountFromAnOlderHolderSetDoesNotPassAsReplicated(t *testing.T) {
	status := ClusterStatus{
		NodeCount: 3, HolderVersion: 7, Shards: []ShardStatus{{IsAvailable: true, Copies: CopySummary{HolderVersion: 6, MinCopyCount: 3}}},
		NodeHealth: []NodeHealth{{ID: 0, IsReachable: true}, {ID: 1, IsReachable: true}, {ID: 2, IsReachable: true}},
	}
	if status.CheckCopies() == nil || status.CheckCopies(0) == nil {
		t.Error("a count at HolderVersion 6 passed the check at 7")
	}
	status.Shards[0].Copies.HolderVersion = 7
	if err := status.CheckCopies(0); err != nil {
		t.Errorf("a current count was refused: %v", err)
	}
}
