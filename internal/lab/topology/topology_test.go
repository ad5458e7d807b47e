package topology

import (
	"net/netip"
	"testing"
)

func TestMultiMachineAssignsDistinctPortsAndSplitsTheLoad(t *testing.T) {
	machines := []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")}
	for index, expected := range [][2]int{{2000, -1}, {1999, -1}, {0, 0}} {
		topology, err := NewMultiMachine(3999, MachineRoles{Nodes: machines[:2], Load: machines[2:]}, index)
		if actual := [2]int{len(topology.GetLocalNodes()), topology.LoadIndex}; err != nil || actual != expected {
			t.Fatalf("machine %d has node count and load index %v, expected %v: %v", index, actual, expected, err)
		}
		isUsed := map[uint16]bool{MachinePort: true}
		for _, node := range topology.GetLocalNodes() {
			for _, port := range []uint16{node.Public.Port(), node.Peer.Port(), node.Admin.Port()} {
				if isUsed[port] || port >= 16384 {
					t.Fatalf("port %d of node %d is used twice or too high", port, node.ID)
				}
				isUsed[port] = true
			}
		}
	}
	if _, err := NewMultiMachine(4, MachineRoles{Nodes: machines[:2], Load: machines[1:]}, 0); err == nil {
		t.Error("a machine that is listed twice was accepted")
	}
	if _, err := NewMultiMachine(4, MachineRoles{Nodes: machines}, 3); err == nil {
		t.Error("a machine index outside the list was accepted")
	}
}

func TestTargetAndFloodMachinesHaveOneRole(t *testing.T) {
	var machines []netip.Addr
	for index := range byte(6) {
		machines = append(machines, netip.AddrFrom4([4]byte{192, 0, 2, index + 1}))
	}
	roles := MachineRoles{Nodes: machines[:2], Targets: machines[2:4], Load: machines[4:5], Flood: machines[5:]}
	for index, expected := range [][3]int{{9, -1, -1}, {9, -1, -1}, {1, -1, -1}, {1, -1, -1}, {0, 0, -1}, {0, -1, 0}} {
		topology, err := NewMultiMachine(20, roles, index)
		if actual := [3]int{len(topology.GetLocalNodes()), topology.LoadIndex, topology.FloodIndex}; err != nil || actual != expected {
			t.Fatalf("machine %d has node count, load index and flood index %v, expected %v: %v", index, actual, expected, err)
		}
		if topology.Nodes[1].MachineIndex != 3 || len(topology.GetNodesOfOneMachine()) != 9 {
			t.Fatalf("node 1 is on machine %d, and one machine has the nodes %v", topology.Nodes[1].MachineIndex, topology.GetNodesOfOneMachine())
		}
	}
}
