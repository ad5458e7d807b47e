package groupclient

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	minProposalHedgeDelay = 120 * time.Millisecond
	// A proposer asks a follower to forward its proposal once one leader has left forwardingAttemptCount attempts unanswered.
	forwardingAttemptCount = 3
	// A slow leader already has the proposals that are repeated, so the repeats only make it slower. All nodes share the budget
	// of one shard, beyond proposalRepeatsPerAnswer. See journal/bug-repeated-proposals-saturate-leader.md.
	proposalRepeatsPerAnswer                              = 0.25
	clusterProposalRepeatRate, clusterProposalRepeatBurst = 64, 256
	// minProposalRepeatCapacity lets one proposal reach forwardingAttemptCount.
	minProposalRepeatCapacity = forwardingAttemptCount + 1
)

type leaderHint struct {
	epoch wire.Epoch
	node  wire.NodeID
}

func (c *Client) guessLeader(descriptor *wire.Descriptor) wire.NodeID {
	if hint := c.leaders[descriptor.Group.Shard]; hint.epoch == descriptor.Group.Epoch {
		return hint.node
	}
	return descriptor.Members[0].Node
}

// getProposalBudget returns this node's share of the repeats that the leader of shard receives.
func (c *Client) getProposalBudget(shard wire.ShardID) *hedging.Limiter {
	budget, nodeCount := &c.proposalRepeats[shard], float64(max(1, c.endpoint.GetRosterSize()))
	budget.PerCall, budget.PerSecond = proposalRepeatsPerAnswer, clusterProposalRepeatRate/nodeCount
	budget.Capacity = max(minProposalRepeatCapacity, clusterProposalRepeatBurst/nodeCount)
	return budget
}

// DrawNonce returns a new wire.Command.Nonce.
func (c *Client) DrawNonce() uint64 { return c.endpoint.Random.Uint64() | 1 }

// CommitNoOp succeeds once every earlier entry of shard has its zone confirmation.
func (c *Client) CommitNoOp(shard wire.ShardID, deadline time.Duration, done func(error)) {
	c.Propose(shard, wire.ClassMaintenance, wire.Command{Body: &wire.NoOp{}}, deadline, func(result wire.Result, err error) {
		if err == nil && result.Status != wire.StatusApplied {
			err = api.ErrUnavailable
		}
		done(err)
	})
}

// Propose commits command in shard, possibly more than once, and returns the result of one application.
// After an error the command may still commit, at any later time. Nodes that propose the same command may
// set the same nonce, so that the leader appends it once.
func (c *Client) Propose(shard wire.ShardID, class wire.Class, command wire.Command, deadline time.Duration, done func(wire.Result, error)) {
	c.proposalLatency.Minimum = minProposalHedgeDelay + c.getMaxLinger(c.directory.Catalog.Roster.GroupSize)
	if command.Nonce == 0 {
		command.Nonce = c.DrawNonce()
	}
	if command.Token != 0 {
		command.ProposedAt = c.endpoint.GetChangeTime()
	}
	race := &rpc.Race{Class: class, Latency: &c.proposalLatency, Breaker: c.getProposalBreaker(shard), Deadline: deadline}
	race.OnTimeout = func() { done(wire.Result{}, api.ErrUnavailable) }
	pacer, budget := repeatPacer{}, c.getProposalBudget(shard)
	sendAttempt := func(descriptor *wire.Descriptor, node wire.NodeID, unansweredCount int) {
		request := &wire.ProposeRequest{
			Group: descriptor.Group, Command: command, IsLeaderUnresponsive: unansweredCount > 0, NeedsForwarding: unansweredCount >= forwardingAttemptCount,
		}
		race.Call(node, request, func(body wire.Value) {
			switch reply := body.(type) {
			case *wire.Result:
				race.Finish()
				budget.RecordCall()
				c.leaders[shard] = leaderHint{descriptor.Group.Epoch, node}
				done(*reply, nil)
			case *wire.Refusal:
				if reply.IsLeaderOverload() {
					race.Finish()
					done(wire.Result{}, api.ErrOverloaded)
					return
				}
				c.directory.Learn(reply.Descriptor, node)
				current := c.directory.GetDescriptor(shard)
				hasNewLeader := reply.Leader != nil && *reply.Leader != c.guessLeader(current)
				if hasNewLeader && current.Group == descriptor.Group {
					c.leaders[shard] = leaderHint{descriptor.Group.Epoch, *reply.Leader}
				}
				if hasNewLeader || current.Group != descriptor.Group || reply.Reason == wire.RefusalRecovering {
					race.FollowRedirect()
				} else if hasSteppedDown := reply.Reason == wire.RefusalNotLeader && reply.Leader == nil; hasSteppedDown {
					// That member holds the next attempt until the election has ended.
					race.Retry()
				}
			}
		})
	}
	previous, unansweredCount := leaderHint{}, 0
	race.RunRound = func(round int) {
		descriptor := c.directory.GetDescriptor(shard)
		leader := leaderHint{descriptor.Group.Epoch, c.guessLeader(descriptor)}
		if unansweredCount++; leader != previous {
			unansweredCount = 0
		}
		if isDue, _ := pacer.takeAttempt(budget, c.endpoint.Clock.Now(), leader != previous, false); !isDue {
			return
		}
		sendAttempt(descriptor, leader.node, 0)
		// Another member knows of a new leader, or starts the election of one.
		if members := c.directory.GetMembers(shard); leader == previous || c.endpoint.IsSuspected(leader.node) {
			others := slices.DeleteFunc(c.endpoint.OrderCandidates(members, c.endpoint.Random.IntN(len(members))),
				func(node wire.NodeID) bool { return node == leader.node })
			if len(others) > 0 {
				sendAttempt(descriptor, others[0], unansweredCount)
			}
		}
		if previous = leader; round >= 3 {
			c.directory.Refresh()
		}
	}
	c.endpoint.StartRace(race)
}
