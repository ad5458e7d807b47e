package placement

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Each letter of states is one node: u for active, r for being removed, and j for joining.
func TestCopiesInOneZoneCountLessWhileANodeOfAnotherIsRemoved(t *testing.T) {
	for _, test := range []struct {
		zones, states string
		holders       []wire.NodeID
		expected      int
	}{
		{"aaaabb", "uuuuru", []wire.NodeID{4, 0, 1, 2, 3}, 2},
		{"aaaabc", "uuuuru", []wire.NodeID{0, 1, 2, 3, 4}, 2},
		{"aaaabb", "uuuuru", []wire.NodeID{0, 1, 2, 4, 5}, 4},
		{"aaaabb", "uuuuru", []wire.NodeID{4}, 0},
		{"aaaabb", "uuuurr", []wire.NodeID{0, 1, 2, 3, 4}, 4},
		{"aaaabb", "uuuuju", []wire.NodeID{0, 1, 2, 3}, 4},
		{"aaaaab", "uuuuru", []wire.NodeID{0, 1, 2, 3, 4}, 4},
	} {
		var nodes []wire.Node
		for id, state := range test.states {
			if nodes = append(nodes, wire.Node{ID: wire.NodeID(id), Zone: test.zones[id : id+1], IsDraining: state != 'u'}); state == 'j' {
				nodes[id].PendingSteps = wire.StepJoin
			}
		}
		if count := NewHolderSet(nodes, nil, MaxCopyCount, 1).GetReportedCopyCount(test.holders); count != test.expected {
			t.Errorf("%+v: got %d", test, count)
		}
	}
}
