package node

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// batchedNetwork holds the messages of a batch until the batch has ended. The flush of one batch runs
// concurrently with the next batch, and would otherwise send that batch's messages before its
// RunAfterBatch callbacks have run, which env.Clock forbids. Only the event loop uses it.
type batchedNetwork struct {
	env.Network
	held []heldMessage
}

type heldMessage struct {
	to      wire.NodeID
	payload []byte
}

// Send implements env.Network.
func (n *batchedNetwork) Send(to wire.NodeID, payload []byte) {
	n.held = append(n.held, heldMessage{to, payload})
}

func (n *batchedNetwork) releaseMessages() {
	for _, message := range n.held {
		n.Network.Send(message.to, message.payload)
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

func (n *readdressedNetwork) resetAddresses() {
	n.addresses = nil
	n.SetRoster(n.roster)
}
