package transport

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxSpareQueueCount and maxSpareQueueCapacity limit the empty queues that are kept for reuse.
	maxSpareQueueCount    = 64
	maxSpareQueueCapacity = 256
)

type queuedFrame struct {
	frame
	// expiresAt is zero until the frame has to wait for a session.
	expiresAt time.Duration
}

// senderState schedules the frames that have left the outbox. Transport.mutex guards it.
type senderState struct {
	// readyPeers have work for the next flush.
	readyPeers []*peer
	// waitingPeers have frames, and no session to send them on.
	waitingPeers map[*peer]struct{}
	// retryTimer runs at retryAt, which is zero while the timer is not scheduled.
	retryTimer       *time.Timer
	retryAt          time.Duration
	queuedFrameCount int
	spareQueues      [][]queuedFrame
	// nextMessageID starts at a random value, so that fragments from before a restart match no later message.
	nextMessageID uint64
	retained      retainedMessages
	sentCounts    map[datagramKind]uint64
}

func newSenderState() senderState {
	var seed [8]byte
	_, _ = rand.Read(seed[:]) // rand.Read never returns an error.
	return senderState{waitingPeers: make(map[*peer]struct{}), sentCounts: make(map[datagramKind]uint64), nextMessageID: binary.BigEndian.Uint64(seed[:])}
}

// removeFrames removes the oldest count frames of p. An idle peer keeps no queue memory.
func (s *senderState) removeFrames(p *peer, count int) {
	s.queuedFrameCount -= count
	p.queue = slices.Delete(p.queue, 0, count)
	if len(p.queue) > 0 || p.queue == nil {
		return
	}
	if len(s.spareQueues) < maxSpareQueueCount && cap(p.queue) <= maxSpareQueueCapacity {
		s.spareQueues = append(s.spareQueues, p.queue)
	}
	p.queue = nil
	delete(s.waitingPeers, p)
	if len(s.waitingPeers) == 0 {
		s.stopRetryTimer()
	}
}

// Send queues payload until the next Flush, and never blocks. The caller does not modify payload afterwards.
func (t *Transport) Send(to wire.NodeID, payload []byte) {
	if len(payload) > env.MaxMessageSize {
		t.counters.addDrops(DropOversize, 1)
		t.logger.Error("dropped a peer message above the size limit", "size", len(payload), "limit", env.MaxMessageSize)
	} else if !t.outbox.addMessage(outboundMessage{to: to, payload: payload}) {
		t.counters.addDrops(DropQueueFull, 1)
	}
}

// Flush sends the queued messages on the calling goroutine, with one system call for every sendBatchSize
// datagrams. It waits for a concurrent flush, but never for the network. A message that needs a handshake
// or a stream is sent later, without another call.
func (t *Transport) Flush() {
	if !t.outbox.hasMessages.Load() {
		return
	}
	t.mutex.Lock()
	t.outbox.drainMessages(t.routeMessage)
	t.mutex.Unlock()
	t.flushReadyPeers()
}

func (t *Transport) routeMessage(message outboundMessage) {
	p := t.peers[message.to]
	switch {
	case p == nil:
		t.counters.addDrops(DropUnknownDestination, 1)
	case len(message.payload) <= maxUnfragmentedSize:
		t.enqueueFrame(p, frame{kind: frameMessage, payload: message.payload})
	case len(message.payload) <= maxFragmentedSize:
		t.sender.nextMessageID++
		t.sender.retained.addMessage(message, t.sender.nextMessageID, t.getTime())
		for index := range env.GetFragmentCount(len(message.payload)) {
			fragment := getFragment(message.payload, t.sender.nextMessageID, index)
			fragment.messageKind = wire.GetMessageKind(message.payload)
			t.enqueueFrame(p, fragment)
		}
	default:
		t.enqueueStreamMessage(p, message.payload)
	}
}

// enqueueFrame requires mutex. The caller then calls flushReadyPeers.
func (t *Transport) enqueueFrame(p *peer, queued frame) {
	s := &t.sender
	if s.queuedFrameCount == t.limits.frameCount {
		t.counters.addDrops(DropQueueFull, 1)
		return
	}
	if lastIndex := len(s.spareQueues) - 1; p.queue == nil && lastIndex >= 0 {
		p.queue, s.spareQueues = s.spareQueues[lastIndex], s.spareQueues[:lastIndex]
	}
	p.queue = append(p.queue, queuedFrame{frame: queued})
	p.hasNewFrames = true
	s.queuedFrameCount++
	t.markReady(p)
}

// scheduleReply makes the next flush send a datagram on s. The caller holds mutex.
func (t *Transport) scheduleReply(p *peer, s *session) {
	s.isReplyDue = true
	t.markReady(p)
}

func (t *Transport) markReady(p *peer) {
	if p.isReady {
		return
	}
	p.isReady = true
	if len(t.sender.readyPeers) == 0 {
		t.hasReadyPeers.Store(true)
	}
	t.sender.readyPeers = append(t.sender.readyPeers, p)
}

func (t *Transport) flushReadyPeers() {
	if !t.hasReadyPeers.Load() {
		return
	}
	t.flushMutex.Lock()
	defer t.flushMutex.Unlock()
	for isComplete := false; !isComplete; {
		isComplete = t.fillBatch(t.flushBatch)
		t.socket.writeBatch(t.flushBatch, &t.counters)
	}
}

// fillBatch reports whether batch had room for the datagrams of every ready peer.
func (t *Transport) fillBatch(batch *sendBatch) (isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := &t.sender
	completeCount, now := 0, t.getTime()
	for completeCount < len(s.readyPeers) && t.addPeerDatagrams(batch, s.readyPeers[completeCount], now) {
		s.readyPeers[completeCount].isReady = false
		completeCount++
	}
	s.readyPeers = slices.Delete(s.readyPeers, 0, completeCount)
	t.hasReadyPeers.Store(len(s.readyPeers) > 0)
	return len(s.readyPeers) == 0
}

// addPeerDatagrams returns false if batch is full, in which case p may have more to send.
func (t *Transport) addPeerDatagrams(batch *sendBatch, p *peer, now time.Duration) (isComplete bool) {
	t.sender.removeFrames(p, t.addSessionDatagrams(batch, p, p.current, p.queue, now))
	t.addSessionDatagrams(batch, p, p.previous, nil, now)
	if batch.isFull() {
		return false
	}
	if len(p.queue) > 0 {
		t.requestSession(batch, p, now)
	}
	return true
}

func (t *Transport) addSessionDatagrams(batch *sendBatch, p *peer, s *session, frames []queuedFrame, now time.Duration) (sealedCount int) {
	for s.canSend() && (sealedCount < len(frames) || s.isReplyDue) && !batch.isFull() {
		datagram, frameCount := s.sealDatagram(batch.getBuffer(), t.nodeID, frames[sealedCount:])
		batch.addDatagram(datagram, p, now)
		t.sender.sentCounts[getSealedKind(frames[sealedCount:][:frameCount])]++
		sealedCount += frameCount
	}
	return sealedCount
}
