package transport

import (
	"bytes"
	"net/netip"
	"time"
)

// receiver is the state of the one goroutine that reads the UDP socket.
type receiver struct {
	*Transport
	// Transport.mutex guards these three fields, which the timer uses too.
	reassembler          *reassembler
	resendTimer          *time.Timer
	isResendTimerRunning bool
	// replies holds offers and returned packets: at most one for each datagram of a read.
	replies  *sendBatch
	messages []Message
	now      time.Duration
	// nextBeaconAt is the earliest time of the next call of onBeacon.
	nextBeaconAt time.Duration
}

func newReceiver(t *Transport) *receiver {
	return &receiver{Transport: t, reassembler: newReassembler(&t.counters), replies: new(sendBatch)}
}

func (r *receiver) receiveDatagrams() {
	if err := r.socket.readBatches(r.handleBatch); err != nil && !r.isClosed() {
		r.logger.Error("stopped reading the peer UDP socket", "error", err)
	}
}

func (r *receiver) handleBatch(datagrams []addressedDatagram) {
	r.now = r.getTime()
	for _, datagram := range datagrams {
		r.handleDatagram(datagram.content, datagram.address)
	}
	r.mutex.Lock()
	r.scheduleResendRequests()
	r.mutex.Unlock()
	r.counters.packetsIn.Add(uint64(len(datagrams)))
	r.counters.bytesIn.Add(getTotalSize(datagrams))
	r.socket.writeBatch(r.replies, &r.counters)
	if len(r.messages) > 0 {
		r.deliver(r.messages)
		clear(r.messages)
		r.messages = r.messages[:0]
	}
	// This follows deliver, so that a response can serve as the confirmation of a new session.
	r.flushReadyPeers()
}

func (r *receiver) handleDatagram(datagram []byte, source netip.AddrPort) {
	received, isValid := decodePacket(datagram)
	if !isValid {
		if !r.handleBeacon(datagram) {
			r.counters.addDrops(DropMalformed, 1)
		}
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := r.peers[received.sender]
	switch {
	case p == nil || p.address != source:
		r.counters.addDrops(DropUnknownSource, 1)
	case received.kind == packetHello:
		r.answerHello(r.replies, p, &received, r.now)
	case received.kind == packetOffer && p.isChallengeEchoed(&received):
		if s := r.completeHandshake(p, decodeHandshakeBlock(received.handshake), r.now); s != nil {
			r.scheduleReply(p, s)
		}
	case received.kind == packetOffer:
		r.counters.addDrops(DropUnknownSession, 1)
	case received.isReturned:
		r.handleReturnedPacket(p, &received)
	default:
		r.handleSealedPacket(p, &received, datagram)
	}
}

func (r *receiver) handleSealedPacket(p *peer, received *packet, datagram []byte) {
	s := p.findSession(received.sessionID)
	if s == nil && !p.isChallengeEchoed(received) {
		r.counters.addDrops(DropUnknownSession, 1)
		r.returnDatagram(r.replies, p, datagram, r.now)
		return
	}
	isNewSession := s == nil
	if isNewSession {
		if s = r.completeHandshake(p, decodeHandshakeBlock(received.handshake), r.now); s == nil {
			return
		}
	}
	plaintext, isAuthentic := s.openPacket(received, p.id)
	if !isAuthentic {
		r.counters.addDrops(DropAuthentication, 1)
		return
	}
	if !s.received.recordPacket(received) {
		r.counters.addDrops(DropReplay, 1)
		r.reportCounter(p, s)
		return
	}
	r.confirmSession(p, s)
	// The answer to the first messages confirms the session, although it may follow a barrier or a disk read. A peer
	// that gets none sends accept packets, until this rule answers one.
	if received.kind == packetAccept && (!isNewSession || len(plaintext) == 0) {
		r.scheduleReply(p, s)
	}
	r.visitFrames(plaintext, func(decoded frame) { r.handleFrame(p, s, &decoded) })
}

// confirmSession records that the peer has s.
func (r *receiver) confirmSession(p *peer, s *session) {
	s.unconfirmedBlock = nil
	p.hasRepeatedHello, p.responses = false, responseTracker{}
	if s == p.current && r.now-s.createdAt > previousSessionLifetime {
		p.previous = nil
	}
	if p.outbound != nil {
		p.outbound.reportSession(s)
	}
}

func (r *receiver) handleFrame(p *peer, s *session, decoded *frame) {
	switch decoded.kind {
	case frameMessage:
		r.messages = append(r.messages, Message{From: p.id, Payload: bytes.Clone(decoded.payload)})
	case frameFragment:
		if payload := r.reassembler.addFragment(p.id, decoded, r.now); payload != nil {
			r.messages = append(r.messages, Message{From: p.id, Payload: payload})
		}
	case frameResend:
		r.resendFragments(p, decoded.payload)
	case frameCounterReport:
		r.checkCounterReport(p, decoded.payload)
	case framePing:
		if s.canSend() {
			r.scheduleReply(p, s)
		} else {
			// Only a queued frame starts the handshake for a new session.
			r.enqueueFrame(p, frame{kind: framePing})
		}
	}
}

// handleReturnedPacket queues the frames of a local datagram again, for a new session. The authentication
// tag proves that the sender of the returned packet received the original, so it cannot be spoofed.
func (r *receiver) handleReturnedPacket(p *peer, returned *packet) {
	s := p.findSession(returned.sessionID)
	if s == nil {
		r.counters.addDrops(DropUnknownSession, 1)
		return
	}
	appendPacketPrefix(returned.header[:0], returned.kind, r.nodeID) // Restores the original header in place.
	plaintext, isAuthentic := s.openPacket(returned, r.nodeID)
	if !isAuthentic {
		r.counters.addDrops(DropAuthentication, 1)
		return
	}
	if s.returnedWindow == nil {
		s.returnedWindow = new(replayWindow)
	}
	if !s.returnedWindow.recordCounter(returned.counter) {
		r.counters.addDrops(DropReplay, 1)
		return
	}
	p.responses = responseTracker{}
	r.visitFrames(bytes.Clone(plaintext), func(decoded frame) { r.enqueueFrame(p, decoded) })
	if returned.offer != nil && len(p.queue) > 0 && !p.current.canSend() {
		r.acceptReturnedOffer(p, returned, r.now)
	}
}

func (r *receiver) visitFrames(plaintext []byte, visit func(frame)) {
	for len(plaintext) > 0 {
		decoded, remainder, isValid := decodeFrame(plaintext)
		if !isValid {
			r.counters.addDrops(DropMalformed, 1)
			return
		}
		visit(decoded)
		plaintext = remainder
	}
}
