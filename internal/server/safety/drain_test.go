package safety

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Each letter of states is one node: u for usable, d for down, t for blocked TCP, and f for a full disk.
func TestRemovalMustLeaveZonesAndDisksForWrites(t *testing.T) {
	for _, test := range []struct {
		zones, states string
		ids           []wire.NodeID
		isRefused     bool
	}{
		{"aaabb", "uuuuu", []wire.NodeID{3}, false},
		{"aaabb", "uuuud", []wire.NodeID{3}, true},
		{"aaabb", "uuuuf", []wire.NodeID{3}, true},
		{"aaabb", "uuuud", []wire.NodeID{4}, false},
		{"aaabb", "uuuud", []wire.NodeID{3, 4}, false},
		{"aaabb", "uuudd", []wire.NodeID{3}, false},
		{"aaabb", "uuuut", []wire.NodeID{3}, true},
		{"aaabb", "uuuut", []wire.NodeID{4}, false},
		{"aaabb", "uuutd", []wire.NodeID{3}, true},
		{"aaaaa", "ffuuu", []wire.NodeID{3}, true},
		{"aaaaa", "ffuuu", []wire.NodeID{0}, false},
	} {
		for _, isDraining := range []bool{false, true} {
			var status adminapi.ClusterStatus
			for id, state := range test.states {
				status.NodeHealth = append(status.NodeHealth, adminapi.NodeHealth{ID: wire.NodeID(id), Zone: test.zones[id : id+1], IsReachable: state != 'd', IsDiskFull: state == 'f'})
				status.NodeHealth[id].AreStreamsBlocked = state == 't'
			}
			status.NodeHealth[test.ids[0]].IsDraining = isDraining
			if err := CheckRemovalKeepsWrites(status, test.ids); (err != nil) != test.isRefused {
				t.Errorf("%+v with isDraining %t: got %v", test, isDraining, err)
			}
		}
	}
}
