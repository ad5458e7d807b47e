package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PeerAddresses overrides the roster's addresses, which cannot be changed while no node reaches another. It comes
// from the node's own configuration and never from a peer, because the address is part of a peer's authentication.
type PeerAddresses map[wire.NodeID]string

func readPeerAddresses(parent mapping) PeerAddresses {
	if parent.fields["peer_addresses"] == nil {
		return nil
	}
	overrides, ids, addresses := PeerAddresses{}, duplicateDetector[string]{}, duplicateDetector[string]{}
	for _, item := range parent.readRequiredList("peer_addresses") {
		fields := parent.document.readMapping(item, "id", "address")
		id := wire.NodeID(readRequired(fields, "id", newIntegerParser(0, MaxNodeCount-1)))
		overrides[id] = readRequired(fields, "address", ParsePeerAddress)
		ids.checkField(fields, "id", fmt.Sprint(id))
		addresses.checkField(fields, "address", overrides[id])
	}
	return overrides
}

// GetAddress returns the address at which node is reached.
func (overrides PeerAddresses) GetAddress(node wire.Node) string {
	return cmp.Or(overrides[node.ID], node.Address)
}

// ApplyToRoster returns a copy of nodes with the addresses of GetAddress.
func (overrides PeerAddresses) ApplyToRoster(nodes []wire.Node) []wire.Node {
	nodes = slices.Clone(nodes)
	for index, node := range nodes {
		nodes[index].Address = overrides.GetAddress(node)
	}
	return nodes
}

// CheckAddressFamily refuses a roster whose nodes cannot all exchange packets. A node sends only from its roster
// address, and an IPv6 zone names an interface of one machine.
func CheckAddressFamily(nodes []wire.Node) error {
	var first netip.AddrPort
	for _, node := range nodes {
		address, _ := netip.ParseAddrPort(node.Address) // ParsePeerAddress has checked it.
		switch first = cmp.Or(first, address); {
		case address.Addr().Zone() != "":
			return fmt.Errorf("the address %s has an IPv6 zone: use a global or a unique local address", address)
		case address.Addr().Is4() != first.Addr().Is4():
			return fmt.Errorf("the addresses %s and %s mix IPv4 and IPv6: all nodes need the same address family", first, address)
		}
	}
	return nil
}
