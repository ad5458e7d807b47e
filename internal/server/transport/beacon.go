package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// packetBeacon tells a node that the sender is in its cluster. It needs no session, so the receiver's roster may lack the sender.
	packetBeacon packetType = 5
	beaconSize              = packetPrefixSize + sha256.Size
)

func (t *Transport) encodeBeacon(sender wire.NodeID) []byte {
	prefix, mac := appendPacketPrefix(nil, packetBeacon, sender), hmac.New(sha256.New, t.beaconKey)
	mac.Write(prefix)
	return mac.Sum(prefix)
}

// SendBeacon sends one beacon to a node of the roster.
func (t *Transport) SendBeacon(to wire.NodeID) {
	t.flushMutex.Lock()
	defer t.flushMutex.Unlock()
	t.mutex.Lock()
	// A beacon gets no reply, so it must not count as an unanswered datagram.
	if p := t.peers[to]; p != nil {
		beacon := append(t.flushBatch.getBuffer(), t.encodeBeacon(t.nodeID)...)
		t.flushBatch.datagrams[0] = addressedDatagram{content: beacon, address: p.address, isForUnresponsivePeer: true}
		t.flushBatch.count = 1
	}
	t.mutex.Unlock()
	t.socket.writeBatch(t.flushBatch, &t.counters)
}

// handleBeacon reports whether datagram is a beacon of this cluster, and passes its sender to Config.OnBeacon.
func (t *Transport) handleBeacon(datagram []byte) bool {
	if t.onBeacon == nil || len(datagram) != beaconSize || packetType(datagram[1]) != packetBeacon {
		return false
	}
	sender := wire.NodeID(binary.BigEndian.Uint16(datagram[2:]))
	t.mutex.Lock()
	hasPeers := len(t.peers) > 0
	t.mutex.Unlock()
	// A node with peers learns the roster from them, so a flood of beacons costs it no hashing.
	if hasPeers {
		return true
	}
	isAuthentic := hmac.Equal(datagram, t.encodeBeacon(sender))
	if isAuthentic {
		t.onBeacon(sender)
	}
	return isAuthentic
}
