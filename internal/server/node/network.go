package node

import (
	"maps"
	"math/rand/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// batchedNetwork holds the messages of a batch until the batch has ended. The flush of one batch runs
// concurrently with the next batch, and would otherwise send that batch's messages before its
// RunAfterBatch callbacks have run, which env.Clock forbids. Only the event loop uses it.
type batchedNetwork struct {
	env.Network
	held       []heldMessage
	resumption *resumptionDetector
	// runOnLoop is called from other goroutines.
	runOnLoop func(task func())
}

type heldMessage struct {
	to      wire.NodeID
	payload []byte
}

// Send implements env.Network.
func (n *batchedNetwork) Send(to wire.NodeID, payload []byte) {
	n.held = append(n.held, heldMessage{to, payload})
}

// ProbeStream implements env.Network.
func (n *batchedNetwork) ProbeStream(to wire.NodeID, onOpen func()) {
	n.Network.ProbeStream(to, func() { n.runOnLoop(onOpen) })
}

// releaseMessages drops the messages of a process that may have lost part of its past.
func (n *batchedNetwork) releaseMessages() {
	if !n.resumption.hasResumed() {
		for _, message := range n.held {
			n.Network.Send(message.to, message.payload)
		}
	}
	clear(n.held)
	n.held = n.held[:0]
}

// readdressedNetwork applies the configured addresses to each roster.
type readdressedNetwork struct {
	env.Network
	addresses config.PeerAddresses
	roster    []wire.Node
}

// SetRoster implements env.Network.
func (n *readdressedNetwork) SetRoster(nodes []wire.Node) {
	n.roster = nodes
	n.Network.SetRoster(n.addresses.ApplyToRoster(nodes))
}

// UpdateKeys implements env.Network. It keeps nodes, because a change of the addresses must not restore an old key.
func (n *readdressedNetwork) UpdateKeys(nodes []wire.Node, changedIndexes []int) {
	n.roster = nodes
	n.Network.UpdateKeys(nodes, changedIndexes)
}

func (n *readdressedNetwork) resetAddresses() {
	n.addresses = nil
	n.SetRoster(n.roster)
}

// redrawAddresses gives each node of savedAddresses that has no session either that address or the roster's. Two nodes
// connect only while each has the other's actual address, which a fixed alternation could miss forever.
func (n *readdressedNetwork) redrawAddresses(savedAddresses config.PeerAddresses, hasSession func(wire.NodeID) bool) {
	addresses := maps.Clone(n.addresses)
	for id, address := range savedAddresses {
		if hasSession(id) {
			continue
		}
		if addresses[id] = address; rand.N(2) == 0 {
			delete(addresses, id)
		}
	}
	n.addresses = addresses
	n.SetRoster(n.roster)
}
