package transport

import (
	"net/netip"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// previousSessionLifetime is the minimum time for which a replaced session decrypts delayed datagrams.
const previousSessionLifetime = 5 * time.Second

// peer is the state for one node at one address. A change of address creates a new peer.
type peer struct {
	// id and address are immutable.
	id      wire.NodeID
	address netip.AddrPort
	// keys is replaced, never modified. It is empty once the peer is removed.
	keys []wire.PublicKey

	handshake         *pendingHandshake
	current, previous *session

	queue []queuedFrame
	// isReady is set while the peer is in senderState.readyPeers.
	isReady bool
	// hasNewFrames is set if a frame was queued after the last hello.
	hasNewFrames bool
	// hasRepeatedHello is set by a hello that no new frame has caused. A datagram from the peer resets it.
	hasRepeatedHello bool
	lastHelloAt      time.Duration
	nextOfferAt      time.Duration
	responses        responseTracker

	outbound    *outboundStream
	connections []*streamConnection
	// probes are the running probes, oldest first.
	probes []*streamProbe
}

func (p *peer) findSession(id sessionID) *session {
	for _, candidate := range [...]*session{p.current, p.previous} {
		if candidate != nil && candidate.id == id {
			return candidate
		}
	}
	return nil
}

// setKeys discards the sessions and closes the streams that depend on any other key.
func (p *peer) setKeys(keys []wire.PublicKey) {
	if slices.Equal(p.keys, keys) {
		return
	}
	p.keys = slices.Clone(keys)
	if p.current != nil && !slices.Contains(keys, p.current.peerKey) {
		p.current = nil
	}
	if p.previous != nil && !slices.Contains(keys, p.previous.peerKey) {
		p.previous = nil
	}
	for _, connection := range p.connections {
		if !connection.isAuthorized(keys) {
			connection.abort()
		}
	}
}

// SetRoster replaces the set of peers. It keeps the state of unchanged peers, and discards the sessions
// and streams of removed nodes, changed addresses and removed keys. It ignores the local node, and any
// node whose Address is not an IP address without a zone and a port.
func (t *Transport) SetRoster(nodes []wire.Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isClosed() {
		t.replacePeers(nodes)
	}
}

// UpdateKeys implements env.Network.
func (t *Transport) UpdateKeys(nodes []wire.Node, changedIndexes []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, index := range changedIndexes {
		if p := t.peers[nodes[index].ID]; p != nil {
			p.setKeys(nodes[index].PublicKeys)
		}
	}
}

// replacePeers requires mutex.
func (t *Transport) replacePeers(nodes []wire.Node) {
	peers := make(map[wire.NodeID]*peer, len(nodes))
	peerIPs := make(map[netip.Addr]struct{})
	for index := range nodes {
		node := &nodes[index]
		if node.ID == t.nodeID {
			continue
		}
		address, err := netip.ParseAddrPort(node.Address)
		if err != nil || address.Addr().Zone() != "" {
			t.logger.Warn("ignored a roster node with an invalid address", "node", node.ID, "address", node.Address)
			continue
		}
		address = unmapAddress(address)
		p := t.peers[node.ID]
		if p == nil || p.address != address {
			p = &peer{id: node.ID, address: address}
		}
		p.setKeys(node.PublicKeys)
		peers[node.ID] = p
		peerIPs[address.Addr()] = struct{}{}
	}
	for id, p := range t.peers {
		if peers[id] != p {
			t.removePeer(p)
		}
	}
	t.peers, t.peerIPs = peers, peerIPs
}

func (t *Transport) removePeer(p *peer) {
	p.setKeys(nil)
	t.counters.addDrops(DropUnknownDestination, len(p.queue))
	t.sender.removeFrames(p, len(p.queue))
	if p.outbound != nil {
		p.outbound.cancel()
	}
}

// HasSession reports whether node has completed a handshake at the address of the last SetRoster.
func (t *Transport) HasSession(node wire.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[node]
	return p != nil && p.current != nil
}
