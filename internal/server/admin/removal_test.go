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
