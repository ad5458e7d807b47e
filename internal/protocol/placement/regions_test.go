package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newNodes returns nodes with consecutive IDs, nodesPerHost on each host.
func newNodes(nodeCount, nodesPerHost int) []wire.Node {
	nodes := make([]wire.Node, nodeCount)
	for index := range nodes {
		nodes[index] = wire.Node{ID: wire.NodeID(index), Host: fmt.Sprint(index / nodesPerHost)}
	}
	return nodes
}

func drawHolders(order Order, name string, seed wire.Seed, limit int) (holders []wire.NodeID) {
	sequence := order.NewHolderSequence(name, seed)
	for node, exists := sequence.DrawNext(); exists && len(holders) < limit; node, exists = sequence.DrawNext() {
		holders = append(holders, node)
	}
	return holders
}

func TestHolderSequenceYieldsEveryNodeOnceAtAnyNodeCount(t *testing.T) {
	for nodeCount := 1; nodeCount <= 140; nodeCount++ {
		order := NewOrder(newNodes(nodeCount, 3))
		holders := drawHolders(order, fmt.Sprint(nodeCount), wire.Seed{byte(nodeCount)}, nodeCount+1)
		if len(holders) != nodeCount || !slices.Equal(slices.Sorted(slices.Values(holders)), slices.Sorted(slices.Values(order))) {
			t.Fatalf("the sequence over %d nodes is %v", nodeCount, holders)
		}
	}
}

func TestHoldersAreDistinctAndInsideTheirRegions(t *testing.T) {
	for _, nodeCount := range []int{1000, 4096} {
		order := NewOrder(newNodes(nodeCount, 4))
		for object := range 500 {
			holders := drawHolders(order, fmt.Sprint(object), wire.Seed{byte(object), byte(object >> 8)}, MaxCopyCount)
			for index, holder := range holders {
				position, root := slices.Index(order, holder), slices.Index(order, holders[index%4])
				distance := min((position-root+nodeCount)%nodeCount, (root-position+nodeCount)%nodeCount)
				regionSize := []int{1, nodeCount / 64, nodeCount / 4, nodeCount}[index/4]
				if root*4/nodeCount != index%4 || distance > regionSize/2 || slices.Index(holders, holder) != index {
					t.Fatalf("holder %d of %v is at position %d of %d, and its root at %d", index, holders, position, nodeCount, root)
				}
			}
		}
	}
}

func TestNameFixesRootsAndSeedSpreadsOtherHolders(t *testing.T) {
	const nodeCount, objectCount = 256, 4000
	order, counts := NewOrder(newNodes(nodeCount, 1)), map[wire.NodeID]int{}
	roots := drawHolders(order, "name", wire.Seed{}, 4)
	for object := range objectCount {
		holders := drawHolders(order, "name", wire.Seed{15: byte(object), 0: byte(object >> 8)}, MaxCopyCount)
		if !slices.Equal(holders[:4], roots) {
			t.Fatalf("roots = %v, expected %v for every seed", holders[:4], roots)
		}
		for _, holder := range holders[12:] {
			counts[holder]++
		}
	}
	for node, count := range counts {
		if mean := 4 * objectCount / nodeCount; count > 2*mean {
			t.Errorf("node %d holds %d outermost copies, and the mean is %d", node, count, mean)
		}
	}
	if len(counts) != nodeCount-len(roots) {
		t.Errorf("%d nodes hold an outermost copy, expected all but the roots", len(counts))
	}
}

func TestOrderSeparatesHostsAndOmitsDrainingNodes(t *testing.T) {
	nodes := newNodes(64, 8)
	order := NewOrder(nodes)
	for position, node := range order {
		if next := order[(position+1)%len(order)]; nodes[node].Host == nodes[next].Host {
			t.Errorf("the neighbours %d and %d share a host", node, next)
		}
	}
	nodes[5].IsDraining = true
	if order = NewOrder(nodes); len(order) != 63 || slices.Contains(order, 5) {
		t.Errorf("order = %v, expected every node but 5", order)
	}
}

func TestSelectMembersKeepsOrderAndRelaxesLimitsOnlyToFillTheGroup(t *testing.T) {
	var candidates []Candidate
	for index, host := range []string{"a", "a", "a", "b", "c", "d"} {
		candidates = append(candidates, Candidate{Member: wire.Member{Node: wire.NodeID(index)}, Host: host, IsBusy: host == "b"})
	}
	for size, expected := range map[int][]wire.NodeID{3: {0, 1, 4}, 5: {0, 1, 4, 5, 2}, 7: {0, 1, 4, 5, 2, 3}} {
		members, preferredCount := Selection{GroupSize: size, HostCount: 8}.SelectMembers(candidates)
		if actual := (&wire.Descriptor{Members: members}).GetNodes(); !slices.Equal(actual, expected) || preferredCount != min(size, 4) {
			t.Errorf("size %d selected %v with %d preferred, expected %v", size, actual, preferredCount, expected)
		}
	}
}
