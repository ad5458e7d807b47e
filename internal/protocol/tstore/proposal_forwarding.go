package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A leader that reaches a majority keeps its term, even if some proposers cannot reach it. A follower then forwards
// their proposals. See journal/bug-proposer-cannot-reach-leader.md.
const (
	forwardingTimeout = time.Second
	maxForwardedCount = 256
)

// canForwardProposal reports that this member follows a leader that commits. A forwarded copy would only add to the
// load of a stalled or congested one.
func (g *group) canForwardProposal() bool {
	return !g.raft.isLeader() && g.raft.hasLeader() && g.forwardedCount < maxForwardedCount &&
		g.election.hasCommittedWithin(forwardingTimeout) && g.endpoint.GetBackoff() == 0
}

// forwardProposal sends one attempt, because the proposer repeats its own. A proposer that has the wrong leader is
// redirected by the attempts that do not ask for forwarding, or gets its result here.
func (g *group) forwardProposal(caller rpc.Caller, request *wire.ProposeRequest) {
	race := &rpc.Race{Class: caller.Class, Delay: forwardingTimeout, Deadline: g.endpoint.Clock.Now() + forwardingTimeout}
	race.OnTimeout = func() { g.forwardedCount-- }
	race.RunRound = func(round int) {
		if round > 0 {
			return
		}
		race.Call(g.nodes[g.raft.getLeaderIndex()], &wire.ProposeRequest{Group: g.address, Command: request.Command}, func(reply wire.Value) {
			race.Finish()
			g.forwardedCount--
			caller.Reply(reply)
		})
	}
	g.forwardedCount++
	g.endpoint.StartRace(race)
}
