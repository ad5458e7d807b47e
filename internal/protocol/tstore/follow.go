package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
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

// handleFollow serves committed state. Without a barrier it claims nothing about how new that state is,
// so a recovering or retired member serves it too.
func (s *Store) handleFollow(caller rpc.Caller, request *wire.FollowRequest) {
	g := s.findGroup(request.Group)
	switch {
	case request.NeedsBarrier:
		s.PassBarrier(request.Group, Reader{From: caller.Node, NeedsAllKeys: true, Done: func(_ *index.State, refusal *wire.Refusal) {
			if refusal != nil {
				caller.Reply(refusal)
				return
			}
			reply := g.getFollowReply(request.Applied)
			reply.IsHot = s.Hooks.CountDemand(g.address.Shard, request.Weight)
			caller.Reply(reply)
		}})
	case g != nil && (g.machine.getApplied().Index > request.Applied.Position.Index || g.machine.contradictsState(request.Applied)):
		g.serveFollower(follower{caller, request.Applied, request.LogEnd})
	case g == nil || g.isRetired:
		caller.Reply(s.getRedirect(request.Group.Shard))
	case g.recovery.isRecovering || len(g.reads.followers) >= maxFollowers:
		caller.Refuse(wire.RefusalUnavailable)
	default:
		g.reads.followers = slices.DeleteFunc(g.reads.followers, func(waiting follower) bool { return waiting.caller.Node == caller.Node })
		g.reads.followers = append(g.reads.followers, follower{caller, request.Applied, request.LogEnd})
	}
}

func (g *group) serveFollowers() {
	g.reads.followers = slices.DeleteFunc(g.reads.followers, func(waiting follower) bool {
		hasNewEntries := g.machine.state.Applied.Index > waiting.applied.Position.Index
		if hasNewEntries {
			g.serveFollower(waiting)
		}
		return hasNewEntries
	})
}

// serveFollower sends a blocked barrier only a few entries. Every barrier of a lagging member
// asks, and discards a late reply, so large replies would saturate the link that the member needs to catch up.
func (g *group) serveFollower(asker follower) {
	switch {
	case asker.caller.Class != wire.ClassRead:
		asker.caller.Reply(g.getFollowReply(asker.applied))
	case !g.hasHistoryAfter(asker.applied):
		asker.caller.Refuse(wire.RefusalUnavailable)
	default:
		g.serveBarrierFetch(asker)
	}
}

// serveBarrierFetch sends only a committed position if the asker's log has the entries up to it.
func (g *group) serveBarrierFetch(asker follower) {
	appliedIndex := asker.applied.Position.Index
	entries := g.machine.history[len(g.machine.history)-int(g.machine.state.Applied.Index-appliedIndex):]
	if asker.logEnd.Index > appliedIndex {
		if last := entries[min(asker.logEnd.Index-appliedIndex, uint64(len(entries)))-1].Position; last.Term == asker.logEnd.Term {
			asker.caller.Reply(&wire.FollowReply{Committed: last})
			return
		}
	}
	entries = limitEntries(entries[:min(len(entries), maxBarrierFetchCount)], maxBarrierFetchBytes)
	if member := slices.Index(g.nodes, asker.caller.Node); member >= 0 && g.fetchLimiters[member].takeSend(entries, g.endpoint.Clock.Now()) {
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
func (g *group) hasHistoryAfter(applied wire.Checkpoint) bool {
	return !g.divergence.detectDivergence(applied) && applied.Position.Index >= g.machine.checkpoints[0].Position.Index
}

func (g *group) getFollowReply(applied wire.Checkpoint) *wire.FollowReply {
	if !g.hasHistoryAfter(applied) {
		return &wire.FollowReply{NeedsState: true}
	}
	missing := g.machine.history[min(applied.Position.Index-g.machine.checkpoints[0].Position.Index, uint64(len(g.machine.history))):]
	entries := limitEntries(missing, maxAppendBytes)
	return &wire.FollowReply{Entries: entries, HasMore: len(entries) < len(missing)}
}
