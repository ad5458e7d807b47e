package topology

import (
	"net/netip"
	"testing"
)

func TestMultiMachineAssignsDistinctPortsAndSplitsTheLoad(t *testing.T) {
	machines := []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")}
	for index, expected := range [][2]int{{2000, -2}, {1999, -1}, {0, 0}} {
		topology, err := NewMultiMachine(3999, machines[:2], machines[2:], index)
		if actual := [2]int{len(topology.GetLocalNodes()), topology.LoadIndex}; err != nil || actual != expected {
			t.Fatalf("machine %d has node count and load index %v, expected %v: %v", index, actual, expected, err)
		}
		isUsed := map[uint16]bool{ClockPort: true}
		for _, node := range topology.GetLocalNodes() {
			for _, port := range []uint16{node.Public.Port(), node.Peer.Port(), node.Admin.Port()} {
				if isUsed[port] || port >= 16384 {
					t.Fatalf("port %d of node %d is used twice or too high", port, node.ID)
				}
				isUsed[port] = true
			}
		}
	}
	if _, err := NewMultiMachine(4, machines[:2], machines[1:], 0); err == nil {
		t.Error("a machine that is listed twice was accepted")
	}
	if _, err := NewMultiMachine(4, machines, nil, 3); err == nil {
		t.Error("a machine index outside the list was accepted")
	}
}
