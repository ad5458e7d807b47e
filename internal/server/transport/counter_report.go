package transport

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A process that resumes from a snapshot of its memory seals datagrams with counters that it has used before. To the
// peer they look like replays, and only the sender can tell the difference. So the peer reports the highest counter
// that it has authenticated, and the sender compares it with its own.
//
// Invariant: a process whose memory never went back has sealed each counter below session.sendCount once, and no
// other. A report is authenticated and names its session, so no loss, delay, duplication or forgery of datagrams can
// contradict that. See journal/bug-memory-snapshot-repeats-state.md.
const (
	counterReportSize = sessionIDSize + 4
	// counterReportInterval limits the reports on one session. A duplicate of a report causes a report too.
	counterReportInterval = 100 * time.Millisecond
)

// CounterRollbackError means that a peer has received datagrams that this process does not remember sending.
type CounterRollbackError struct {
	Peer wire.NodeID
}

func (e *CounterRollbackError) Error() string {
	return fmt.Sprintf("node %d has received datagrams that this process does not remember sending, so the process was resumed from a "+
		"snapshot of its memory, or a copy of it runs. Start the node again, and it recovers as after any restart", e.Peer)
}

// receivedCounters is what a session knows about the counters of its peer.
type receivedCounters struct {
	window replayWindow
	// highestTag is the start of the authentication tag of the datagram with window.highestCounter.
	highestTag uint64
	// isReused is set once the peer has sealed two datagrams with that counter. Without it, a sender whose counter
	// passes the reported one before the report arrives would notice nothing.
	isReused     bool
	nextReportAt time.Duration
}

// recordPacket reports whether to accept an authenticated packet. It accepts none once a counter was reused.
func (c *receivedCounters) recordPacket(received *packet) bool {
	if c.isReused {
		return false
	}
	tag := binary.BigEndian.Uint64(received.ciphertext[len(received.ciphertext)-tagSize:])
	isNew := c.window.recordCounter(received.counter)
	if received.counter == c.window.highestCounter {
		c.highestTag, c.isReused = tag, !isNew && tag != c.highestTag
	}
	return isNew
}

// getReportedCounter returns a counter that the peer has used or, if it has reused one, a counter that no sender reaches.
func (c *receivedCounters) getReportedCounter() uint32 {
	if c.isReused {
		return maxSendCount
	}
	return c.window.highestCounter
}

// reportCounter answers a packet that recordPacket has refused. The caller holds mutex.
func (r *receiver) reportCounter(p *peer, s *session) {
	if r.now < s.received.nextReportAt {
		return
	}
	s.received.nextReportAt = r.now + counterReportInterval
	// The frame may leave on a later session than s.
	report := append(make([]byte, 0, counterReportSize), s.id[:]...)
	r.enqueueFrame(p, frame{kind: frameCounterReport, payload: binary.BigEndian.AppendUint32(report, s.received.getReportedCounter())})
}

// checkCounterReport handles the payload of a frameCounterReport. The caller holds mutex.
func (r *receiver) checkCounterReport(p *peer, report []byte) {
	s := p.findSession(sessionID(report))
	if s == nil || binary.BigEndian.Uint32(report[sessionIDSize:]) < s.sendCount {
		return
	}
	select {
	case r.failures <- &CounterRollbackError{Peer: p.id}:
	default: // The owner has not received an earlier one yet.
	}
}

// Failures receives a *CounterRollbackError. The process has then forgotten part of its past, such as votes, and must exit.
func (t *Transport) Failures() <-chan error { return t.failures }
