package safety

import (
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newStatusWithZones has one node in the zone of each letter of zones. Only the first reachableCount are reachable.
func newStatusWithZones(zones string, reachableCount int) adminapi.ClusterStatus {
	status := adminapi.ClusterStatus{NodeCount: len(zones)}
	for id, zone := range zones {
		status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(id), Zone: string(zone), IsReachable: id < reachableCount})
	}
	return status
}

func TestStopMustLeaveAUsableNodeInASecondZone(t *testing.T) {
	for _, test := range []struct {
		zones                  string
		reachableCount         int
		isRefused, isPermanent bool
	}{
		{"aab", 3, true, true},
		{"aab", 2, false, false},
		{"aba", 3, false, false},
		{"aaa", 3, false, false},
		{"abc", 3, false, false},
		{"aabb", 4, false, false},
		{"aabb", 3, true, false},
	} {
		status, ids := newStatusWithZones(test.zones, test.reachableCount), []wire.NodeID{2}
		err, rosterErr := checkGroupsCanSpare(status, ids), checkStopIsPossible(status, ids)
		if (err != nil) != test.isRefused || test.isRefused && (rosterErr != nil) != test.isPermanent {
			t.Errorf("%+v: got %v, and %v with every node healthy", test, err, rosterErr)
		}
	}
}

func TestMissingQuorumIsReportedBeforeTheCopyCount(t *testing.T) {
	status := newStatusWithZones("aaaaa", 4)
	status.Shards = []adminapi.ShardStatus{{
		IsAvailable: true, Members: []wire.NodeID{0, 1, 2, 3, 4}, ActiveMembers: []wire.NodeID{0, 1, 2, 3}, RollbackLimit: 1,
		Copies: adminapi.CopySummary{MinCopyCount: 3, UnderReplicatedPageCount: 1},
	}}
	if err := checkGroupsCanSpare(status, []wire.NodeID{0}); err == nil || !strings.Contains(err.Error(), "and needs 4") {
		t.Errorf("got %v, expected the missing quorum", err)
	}
}

// The group was drawn while node 0 was down.
func TestStopMustLeaveEachGroupAMemberOutsideItsCriticalZone(t *testing.T) {
	status, members := newStatusWithZones("aabb", 4), []wire.NodeID{1, 2, 3}
	status.Shards = []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Members: members, ActiveMembers: members}}
	for id := range wire.NodeID(4) {
		if err := checkGroupsCanSpare(status, []wire.NodeID{id}); (err != nil) != (id == 1) {
			t.Errorf("the check of node %d returned %v", id, err)
		}
	}
}

func TestFullNodeOfTheSecondZoneCanBeStopped(t *testing.T) {
	status, members := newStatusWithZones("aab", 3), []wire.NodeID{0, 1, 2}
	status.Shards = []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Members: members, ActiveMembers: members}}
	status.NodeHealth[2].IsDiskFull = true
	if err := checkGroupsCanSpare(status, []wire.NodeID{2}); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheRefillingNodeMayStopDuringARefill(t *testing.T) {
	status := adminapi.ClusterStatus{NodeHealth: []adminapi.NodeHealth{{ID: 3, IsReachable: true, IsReady: true, IsRefilling: true}}}
	if checkGroupsCanSpare(status, []wire.NodeID{1}) == nil || checkGroupsCanSpare(status, []wire.NodeID{3}) != nil {
		t.Fatal("expected a refusal for node 1, and none for node 3")
	}
}
