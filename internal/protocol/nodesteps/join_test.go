package nodesteps

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const testTime wire.Timestamp = 1_800_000_000_000

func TestJoinsRelocateDataOnlyIfTheRosterDoublesWithinOnePeriod(t *testing.T) {
	const shardCount = 8
	for interval, expected := range map[time.Duration][]int{time.Second: {17, 35, 71, 143, 287, 575}, 5 * time.Hour: nil} {
		catalog := api.Catalog{Settings: wire.Settings{RelocationPeriod: 24 * time.Hour}}
		var relocatedCounts []int
		for nodeCount := 1; nodeCount <= 600; nodeCount++ {
			node, now := wire.Node{ID: wire.NodeID(nodeCount - 1), IsDraining: true, PendingSteps: wire.StepJoin}, testTime.Add(time.Duration(nodeCount)*interval)
			update := PlanJoins(catalog, []wire.Node{node}, shardCount, now)
			catalog.Nodes, catalog.Settings = append(catalog.Nodes, update.PutNodes...), *update.Settings
			if catalog.Settings.RelocateBefore == now.Add(wire.CutoffMargin) {
				relocatedCounts = append(relocatedCounts, nodeCount)
			}
			hasLargerGroups := placement.GetGroupSize(nodeCount, shardCount) > placement.GetGroupSize(nodeCount-1, shardCount)
			if catalog.Settings.RepairBefore != now.Add(wire.CutoffMargin) || hasLargerGroups && catalog.Settings.RotateBefore != now.Add(wire.CutoffMargin) {
				t.Fatalf("at %d nodes, got %+v, expected repairs, and a rotation if the group size rises", nodeCount, catalog.Settings)
			}
		}
		if !slices.Equal(relocatedCounts, expected) {
			t.Errorf("with a join every %v, data was relocated at %v nodes, expected %v", interval, relocatedCounts, expected)
		}
	}
}

func TestBatchOfJoinsCountsEveryNodeAndRecordsOnlyFirstJoins(t *testing.T) {
	const activeCount, firstJoinID = 10, 15
	catalog := api.Catalog{Version: 7, Settings: wire.Settings{RelocationPeriod: time.Hour}, UnjoinedNodes: []wire.NodeID{firstJoinID}}
	for id := range wire.NodeID(2*activeCount + 1) {
		catalog.Nodes = append(catalog.Nodes, wire.Node{ID: id, IsDraining: id >= activeCount})
	}
	for joinCount, expectedVersion := range map[int]wire.Version{activeCount: 0, activeCount + 1: 8} {
		update := PlanJoins(catalog, catalog.Nodes[activeCount:][:joinCount], 1, testTime)
		if update.Settings.RelayoutVersion != expectedVersion || len(update.PutNodes) != joinCount || !slices.Equal(update.CompleteFirstJoins, catalog.UnjoinedNodes) {
			t.Errorf("%d joins gave %+v with %+v, expected RelayoutVersion %d and one first join", joinCount, update, update.Settings, expectedVersion)
		}
	}
}
