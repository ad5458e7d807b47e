package maintenance

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Nodes 4 and 5 are the second zone, of which 4 is absent and 5 is down. The second value has its only copy there on node 4.
func TestNoSubstituteReplacesTheOnlyHolderInAnotherZone(t *testing.T) {
	nodes := newNodes(6)
	nodes[4].Zone, nodes[5].Zone = "second", "second"
	holderSet := placement.NewHolderSet(nodes, []wire.NodeID{4}, 3, 1)
	changes := []holderChange{
		{[]wire.NodeID{0, 5, 4}, []wire.NodeID{0, 5, 2}},
		{[]wire.NodeID{0, 1, 4}, []wire.NodeID{0, 1, 4, 2}},
	}
	substitutes, exists := deriveSubstitutes(changes, []wire.NodeID{2, 3}, holderSet)
	if listed := substitutes.Apply(wire.NewHolders(changes[1].before)).GetNodes(); exists && holderSet.NeedsOtherZone(listed) {
		t.Errorf("the substitutes list %v, which are all in one zone", listed)
	}
}
