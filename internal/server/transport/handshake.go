package transport

import (
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"time"
)

// offerInterval separates the offers in the packets that are returned to one peer, which are larger than their spoofable
// cause. A peer that gets none sends a hello, so exhausting this limit costs it only a round trip.
const offerInterval = time.Second

// pendingHandshake is the local half of the next session with one peer. Unauthenticated input can create
// it, but only an echo of its challenge or a valid tag consumes it, so spoofed packets cannot disturb a handshake.
// Because it is consumed once, no session key is derived twice, and a replay never resets a counter.
type pendingHandshake struct {
	challenge challenge
	identity  *identity
}

// getPendingHandshake returns nil if no identity can be generated. The caller holds mutex.
func (t *Transport) getPendingHandshake(p *peer, now time.Duration) *pendingHandshake {
	if t.identity == nil || now-t.identity.createdAt > identityLifetime {
		var err error
		if t.identity, err = newIdentity(t.clusterID, t.nodeID, t.privateKey, now); err != nil {
			t.counters.addDrops(DropAuthentication, 1)
			return nil
		}
		t.identity.addRetiredCredentials(t.retiredKeys)
	}
	if p.handshake == nil || p.handshake.identity != t.identity {
		p.handshake = &pendingHandshake{identity: t.identity}
		_, _ = rand.Read(p.handshake.challenge[:]) // rand.Read never returns an error.
	}
	return p.handshake
}

// addHello requires a free slot in batch. The caller holds mutex.
func (t *Transport) addHello(batch *sendBatch, p *peer, now time.Duration) {
	if pending := t.getPendingHandshake(p, now); pending != nil {
		t.addHandshakePacket(batch, p, packetHello, newHelloBlock(p, pending.challenge), now)
		t.sender.sentCounts[kindHello]++
	}
}

// answerHello has no rate limit: spoofed hellos would exhaust it and block the real peer. It requires a
// free slot in batch. The caller holds mutex.
func (t *Transport) answerHello(batch *sendBatch, p *peer, hello *packet, now time.Duration) {
	block := decodeHandshakeBlock(hello.handshake)
	peerChallenge := block.challenge
	if p.current.canSend() && isSameChallenge(p.current.peerChallenge, peerChallenge) {
		t.scheduleReply(p, p.current)
	} else if pending := t.getPendingHandshake(p, now); pending != nil {
		selected, isAccepted := pending.identity.selectCredential(&block, t.privateKey)
		if !isAccepted {
			t.counters.hellosForOtherKeys.Add(1)
		}
		offer := handshakeBlock{challenge: pending.challenge, echo: peerChallenge, credential: selected}
		t.addHandshakePacket(batch, p, packetOffer, &offer, now)
		t.sender.sentCounts[kindOffer]++
	}
}

func (t *Transport) addHandshakePacket(batch *sendBatch, p *peer, kind packetType, block *handshakeBlock, now time.Duration) {
	batch.addDatagram(appendHandshakeBlock(appendPacketPrefix(batch.getBuffer(), kind, t.nodeID), block), p, now)
}

// isChallengeEchoed reports whether the sender of an offer or accept packet receives at the address of p.
func (p *peer) isChallengeEchoed(received *packet) bool {
	return p.handshake != nil && received.handshake != nil &&
		isSameChallenge(p.handshake.challenge, decodeHandshakeBlock(received.handshake).echo)
}

func isSameChallenge(first, second challenge) bool {
	return subtle.ConstantTimeCompare(first[:], second[:]) == 1
}

// returnDatagram sends back a sealed datagram whose session is unknown. It appends an offer, which saves the peer
// a round trip, unless that does not fit or offerInterval forbids it. It requires mutex and a free slot in batch.
func (t *Transport) returnDatagram(batch *sendBatch, p *peer, datagram []byte, now time.Duration) {
	returned := appendPacketPrefix(batch.getBuffer(), packetType(datagram[1])|packetReturnedFlag, t.nodeID)
	returned = append(returned, datagram[packetPrefixSize:]...)
	if len(returned)+handshakeBlockSize <= maxDatagramSize && now >= p.nextOfferAt {
		if pending := t.getPendingHandshake(p, now); pending != nil {
			p.nextOfferAt = now + offerInterval
			returned[1] |= byte(packetOfferFlag)
			returned = appendHandshakeBlock(returned, &handshakeBlock{challenge: pending.challenge, credential: pending.identity.credential})
		}
	}
	batch.addDatagram(returned, p, now)
	t.sender.sentCounts[kindReturned]++
}

// acceptReturnedOffer requires a returned packet that is authentic and no replay. Its tag then proves, as an echo does,
// that the offer comes from the address of p. The local challenge still enters the key, and travels in the accept packet.
func (t *Transport) acceptReturnedOffer(p *peer, returned *packet, now time.Duration) {
	if pending := t.getPendingHandshake(p, now); pending != nil {
		block := decodeHandshakeBlock(returned.offer)
		block.echo = pending.challenge
		t.completeHandshake(p, block, now)
	}
}

// completeHandshake consumes the pending handshake, whose challenge is the echo of block. It returns the new current
// session or nil. Only the receiver goroutine calls it. It releases mutex, which the caller holds, during the
// public-key operations.
func (t *Transport) completeHandshake(p *peer, block handshakeBlock, now time.Duration) *session {
	pending, peerKeys := p.handshake, p.keys
	t.mutex.Unlock()
	created, err := pending.identity.deriveSession(p.id, peerKeys, &block)
	t.mutex.Lock()
	if p.handshake == pending {
		p.handshake = nil
	}
	if err != nil || !slices.Contains(p.keys, created.peerKey) {
		t.counters.addDrops(DropAuthentication, 1)
		return nil
	}
	created.createdAt = now
	p.previous, p.current = p.current, created
	p.responses = responseTracker{}
	t.counters.handshakes.Add(1)
	t.markReady(p)
	return created
}
