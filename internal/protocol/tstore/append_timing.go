package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// An append that waits in a queue is not lost. Until its timeout, which follows the measured latency, a leader sends that
// member no repeat, no probe and no heartbeat, so the cost of a write does not grow with the queue. See journal/write-fan-out.md.

const (
	// minAppendTimeout lets the tick after an append find its loss.
	minAppendTimeout = activeHeartbeatInterval * 3 / 4
	// minCatchUpSize exempts the repair of one lost batch from takeCatchUp.
	minCatchUpSize = 16 << 10
)

// sentAppend is the end of an append, and the time at which it was first sent.
type sentAppend struct {
	endIndex uint64
	sentAt   time.Duration
}

// appendTimer times one of the unacknowledged appends of a member.
type appendTimer struct {
	timed, newest sentAppend
	// isRepeated is set if an acknowledgement of timed may answer a repeat or has waited for a window, and so gives no latency.
	isRepeated bool
}

func (t *appendTimer) recordSend(message *wire.RaftMessage, acceptedIndex uint64, now time.Duration) {
	sent := sentAppend{message.Log.Index + uint64(len(message.Entries)), now}
	if acceptedIndex >= t.timed.endIndex {
		t.timed, t.isRepeated = sent, false
	}
	t.isRepeated = t.isRepeated || len(message.Entries) > 0 && message.Log.Index < t.newest.endIndex
	if sent.endIndex > t.newest.endIndex {
		t.newest = sent
	}
}

// recordAcceptedIndex takes an acknowledgement of this term.
func (l *leader) recordAcceptedIndex(progress *memberProgress, acceptedIndex uint64) {
	if timer := &progress.appendTimer; progress.hasAppendInTransit() && acceptedIndex >= timer.timed.endIndex {
		if !timer.isRepeated {
			l.appendLatency.Observe(l.endpoint.Clock.Now() - timer.timed.sentAt)
		}
		timer.timeNewestAppend()
	}
	progress.acceptedIndex = max(progress.acceptedIndex, acceptedIndex)
}

func (t *appendTimer) excludeSample() { t.isRepeated = true }

func (t *appendTimer) timeNewestAppend() { t.timed, t.isRepeated = t.newest, false }

func (p *memberProgress) hasAppendInTransit() bool {
	return p.acceptedIndex < p.appendTimer.timed.endIndex
}

// takeCatchUp reports that message must yield to a queue on this node's link. No commit waits for committed entries, and
// several members that return together would get theirs all at once. Later appends follow them, so that they stay in order.
func (l *leader) takeCatchUp(member int, message *wire.RaftMessage) bool {
	if !l.raft.isLeader() || len(l.nodes) <= groupclient.MaxLocalGroupSize {
		return false
	}
	progress := &l.members[member]
	if message.Log.Index < l.raft.commit && getEntriesSize(message.Entries) > minCatchUpSize {
		progress.catchUpIndex = message.Log.Index + uint64(len(message.Entries))
	}
	if progress.acceptedIndex >= progress.catchUpIndex {
		return false
	}
	progress.appendTimer.excludeSample()
	return true
}

// getAppendTimeout returns the time after which an unacknowledged append is probably lost.
func (l *leader) getAppendTimeout() time.Duration {
	return max(l.appendLatency.GetTimeout(), l.endpoint.GetBackoff())
}

// isAwaitingAppend reports that an append to member is unacknowledged, and within its timeout.
func (l *leader) isAwaitingAppend(member int) bool {
	progress := &l.members[member]
	return progress.hasAppendInTransit() && l.endpoint.Clock.Now() < progress.appendTimer.timed.sentAt+l.getAppendTimeout()
}

// needsHeartbeat reports that member lacks a commit, or must show that it is running or where its log ends.
func (l *leader) needsHeartbeat(member int) bool {
	now, progress := l.endpoint.Clock.Now(), &l.members[member]
	if now >= l.announceAt && progress.sentCommit < min(l.raft.commit, progress.acceptedIndex) {
		return true
	}
	isUncertain := !progress.hasAnsweredHeartbeat || l.getSilence(member) >= idleHeartbeatInterval/2 ||
		progress.acceptedIndex < l.lastIndex && !l.isAwaitingAppend(member)
	return isUncertain && now >= progress.polledAt+min(l.getAppendTimeout(), idleHeartbeatInterval/2)
}

// getAppendQueueTime returns the part of an append's mean latency that is not distance.
func (l *leader) getAppendQueueTime() time.Duration {
	return l.appendLatency.GetMean() - l.endpoint.RoundTrip.GetTypicalDistance()
}

// isCommitLate reports that a batch has been undecided for timeout, beyond the distance of the members.
func (l *leader) isCommitLate(timeout time.Duration) bool {
	return l.raft.commit < l.timedBatch.endIndex && l.endpoint.Clock.Now() >= l.timedBatch.sentAt+timeout+l.endpoint.RoundTrip.GetTypicalDistance()
}
