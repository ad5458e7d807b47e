package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// packetBeacon tells a node that the sender is in its cluster. It needs no session, so the receiver's roster may lack the sender.
	packetBeacon packetType = 5
	beaconSize              = packetPrefixSize + sha256.Size
	// maxBeaconPeerCount is that of a cluster of 9 nodes. A larger one must recover under attack, and an insider can forge a beacon.
	maxBeaconPeerCount = 8
	// minBeaconInterval bounds the calls of Config.OnBeacon under a flood.
	minBeaconInterval = 50 * time.Millisecond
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
func (r *receiver) handleBeacon(datagram []byte) bool {
	if r.onBeacon == nil || len(datagram) != beaconSize || packetType(datagram[1]) != packetBeacon {
		return false
	}
	sender := wire.NodeID(binary.BigEndian.Uint16(datagram[2:]))
	r.mutex.Lock()
	isIgnored := len(r.peers) > maxBeaconPeerCount || r.peers[sender] != nil
	r.mutex.Unlock()
	if isIgnored || r.now < r.nextBeaconAt {
		return true
	}
	isAuthentic := hmac.Equal(datagram, r.encodeBeacon(sender))
	if isAuthentic {
		r.nextBeaconAt = r.now + minBeaconInterval
		r.onBeacon(sender)
	}
	return isAuthentic
}
