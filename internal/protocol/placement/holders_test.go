package placement

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestZoneSpreadAtMostDoublesTheMeanLoadOfASmallZone(t *testing.T) {
	const objectCount = 2000
	for _, zoneSizes := range [][]int{{32, 32, 32}, {48, 48}, {60, 30, 6}, {90, 6}, {16, 1, 1}} {
		var nodes []wire.Node
		for zone, size := range zoneSizes {
			for range size {
				nodes = append(nodes, wire.Node{ID: wire.NodeID(len(nodes)), Zone: string(rune(zone))})
			}
		}
		set, order, totals := NewHolderSet(nodes, nil, MaxCopyCount, 1), NewOrder(nodes), make([]int, len(zoneSizes))
		for object := range objectCount {
			var holders []wire.NodeID
			counts := make([]int, len(zoneSizes))
			for _, node := range drawHolders(order, string(rune(object)), wire.Seed{byte(object), byte(object >> 8)}, len(nodes)) {
				if set.NeedsCopyOn(holders, node) {
					holders = append(holders, node)
					counts[nodes[node].Zone[0]]++
				}
			}
			for zone, count := range counts {
				if totals[zone] += count; len(holders)-count < max(1, GetMinCopiesOutsideZone(len(nodes), zoneSizes[zone], MaxCopyCount)) {
					t.Fatalf("zones of %v nodes have %v copies of one object", zoneSizes, counts)
				}
			}
		}
		for zone, total := range totals {
			ratio := float64(total*len(nodes)) / float64(objectCount*MaxCopyCount*zoneSizes[zone])
			if t.Logf("zone %d of %v has %.3f times its share", zone, zoneSizes, ratio); ratio > 2 {
				t.Error("expected at most 2")
			}
		}
	}
}

func TestNodeWhoseRemovalWasCancelledNeedsNoRepair(t *testing.T) {
	nodes := []wire.Node{{ID: 0, IsDraining: true}, {ID: 1, IsDraining: true, PendingSteps: wire.StepJoin}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}, {ID: 6}}
	absent := []wire.NodeID{4, 5, 6}
	set := NewHolderSet(nodes, absent, 5, 1)
	if !set.IsDrained(wire.NewHolders([]wire.NodeID{1, 4, 5, 6})) {
		t.Error("an object that lists no leaving node is not drained")
	}
	if set.IsDrained(wire.NewHolders([]wire.NodeID{1, 5, 6})) {
		t.Error("the copy on a node that has not joined again counts towards a majority")
	}
}

// Node 0 of 6 is leaving, so a write needs 3 copies.
func TestDrainedObjectListsNoDrainingNodeOrHasTheCopiesOfAWrite(t *testing.T) {
	nodes := []wire.Node{{ID: 0, IsDraining: true}, {ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}
	for _, test := range []struct {
		holders, absent []wire.NodeID
		expected        bool
	}{
		{holders: []wire.NodeID{3, 4, 5}, absent: []wire.NodeID{3, 4, 5}, expected: true},
		{holders: []wire.NodeID{4, 5}, absent: []wire.NodeID{4, 5}},
		{holders: []wire.NodeID{0, 3, 4, 5}, absent: []wire.NodeID{3, 4, 5}},
		{holders: []wire.NodeID{0, 1, 2, 3}, absent: []wire.NodeID{4, 5}, expected: true},
		{holders: []wire.NodeID{0, 1, 2}, absent: []wire.NodeID{3, 4, 5}},
		{holders: []wire.NodeID{0, 1, 2}},
	} {
		if isDrained := NewHolderSet(nodes, test.absent, 5, 1).IsDrained(wire.NewHolders(test.holders)); isDrained != test.expected {
			t.Errorf("holders %v with the absent nodes %v: IsDrained returned %t", test.holders, test.absent, isDrained)
		}
	}
}
