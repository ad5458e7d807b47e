package node

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyNodesWithOneAddressShareAMachine(t *testing.T) {
	var roster []wire.Node
	for id, address := range []string{"10.0.0.1:1", "10.0.0.1:2", "10.0.0.2:1", "127.0.0.1:1", "127.0.0.2:1", "[::1]:1", "", ""} {
		roster = append(roster, wire.Node{ID: wire.NodeID(id), Address: address, Host: "hypervisor"})
	}
	for id, expected := range []int{2, 2, 1, 3, 3, 3, 1, 1} {
		if count := countNodesOnMachine(roster[id], roster); count != expected {
			t.Errorf("countNodesOnMachine is %d for %q, expected %d", count, roster[id].Address, expected)
		}
	}
}
