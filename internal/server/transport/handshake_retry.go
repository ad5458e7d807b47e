package transport

import (
	"math"
	"time"
)

const (
	// handshakeTimeout is the time for which a frame waits for a session.
	handshakeTimeout = time.Second
	// minHelloInterval limits the hellos that new frames cause.
	minHelloInterval = 20 * time.Millisecond
	// retryDelay precedes the one retransmission of a hello that no new frame causes. It exceeds the round trip of a
	// congested path. The layers above repeat their messages anyway, so a peer that stays silent gets no further one.
	retryDelay = 250 * time.Millisecond

	// maxWaitingFrameCount limits the frames of one peer that wait for a session. The limit falls to
	// reducedWaitingFrameCount while all queues together exceed queueLimits.frameCount over congestionDivisor,
	// so that unreachable peers leave room for the rest.
	maxWaitingFrameCount     = 512
	reducedWaitingFrameCount = 16
	congestionDivisor        = 8
)

// requestSession handles a peer that has frames and no usable session: it bounds the queue, adds a hello
// to batch if one is due, and schedules the next attempt. It requires mutex and a free slot in batch.
func (t *Transport) requestSession(batch *sendBatch, p *peer, now time.Duration) {
	t.trimWaitingFrames(p, now)
	if len(p.queue) == 0 {
		return
	}
	if now >= p.getNextHelloTime() {
		t.addHello(batch, p, now)
		p.hasRepeatedHello = p.hasRepeatedHello || !p.hasNewFrames
		p.lastHelloAt, p.hasNewFrames = now, false
	}
	t.sender.waitingPeers[p] = struct{}{}
	t.scheduleRetry(p.getRetryTime(), now)
}

// trimWaitingFrames discards expired frames, and then the oldest ones above the limit.
func (t *Transport) trimWaitingFrames(p *peer, now time.Duration) {
	for index := len(p.queue) - 1; index >= 0 && p.queue[index].expiresAt == 0; index-- {
		p.queue[index].expiresAt = now + handshakeTimeout
	}
	expiredCount := 0
	for expiredCount < len(p.queue) && p.queue[expiredCount].expiresAt <= now {
		expiredCount++
	}
	limit := maxWaitingFrameCount
	if t.sender.queuedFrameCount > t.limits.frameCount/congestionDivisor {
		limit = reducedWaitingFrameCount
	}
	excessCount := max(0, len(p.queue)-expiredCount-limit)
	t.counters.addDrops(DropHandshakeTimeout, expiredCount)
	t.counters.addDrops(DropQueueFull, excessCount)
	t.sender.removeFrames(p, expiredCount+excessCount)
}

func (p *peer) getNextHelloTime() time.Duration {
	switch {
	case p.hasNewFrames:
		return p.lastHelloAt + minHelloInterval
	case p.hasRepeatedHello:
		return math.MaxInt64
	default:
		return p.lastHelloAt + retryDelay
	}
}

// getRetryTime returns when the next hello is due, or the oldest frame of a waiting peer expires.
func (p *peer) getRetryTime() time.Duration { return min(p.getNextHelloTime(), p.queue[0].expiresAt) }

// scheduleRetry makes the one timer of the transport run no later than retryAt.
func (t *Transport) scheduleRetry(retryAt, now time.Duration) {
	s := &t.sender
	if s.retryAt != 0 && s.retryAt <= retryAt {
		return
	}
	s.retryAt = retryAt
	if s.retryTimer == nil {
		s.retryTimer = time.AfterFunc(retryAt-now, t.retryHandshakes)
	} else {
		s.retryTimer.Reset(retryAt - now)
	}
}

func (s *senderState) stopRetryTimer() {
	if s.retryAt != 0 {
		s.retryAt = 0
		s.retryTimer.Stop()
	}
}

func (t *Transport) retryHandshakes() {
	t.mutex.Lock()
	now := t.getTime()
	t.sender.retryAt = 0
	for p := range t.sender.waitingPeers {
		if retryAt := p.getRetryTime(); retryAt <= now {
			t.markReady(p)
		} else {
			// The delay lets the retries of many unreachable peers share one wake-up.
			t.scheduleRetry(max(retryAt, now+minHelloInterval), now)
		}
	}
	t.mutex.Unlock()
	t.flushReadyPeers()
}
