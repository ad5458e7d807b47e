package safety

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newStatusWithHosts has nodeCount ready nodes. Node i is on host i mod hostCount.
func newStatusWithHosts(nodeCount, hostCount int) adminapi.ClusterStatus {
	status := adminapi.ClusterStatus{NodeCount: nodeCount}
	for index := range nodeCount {
		status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(index), Host: strconv.Itoa(index % hostCount), IsReachable: true, IsReady: true})
	}
	return status
}

func listIDRange(first, end wire.NodeID) (ids []wire.NodeID) {
	for id := first; id < end; id++ {
		ids = append(ids, id)
	}
	return ids
}

func TestBatchSelection(t *testing.T) {
	type status = adminapi.ClusterStatus
	setDown := func(ids ...wire.NodeID) func(*status) {
		return func(s *status) { *s = markUnreachable(*s, ids) }
	}
	setReserved := func(ids ...wire.NodeID) func(*status) {
		return func(s *status) {
			for _, id := range ids {
				s.NodeHealth[id].IsStopReserved = true
			}
		}
	}
	addGroup := func(s *status) {
		members := listIDRange(0, 5)
		s.Shards = []adminapi.ShardStatus{{IsAvailable: true, Members: members, ActiveMembers: members, Copies: adminapi.CopySummary{MinCopyCount: 16}}}
	}
	for name, test := range map[string]struct {
		hostCount        int
		edit             func(*status)
		expectedIDs      []wire.NodeID
		expectedObstacle string
	}{
		"2% without an attack":             {200, setDown(), listIDRange(0, 4), ""},
		"2% with 10% down":                 {200, setDown(listIDRange(180, 200)...), listIDRange(0, 4), ""},
		"the remainder of 12%":             {200, setDown(listIDRange(177, 200)...), listIDRange(0, 1), ""},
		"12% down":                         {200, setDown(listIDRange(176, 200)...), nil, "25 of 200 nodes would be down"},
		"candidates that are down":         {200, setDown(listIDRange(100, 130)...), listIDRange(100, 130), ""},
		"whole hosts":                      {75, setDown(), []wire.NodeID{0, 1, 75, 76}, ""},
		"part of a host above 2%":          {25, setDown(), []wire.NodeID{0, 25, 50, 75}, ""},
		"part of a host above 12%":         {1, setDown(), listIDRange(0, 4), ""},
		"one member of a group of 5":       {200, addGroup, []wire.NodeID{0, 5, 6, 7}, ""},
		"repeated request":                 {200, setReserved(7, 9, 11, 13), []wire.NodeID{7, 9, 11, 13}, ""},
		"half of the last batch restarts":  {200, setReserved(190, 191), listIDRange(0, 2), ""},
		"most of the last batch restarts":  {200, setReserved(190, 191, 192), nil, "nodes [190 191 192] is reserved"},
		"only the refilling node may stop": {200, func(s *status) { s.NodeHealth[9].IsRefilling = true }, []wire.NodeID{9, 10, 11, 12}, ""},
	} {
		status := newStatusWithHosts(200, test.hostCount)
		test.edit(&status)
		verdict := EvaluateStop(status, adminapi.StopCheck{IDs: listIDRange(0, 150), SelectsBatch: true})
		isExpectedBatch := verdict.Obstacle == "" && slices.Equal(verdict.IDs, test.expectedIDs)
		if !isExpectedBatch && (test.expectedObstacle == "" || !strings.Contains(verdict.Obstacle, test.expectedObstacle)) {
			t.Errorf("%s: got nodes %v and obstacle %q, expected %v and %q", name, verdict.IDs, verdict.Obstacle, test.expectedIDs, test.expectedObstacle)
		}
	}
}

func TestBatchFailsPermanentlyOnlyIfNoCandidateCanEverStop(t *testing.T) {
	status := newStatusWithHosts(3, 3)
	status.NodeHealth[0].Zone, status.NodeHealth[1].Zone, status.NodeHealth[2].Zone = "b", "a", "a"
	if verdict := EvaluateStop(status, adminapi.StopCheck{IDs: []wire.NodeID{0}, SelectsBatch: true}); !verdict.IsPermanent {
		t.Errorf("got %+v for the only node of zone b, expected a permanent obstacle", verdict)
	}
	verdict := EvaluateStop(status, adminapi.StopCheck{IDs: []wire.NodeID{0, 1}, SelectsBatch: true, UnreadyIDs: []wire.NodeID{2}})
	if verdict.IsPermanent || verdict.Obstacle == "" {
		t.Errorf("got %+v, expected that node 1 waits for node 2", verdict)
	}
}

