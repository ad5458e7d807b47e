package tstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jorvik-press/shiftkv/internal/index"
	"github.com/jorvik-press/shiftkv/internal/rpc"
	"github.com/jorvik-press/shiftkv/internal/wire"
)

const (
	// blockedReadTimeout bounds how long a reader waits for an undecided entry.
	blockedReadTimeout = 1500 * time.Millisecond
	// maxFollowers bounds the follow requests that wait for a group's next entry.
	maxFollowers = 256
)

type blockedReader struct {
	Reader
	required wire.Position
	deadline time.Duration
}

// follower is a follow request that waits for an entry after appliedIndex.
type follower struct {
	caller       rpc.Caller
	appliedIndex uint64
}

// waitForPosition completes reader once required, or an entry of a later term, has been applied. In the
// second case, every entry of the earlier term that will ever commit has been applied too.
func (g *group) waitForPosition(reader Reader, required wire.Position) {
	if g.isRetired || !g.getApplied().IsBefore(required) {
		g.completeReader(reader, nil)
		return
	}
	g.reads.blocked = append(g.reads.blocked, blockedReader{reader, required, g.endpoint.Clock.Now() + blockedReadTimeout})
	g.startCatchUp()
}

func (g *group) releaseReaders() {
	if len(g.reads.blocked) == 0 {
		return
	}
	blocked, now := g.reads.blocked, g.endpoint.Clock.Now()
	g.reads.blocked = nil
	for _, reader := range blocked {
		switch {
		case !g.getApplied().IsBefore(reader.required):
			g.completeReader(reader.Reader, nil)
		case now >= reader.deadline:
			g.completeReader(reader.Reader, &wire.Refusal{Reason: wire.RefusalUnavailable})
		default:
			g.reads.blocked = append(g.reads.blocked, reader)
		}
	}
	if len(g.reads.blocked) == 0 {
		g.reads.catchUp.Finish()
	}
}

// failRequests refuses every request that waits in this group, apart from those in a barrier.
func (g *group) failRequests(refusal *wire.Refusal) {
	blocked := g.reads.blocked
	g.reads.blocked = nil
	g.reads.catchUp.Finish()
	for _, reader := range blocked {
		g.completeReader(reader.Reader, refusal)
	}
	g.refuseProposals(refusal)
}

// startCatchUp asks the leader for the next committed entries. If they do not come, it asks other members,
// runs barriers that may show a majority holding them, and wakes the group.
func (g *group) startCatchUp() {
	if g.reads.catchUp.IsRunning() || len(g.reads.blocked) == 0 {
		return
	}
	race := &rpc.Race{Class: wire.ClassRead, Delay: g.store.getSyncAllowance(), Deadline: g.reads.blocked[0].deadline}
	race.OnTimeout = func() {
		g.releaseReaders()
		g.startCatchUp()
	}
	race.RunRound = func(round int) {
		if round > 0 && g.reads.batcher.IsIdle() {
			g.store.PassBarrier(g.address, Reader{From: g.endpoint.Self, Done: func(*index.State, *wire.Refusal) {}})
		}
		if round > 1 {
			g.wakeGroup()
		}
		source := g.endpoint.Random.IntN(len(g.nodes))
		if round%2 == 0 && g.raft.leaderID != raft.None {
			source = int(g.raft.leaderID - 1)
		}
		if source == g.selfIndex || g.state == nil {
			return
		}
		race.Call(g.nodes[source], &wire.FollowRequest{Group: g.address, AppliedIndex: g.state.Applied.Index}, func(body wire.Value) {
			switch reply := body.(type) {
			case *wire.FollowReply:
				race.Finish()
				g.applyFollowReply(reply)
				g.startCatchUp()
			case *wire.Refusal:
				g.store.directory.Learn(reply.Descriptor, g.nodes[source])
			}
		})
	}
	g.reads.catchUp = race
	g.endpoint.StartRace(race)
}

func (g *group) applyFollowReply(reply *wire.FollowReply) {
	if reply.Snapshot != nil {
		if state, err := loadGroupState(reply.Snapshot, g.address); err == nil {
			g.replaceState(state)
		}
	}
	for _, entry := range reply.Entries {
		g.applyEntry(entry)
	}
	g.finishApplying()
}

// handleFollow serves committed state. Without a barrier it claims nothing about how new that state is,
// so a silent or retired member serves it too.
func (s *Store) handleFollow(caller rpc.Caller, request *wire.FollowRequest) {
	g := s.findGroup(request.Group)
	switch {
	case request.NeedsBarrier:
		s.PassBarrier(request.Group, Reader{From: caller.Node, NeedsAllKeys: true, Done: func(_ *index.State, refusal *wire.Refusal) {
			if refusal != nil {
				caller.Reply(refusal)
				return
			}
			reply := g.getFollowReply(request.AppliedIndex)
			reply.IsHot = s.Hooks.CountDemand(g.address.Shard, request.Weight)
			caller.Reply(reply)
		}})
	case g != nil && g.getApplied().Index > request.AppliedIndex:
		caller.Reply(g.getFollowReply(request.AppliedIndex))
	case g == nil || g.isRetired:
		caller.Reply(s.getRedirect(request.Group.Shard))
	case g.isSilent || len(g.reads.followers) >= maxFollowers:
		caller.Refuse(wire.RefusalUnavailable)
	default:
		g.reads.followers = slices.DeleteFunc(g.reads.followers, func(waiting follower) bool { return waiting.caller.Node == caller.Node })
		g.reads.followers = append(g.reads.followers, follower{caller, request.AppliedIndex})
	}
}

func (g *group) serveFollowers() {
	g.reads.followers = slices.DeleteFunc(g.reads.followers, func(waiting follower) bool {
		hasNewEntries := g.state.Applied.Index > waiting.appliedIndex
		if hasNewEntries {
			waiting.caller.Reply(g.getFollowReply(waiting.appliedIndex))
		}
		return hasNewEntries
	})
}

func (g *group) getFollowReply(appliedIndex uint64) *wire.FollowReply {
	if appliedIndex >= g.state.Applied.Index {
		return &wire.FollowReply{}
	}
	if missingCount := g.state.Applied.Index - appliedIndex; missingCount <= uint64(len(g.history)) {
		return &wire.FollowReply{Entries: g.history[len(g.history)-int(missingCount):]}
	}
	return &wire.FollowReply{Snapshot: g.state.GetSnapshot()}
}
