package maintenance

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func drawNodes(random *rand.Rand, nodeCount int) (ids []wire.NodeID) {
	for _, id := range random.Perm(nodeCount) {
		ids = append(ids, wire.NodeID(id))
	}
	return ids
}

func TestSubstitutesDescribeTheReplacementOfOneNodeAtEverySize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, nodeCount := range []int{17, 21, 40, 256} {
		holderSet, candidates := placement.NewHolderSet(newNodes(nodeCount), []wire.NodeID{0}, 16, 1), drawNodes(random, nodeCount)
		changes := make([]holderChange, 100)
		for index := range changes {
			before := drawNodes(random, nodeCount)[:16]
			changes[index] = holderChange{before, slices.Clone(before)}
			if position := slices.Index(before, 0); position >= 0 {
				changes[index].after[position] = subtractNodes(candidates, before)[0]
			}
		}
		substitutes, exists := deriveSubstitutes(changes, candidates, holderSet)
		if !exists || len(substitutes) > maxSubstitutesSize {
			t.Fatalf("%d nodes: exists = %t with %d bytes", nodeCount, exists, len(substitutes))
		}
		for _, change := range changes {
			if actual := substitutes.Apply(wire.NewHolders(change.before)).GetNodes(); !slices.Equal(actual, change.after) {
				t.Fatalf("%d nodes: got %v, expected %v", nodeCount, actual, change.after)
			}
		}
	}
}

func TestNoSubstituteListsANodeThatMissedOneValue(t *testing.T) {
	holderSet := placement.NewHolderSet(newNodes(4), []wire.NodeID{0}, 2, 1)
	for _, after := range [][]wire.NodeID{{0, 1}, {1, 3}} {
		changes := []holderChange{{[]wire.NodeID{0, 1}, []wire.NodeID{1, 2}}, {[]wire.NodeID{0, 1}, after}}
		if substitutes, exists := deriveSubstitutes(changes, []wire.NodeID{2, 3}, holderSet); exists {
			t.Errorf("got the substitutes %x, although one value is on %v", substitutes, after)
		}
	}
}
