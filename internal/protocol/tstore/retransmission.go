package tstore

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These rules keep packet loss from multiplying the cost of replication. See journal/packet-loss.md.
const (
	// repeatBytesPerSecond limits how fast the same entries are sent again to one member.
	repeatBytesPerSecond = 64 << 10
	maxRepeatDelay       = 2 * time.Second
	// reorderTimeout, plus a round trip, lets the transport request lost fragments twice.
	reorderTimeout = 40 * time.Millisecond
)

// repeatLimiter paces the messages to one member whose entries start where those of the last message did.
type repeatLimiter struct {
	firstIndex   uint64
	nextRepeatAt time.Duration
	// timeout doubles with each repeat.
	timeout time.Duration
}

// takeSend reports whether entries may be sent now. The first repeat waits for timeout.
func (l *repeatLimiter) takeSend(entries []wire.Entry, now, timeout time.Duration) bool {
	switch size := getEntriesSize(entries); {
	case size <= env.FragmentSize:
	case entries[0].Position.Index != l.firstIndex:
		*l = repeatLimiter{firstIndex: entries[0].Position.Index, nextRepeatAt: now + timeout, timeout: timeout}
	case now < l.nextRepeatAt:
		return false
	default:
		l.timeout = min(max(2*l.timeout, timeout), maxRepeatDelay)
		l.nextRepeatAt = now + min(max(time.Duration(size)*time.Second/repeatBytesPerSecond, l.timeout), maxRepeatDelay)
	}
	return true
}

// getEntrySize returns the approximate encoded size of entry.
func getEntrySize(entry wire.Entry) int {
	const positionSize = 12
	return positionSize + len(entry.Command)
}

func getEntriesSize(entries []wire.Entry) (size int) {
	for _, entry := range entries {
		size += getEntrySize(entry)
	}
	return size
}

// reorderBuffer holds the appends that have overtaken an earlier one, which usually waits for a lost fragment.
// Raft would reject them, and the leader would send them all again.
type reorderBuffer struct {
	*membership
	log      *raftLog
	raft     *raftNode
	recovery *recovery

	// appends is sorted by index.
	appends []*pb.Message
	// end is the leader's term and the last index of the appends that Raft has stepped in order.
	end   wire.Position
	timer env.Timer
}

// stepAppend steps message, and the buffered appends that follow it, unless it leaves a gap.
func (b *reorderBuffer) stepAppend(message *pb.Message) {
	if message.GetTerm() != b.end.Term {
		b.flushAppends()
		b.end = wire.Position{Term: message.GetTerm()}
	}
	// A leader that is searching for the end of this log needs the rejection.
	if len(message.GetEntries()) == 0 || b.log.last.Term != message.GetTerm() {
		b.raft.stepMessage(message)
		return
	}
	b.appends = append(b.appends, message)
	slices.SortStableFunc(b.appends, func(first, second *pb.Message) int { return cmp.Compare(first.GetIndex(), second.GetIndex()) })
	for len(b.appends) > 0 && b.appends[0].GetIndex() <= max(b.end.Index, b.log.writtenIndex) {
		next := b.appends[0]
		b.appends = slices.Delete(b.appends, 0, 1)
		b.end.Index = max(b.end.Index, next.GetIndex()+uint64(len(next.GetEntries())))
		b.stopTimer()
		b.raft.stepMessage(next)
	}
	if len(b.appends) >= maxInflightCount {
		b.flushAppends()
	} else if len(b.appends) > 0 && b.timer == nil {
		b.timer = b.endpoint.Clock.RunAfter(reorderTimeout+b.endpoint.RoundTrip.GetTimeout()+b.endpoint.GetBackoff(), b.flushAppends)
	}
}

// flushAppends empties the buffer. Raft rejects the first append, which makes the leader fill the gap.
func (b *reorderBuffer) flushAppends() {
	appends := b.appends
	b.appends = nil
	b.stopTimer()
	if len(appends) > 0 && !b.recovery.isRecovering {
		b.raft.stepMessage(appends[0])
	}
}

func (b *reorderBuffer) stopTimer() {
	if b.timer != nil {
		b.timer.Stop()
		b.timer = nil
	}
}
