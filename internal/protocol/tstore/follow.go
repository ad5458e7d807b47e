package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxFollowers bounds the follow requests that wait for a group's next entry.
	maxFollowers = 256
	// maxBarrierFetchCount and maxBarrierFetchBytes bound the entries in one reply to a blocked barrier.
	maxBarrierFetchCount = 32
	maxBarrierFetchBytes = 16 << 10
)

// follower is a follow request that waits for an entry after applied.
type follower struct {
	caller  rpc.Caller
	applied wire.Checkpoint
	logEnd  wire.Position
}

// followServer sends applied entries to blocked barriers and non-voting replicas. They are committed, so the receiver
// applies them without Raft.
type followServer struct {
	*membership
	machine    *stateMachine
	divergence *divergenceDetector

	waiters []follower
	// fetchLimiters paces the replies to each member's blocked barriers.
	fetchLimiters []repeatLimiter
}

// handleFollow serves committed state. It claims nothing about how new that state is,
// so a recovering or retired member serves it too.
func (s *Store) handleFollow(caller rpc.Caller, request *wire.FollowRequest) {
	g := s.findGroup(request.Group)
	switch {
	case g != nil && (g.machine.getApplied().Index > request.Applied.Position.Index || g.machine.contradictsState(request.Applied)):
		g.followers.serveFollower(follower{caller, request.Applied, request.LogEnd})
	case g == nil || g.isRetired:
		caller.Reply(getRedirect(s.directory, request.Group.Shard))
	case g.recovery.isRecovering || g.followers.isFull():
		caller.Refuse(wire.RefusalUnavailable)
	default:
		g.followers.addFollower(follower{caller, request.Applied, request.LogEnd})
	}
}

func (f *followServer) isFull() bool { return len(f.waiters) >= maxFollowers }

// addFollower replaces an earlier request of the same node.
func (f *followServer) addFollower(asker follower) {
	f.waiters = append(slices.DeleteFunc(f.waiters, func(waiting follower) bool { return waiting.caller.Node == asker.caller.Node }), asker)
}

func (f *followServer) serveFollowers() {
	f.waiters = slices.DeleteFunc(f.waiters, func(waiting follower) bool {
		hasNewEntries := f.machine.state.Applied.Index > waiting.applied.Position.Index
		if hasNewEntries {
			f.serveFollower(waiting)
		}
		return hasNewEntries
	})
}

// serveFollower sends a blocked barrier only a few entries. Every barrier of a lagging member
// asks, and discards a late reply, so large replies would saturate the link that the member needs to catch up.
func (f *followServer) serveFollower(asker follower) {
	switch {
	case asker.caller.Class != wire.ClassRead:
		asker.caller.Reply(f.getFollowReply(asker.applied))
	case !f.hasHistoryAfter(asker.applied):
		asker.caller.Refuse(wire.RefusalUnavailable)
	default:
		f.serveBarrierFetch(asker)
	}
}

// serveBarrierFetch sends only a committed position if the asker's log has the entries up to it.
func (f *followServer) serveBarrierFetch(asker follower) {
	appliedIndex := asker.applied.Position.Index
	entries := f.machine.history[len(f.machine.history)-int(f.machine.state.Applied.Index-appliedIndex):]
	if asker.logEnd.Index > appliedIndex {
		if last := entries[min(asker.logEnd.Index-appliedIndex, uint64(len(entries)))-1].Position; last.Term == asker.logEnd.Term {
			asker.caller.Reply(&wire.FollowReply{Committed: last})
			return
		}
	}
	entries = limitEntries(entries[:min(len(entries), maxBarrierFetchCount)], maxBarrierFetchBytes)
	if member := slices.Index(f.nodes, asker.caller.Node); member >= 0 && f.fetchLimiters[member].takeSend(entries, f.endpoint.Clock.Now(), f.endpoint.GetQueueAllowance()) {
		asker.caller.Reply(&wire.FollowReply{Entries: entries})
	}
}

// limitEntries returns the longest prefix of at most maxSize bytes, but at least one entry.
func limitEntries(entries []wire.Entry, maxSize int) []wire.Entry {
	for count, entry := range entries {
		if maxSize -= getEntrySize(entry); maxSize < 0 && count > 0 {
			return entries[:count]
		}
	}
	return entries
}

// hasHistoryAfter reports whether history has every entry after applied, and that lies on this member's log.
func (f *followServer) hasHistoryAfter(applied wire.Checkpoint) bool {
	return !f.divergence.detectDivergence(applied) && applied.Position.Index >= f.machine.checkpoints[0].Position.Index
}

func (f *followServer) getFollowReply(applied wire.Checkpoint) *wire.FollowReply {
	if !f.hasHistoryAfter(applied) {
		return &wire.FollowReply{NeedsState: true}
	}
	missing := f.machine.history[min(applied.Position.Index-f.machine.checkpoints[0].Position.Index, uint64(len(f.machine.history))):]
	return &wire.FollowReply{Entries: limitEntries(missing, maxAppendBytes)}
}