func TestAbsencesDelayOnlyTheStopsThatMayEndWithAnEmptyDisk(t *testing.T) {
	for _, test := range []struct {
		nodeCount, absentCount int
		selectsBatch           bool
		isApproved             bool
	}{{100, 10, true, true}, {100, 10, false, false}, {100, 0, true, false}, {100, 12, true, false}, {40, 1, true, false}} {
		absent := listIDRange(10, 10+wire.NodeID(test.absentCount))
		status := markUnreachable(newStatusWithHosts(test.nodeCount, test.nodeCount), absent)
		status.AbsentNodes = absent
		status.Shards = []adminapi.ShardStatus{{IsAvailable: true, Copies: adminapi.CopySummary{UncountedPageCount: 1, UnderReplicatedPageCount: 1}}}
		if verdict := EvaluateStop(status, adminapi.StopCheck{IDs: []wire.NodeID{0}, SelectsBatch: test.selectsBatch}); (verdict.Obstacle == "") != test.isApproved {
			t.Errorf("%+v: got the obstacle %q", test, verdict.Obstacle)
		}
		if err := CheckFinalization(status, 0); test.isApproved && err != nil {
			t.Errorf("%+v: the finalization was refused: %v", test, err)
		}
	}
}

func TestBatchAndFinalizationWaitForAShortfallThatAbsencesCannotExplain(t *testing.T) {
	for _, test := range []struct {
		minCopyCount, absentCount int
		isApproved                bool
	}{{2, 1, false}, {7, 1, false}, {8, 1, true}, {0, 8, false}, {8, 8, true}, {0, 9, true}} {
		absent := listIDRange(10, 10+wire.NodeID(test.absentCount))
		status := markUnreachable(newStatusWithHosts(100, 100), absent)
		status.AbsentNodes = absent
		copies := adminapi.CopySummary{MinCopyCount: test.minCopyCount, UnderReplicatedPageCount: 1, UncountedPageCount: 1}
		status.Shards = []adminapi.ShardStatus{{IsAvailable: true, Copies: copies}}
		if verdict := EvaluateStop(status, adminapi.StopCheck{IDs: []wire.NodeID{0}, SelectsBatch: true}); (verdict.Obstacle == "") != test.isApproved {
			t.Errorf("%+v: got the obstacle %q", test, verdict.Obstacle)
		}
		if err := CheckFinalization(status, 0); (err == nil) != test.isApproved {
			t.Errorf("%+v: the finalization check returned %v", test, err)
		}
	}
}

func TestClusterWithoutASpareNodeFailsPermanently(t *testing.T) {
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		status, members := newStatusWithHosts(nodeCount, nodeCount), listIDRange(0, wire.NodeID(nodeCount))
		status.Shards = []adminapi.ShardStatus{{IsAvailable: true, Members: members, ActiveMembers: members[:min(nodeCount, 2)]}}
		for _, selectsBatch := range []bool{false, true} {
			verdict := EvaluateStop(status, adminapi.StopCheck{IDs: []wire.NodeID{0}, SelectsBatch: selectsBatch})
			if verdict.Obstacle == "" || verdict.IsPermanent != (nodeCount < 3) {
				t.Errorf("nodeCount = %d, selectsBatch = %t: got %+v", nodeCount, selectsBatch, verdict)
			}
		}
	}
}

func TestBatchWaitsForTheCopiesOfManyLostDrainingNodes(t *testing.T) {
	for lostCount, isApproved := range map[wire.NodeID]bool{1: true, 30: false} {
		lost := listIDRange(100-lostCount, 100)
		status := markUnreachable(newStatusWithHosts(100, 100), lost)
		status.AbsentNodes, status.InactiveNodeCount = lost, len(lost)
		for _, id := range lost {
			status.NodeHealth[id].IsDraining = true
		}
		copies := adminapi.CopySummary{MinCopyCount: max(1, 16-len(lost)), UnderReplicatedPageCount: 1, UncountedPageCount: 1}
		status.Shards = []adminapi.ShardStatus{{IsAvailable: true, Copies: copies}}
		if verdict := EvaluateStop(status, adminapi.StopCheck{IDs: []wire.NodeID{0}, SelectsBatch: true}); (verdict.Obstacle == "") != isApproved {
			t.Errorf("lostCount = %d: got the obstacle %q, expected isApproved = %t", lostCount, verdict.Obstacle, isApproved)
		}
	}
}

func BenchmarkBatchSelection(b *testing.B) {
	status := markUnreachable(newStatusWithHosts(4096, 4096), listIDRange(3687, 4096))
	for shard := range wire.NodeID(129) {
		members := listIDRange(100+shard*20, 137+shard*20)
		status.Shards = append(status.Shards, adminapi.ShardStatus{
			Shard: wire.ShardID(shard), IsAvailable: true, Members: members, ActiveMembers: members, Copies: adminapi.CopySummary{MinCopyCount: 16},
		})
	}
	for b.Loop() {
		if verdict := EvaluateStop(status, adminapi.StopCheck{IDs: listIDRange(0, 3687), SelectsBatch: true}); len(verdict.IDs) != 82 {
			b.Fatalf("got %d nodes and obstacle %q, expected 82", len(verdict.IDs), verdict.Obstacle)
		}
	}
}
