package data

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestGroupWithoutAnActiveMemberInASecondZoneCannotServe(t *testing.T) {
	for _, test := range []struct {
		zones       string
		activeCount int
		canServe    bool
	}{{"aaab", 3, false}, {"aabb", 2, false}, {"aabb", 3, true}, {"aaaa", 2, true}, {"abcd", 2, true}} {
		members := []wire.NodeID{0, 1, 2}
		status := adminapi.ClusterStatus{
			NodeCount: len(test.zones), Shards: []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Members: members, ActiveMembers: members[:test.activeCount]}},
		}
		for id, zone := range test.zones {
			status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(id), Zone: string(zone), IsReachable: true})
		}
		if err := checkNodesCanServe(status); (err == nil) != test.canServe {
			t.Errorf("%+v: checkNodesCanServe returned %v", test, err)
		}
	}
}

func TestSecondZoneWithoutPeerTCPCannotServe(t *testing.T) {
	status := adminapi.ClusterStatus{NodeCount: 5}
	for id, zone := range "aaabb" {
		status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(id), Zone: string(zone), IsReachable: true, AreStreamsBlocked: id == 4})
	}
	if err := checkNodesCanServe(status); err != nil {
		t.Errorf("with one usable node in zone b, checkNodesCanServe returned %v", err)
	}
	if status.NodeHealth[3].AreStreamsBlocked = true; checkNodesCanServe(status) == nil {
		t.Error("checkNodesCanServe accepted a second zone without peer TCP")
	}
}
