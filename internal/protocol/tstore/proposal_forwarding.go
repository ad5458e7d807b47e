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

// proposalForwarder sends the proposals of other nodes to the leader.
type proposalForwarder struct {
	*membership
	raft     *raftNode
	election *election

	// forwardedCount counts the forwarded proposals that wait for the leader.
	forwardedCount int
}

// canForward reports that this member follows a leader that commits. A forwarded copy would only add to the
// load of a stalled or congested one.
func (f *proposalForwarder) canForward() bool {
	isFollowing := !f.raft.isLeader() && f.raft.hasLeader()
	isLeaderHealthy := f.election.hasCommittedWithin(forwardingTimeout) && f.endpoint.GetBackoff() == 0
	return isFollowing && isLeaderHealthy && f.forwardedCount < maxForwardedCount
}

// forwardProposal sends one attempt, because the proposer repeats its own. A proposer that has the wrong leader is
// redirected by the attempts that do not ask for forwarding, or gets its result here.
func (f *proposalForwarder) forwardProposal(caller rpc.Caller, request *wire.ProposeRequest) {
	race := &rpc.Race{Class: caller.Class, Delay: forwardingTimeout, Deadline: f.endpoint.Clock.Now() + forwardingTimeout}
	race.OnTimeout = func() { f.forwardedCount-- }
	race.RunRound = func(round int) {
		if round > 0 {
			return
		}
		race.Call(f.nodes[f.raft.getLeaderIndex()], &wire.ProposeRequest{Group: f.address, Command: request.Command}, func(reply wire.Value) {
			race.Finish()
			f.forwardedCount--
			caller.Reply(reply)
		})
	}
	f.forwardedCount++
	f.endpoint.StartRace(race)
}
