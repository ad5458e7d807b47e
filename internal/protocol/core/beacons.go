package core

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// beaconSenderCount is the expected number of nodes that send beacons in one interval.
const beaconSenderCount = 8

// DrawBeaconReceivers returns the nodes to which this one sends a beacon in this interval. Random senders leave an attacker none to block.
func (n *Node) DrawBeaconReceivers(genesis *wire.Genesis) []wire.NodeID {
	if n.endpoint.Random.IntN(max(1, len(n.directory.Catalog.Roster.Nodes))) >= beaconSenderCount {
		return nil
	}
	return n.directory.ListBeaconReceivers(genesis)
}

// HandleBeacon takes the sender of a beacon, and reports whether it is the first that delays this node's recoveries.
func (n *Node) HandleBeacon(sender wire.NodeID) (isFirst bool) {
	return n.directory.RecordBeacon(sender)
}
