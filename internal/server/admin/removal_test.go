package admin

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRemovalCountsOnlyVerifiedCopies(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0, IsDraining: true}, {ID: 1}, {ID: 2}, {ID: 3}}, InitialKeys: slices.Values([]api.InitialKey{})}
	planWithHealth := func(nodes ...adminapi.NodeHealth) error {
		for index := range nodes {
			nodes[index].ID, nodes[index].IsDraining = wire.NodeID(index), index == 0
		}
		shards := []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Copies: adminapi.CopySummary{MinCopyCount: 3}}}
		_, err := planRemoval(catalog, adminapi.ClusterStatus{NodeCount: 4, InactiveNodeCount: 1, Shards: shards, NodeHealth: nodes}, adminapi.NodeSelection{IDs: []wire.NodeID{0}})
		return err
	}
	verified, unreachable := adminapi.NodeHealth{IsReachable: true}, adminapi.NodeHealth{}
	refilling := adminapi.NodeHealth{IsReachable: true, IsRefilling: true, RefillingShards: []wire.ShardID{1}}
	requireRefusal(t, planWithHealth(verified, verified, verified, refilling), "nodes [3] are still verifying or refilling")
	requireRefusal(t, planWithHealth(verified, verified, unreachable, unreachable), "2 nodes are unreachable")
	// The status omits shard 2, as it does a lost shard.
	awaitingLostShard := adminapi.NodeHealth{IsReachable: true, IsRefilling: true, RefillingShards: []wire.ShardID{2}}
	if err := planWithHealth(refilling, verified, verified, awaitingLostShard); err != nil {
		t.Fatal(err)
	}
}

func TestCancelledDrainIsNotRemovedAndKeepsTheHolderVersion(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0, IsDraining: true}}, InitialKeys: slices.Values([]api.InitialKey{})}
	selection := adminapi.NodeSelection{IDs: []wire.NodeID{0}}
	update, err := planUndrain(catalog, selection)
	if err != nil || !slices.Equal(update.EndAbsences, selection.IDs) {
		t.Fatalf("planned %+v with error %v, expected an absence record, which raises the holder version", update, err)
	}
	catalog.Nodes = update.PutNodes
	_, err = planRemoval(catalog, adminapi.ClusterStatus{}, selection)
	requireRefusal(t, err, "not draining")
}

func TestUnreachableHoldersOfALostPageCanBeRemoved(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0, IsDraining: true}, {ID: 1}, {ID: 2}, {ID: 3}}, InitialKeys: slices.Values([]api.InitialKey{})}
	status := adminapi.ClusterStatus{
		NodeCount: 4, InactiveNodeCount: 1,
		Shards:     []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Copies: adminapi.CopySummary{UncountedPageCount: 1}}},
		NodeHealth: []adminapi.NodeHealth{{ID: 0, IsDraining: true}, {ID: 1, IsReachable: true, IsRefilling: true, RefillingShards: []wire.ShardID{1}}},
	}
	planWithLostShard := func(shard wire.ShardID) error {
		_, err := planRemoval(catalog, status, adminapi.NodeSelection{IDs: []wire.NodeID{0}, LostShards: []wire.ShardID{shard}})
		return err
	}
	if err := planWithLostShard(1); err != nil {
		t.Fatal(err)
	}
	requireRefusal(t, planWithLostShard(2), "shard 1 has not confirmed")
	status.NodeHealth[0].IsReachable = true
	requireRefusal(t, planWithLostShard(1), "shard 1 has not confirmed")
	status.NodeHealth[0].IsReachable, status.Shards[0].Members = false, []wire.NodeID{0}
	requireRefusal(t, planWithLostShard(1), "shard 1 has not confirmed")
	status.Shards[0].Shard, status.Shards[0].Members = wire.SystemShard, nil
	requireRefusal(t, planWithLostShard(wire.SystemShard), "shard 0 has not confirmed")
}

// Node 3 is drained. While node 4 is absent, the copies in zone a alone meet the target.
func TestRemovalWaitsUntilTheSecondZoneIsNoLongerAbsent(t *testing.T) {
	catalog := api.Catalog{Nodes: []wire.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3, IsDraining: true}, {ID: 4}}, InitialKeys: slices.Values([]api.InitialKey{})}
	status := adminapi.ClusterStatus{NodeCount: 5, InactiveNodeCount: 1, Shards: []adminapi.ShardStatus{{Shard: 1, IsAvailable: true, Copies: adminapi.CopySummary{MinCopyCount: 3}}}}
	for id, zone := range "aaabb" {
		status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(id), Zone: string(zone), IsDraining: id == 3, IsReachable: true})
	}
	planWithAbsence := func(id wire.NodeID) error {
		status.AbsentNodes = []wire.NodeID{id}
		_, err := planRemoval(catalog, status, adminapi.NodeSelection{IDs: []wire.NodeID{3}})
		return err
	}
	requireRefusal(t, planWithAbsence(4), "a second zone may lack copies")
	if err := planWithAbsence(0); err != nil {
		t.Errorf("with an absent node in zone a: %v", err)
	}
	status.NodeHealth[3].IsReachable, status.NodeHealth[4].IsReachable = false, false
	if err := planWithAbsence(4); err != nil {
		t.Errorf("with zone b lost: %v", err)
	}
}
