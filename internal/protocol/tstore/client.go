package tstore

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxLocalGroupSize is the largest group in which a member's own barrier is cheaper than a hop.
	maxLocalGroupSize = 7
	// relayRoundCount is the number of relays that a read tries before it goes to a member.
	relayRoundCount = 2
	// minReadHedgeDelay lets a member wait for a barrier and hedge once itself, before its caller hedges.
	minReadHedgeDelay     = 30 * time.Millisecond
	minProposalHedgeDelay = 120 * time.Millisecond
	// slowCallDelay is the hedge delay of calls that are not reads, whose latency is not estimated.
	slowCallDelay = 150 * time.Millisecond
)

// Client sends requests to a shard's current group, from any node. It follows redirects and hedges.
type Client struct {
	// GetCopySequences returns the copy sequences that a proposal must carry. By default it returns none.
	GetCopySequences func(wire.ShardID) (copySequences []wire.CopySequence, onCommitted func())

	store     *Store
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	// leaders holds the last leader that was heard of for each shard.
	leaders         map[wire.ShardID]leaderHint
	breakers        []shardBreakers
	regionRelays    []regionRelays
	readLatency     hedging.Latency
	proposalLatency hedging.Latency
	// survivorStates holds the states of the scans in progress.
	survivorStates     []*SurvivorState
	survivorStateTimer env.Timer
}

// shardBreakers are separate, because a shard without a leader still serves reads.
type shardBreakers struct {
	reads, proposals rpc.Breaker
}

type leaderHint struct {
	epoch wire.Epoch
	node  wire.NodeID
}

// NewClient returns a client on the node of store.
func NewClient(store *Store) *Client {
	return &Client{
		GetCopySequences: func(wire.ShardID) ([]wire.CopySequence, func()) { return nil, func() {} },
		store:            store, endpoint: store.endpoint, directory: store.directory, leaders: map[wire.ShardID]leaderHint{},
		breakers:        make([]shardBreakers, store.directory.GetShardCount()+1),
		regionRelays:    make([]regionRelays, store.directory.GetShardCount()+1),
		readLatency:     hedging.Latency{Minimum: minReadHedgeDelay, Maximum: 600 * time.Millisecond, DeviationCount: 4},
		proposalLatency: hedging.Latency{Maximum: 500 * time.Millisecond, DeviationCount: 4},
	}
}

// Route says where the first attempts of a MemberCall go.
type Route uint8

const (
	// RouteMember uses no relay.
	RouteMember Route = iota
	// RouteRelay uses the relays in this node's region of the roster.
	RouteRelay
	// RouteOwnRelay is RouteRelay with this node as the first relay.
	RouteOwnRelay
	// RouteKeyRelay uses relays from the whole roster, which MemberCall.Key and MemberCall.Lane select.
	RouteKeyRelay
)

// MemberCall is a request that any member can serve.
type MemberCall struct {
	Shard    wire.ShardID
	Class    wire.Class
	Deadline time.Duration
	Route    Route
	Key      wire.KeyHash
	Lane     int
	// SlotWidth, if above 1, is the number of members that share each time slot.
	SlotWidth uint8
	// BuildRequest returns the request for one attempt, or nil to give up.
	BuildRequest func(group wire.GroupAddress, isForRelay bool) wire.Value
	// OnRedirect, unless nil, runs when RefusalHotShard changes Route to RouteRelay.
	OnRedirect func()
	// Done receives the first reply that is not a refusal, or nil.
	Done func(wire.Value)
}

type memberCall struct {
	MemberCall
	client *Client
	race   rpc.Race
	group  wire.GroupAddress
	// tried holds the members of group that have received an attempt.
	tried             []wire.NodeID
	relayAttemptCount int
}

// CallMember sends a request to the member of the current time slot, and hedges to the following ones.
func (c *Client) CallMember(request MemberCall) {
	call := &memberCall{MemberCall: request, client: c}
	call.race = rpc.Race{
		Class: request.Class, Delay: slowCallDelay, Deadline: request.Deadline,
		RunRound: call.runRound, OnTimeout: func() { request.Done(nil) },
	}
	if request.Class == wire.ClassRead {
		if c.IsShardDown(request.Shard) {
			request.Done(nil)
			return
		}
		call.race.Latency, call.race.Breaker = &c.readLatency, &c.breakers[request.Shard].reads
	}
	c.endpoint.StartRace(&call.race)
}

// IsShardDown reports that shard left the last read unanswered, and that another read is waiting for it. Further requests
// fail at once, so that they do not take the connections and the admission slots of healthy shards.
func (c *Client) IsShardDown(shard wire.ShardID) bool { return c.breakers[shard].reads.IsProbing() }

// IsShardUnwritable is IsShardDown for reads or proposals.
func (c *Client) IsShardUnwritable(shard wire.ShardID) bool {
	return c.IsShardDown(shard) || c.breakers[shard].proposals.IsProbing()
}

func (call *memberCall) runRound(round int) {
	c := call.client
	group := c.directory.GetDescriptor(call.Shard).Group
	if relay, isRelayed := call.selectRelay(call.relayAttemptCount, group.ID); isRelayed {
		call.relayAttemptCount++
		call.sendAttempt(relay, group, true)
		return
	}
	if round >= 3 {
		c.directory.Refresh()
	}
	member := call.selectMember(group)
	call.tried = append(call.tried, member)
	call.sendAttempt(member, group, false)
}

// selectMember returns the first untried member in the order of the present slot. A hedge in a later slot thus
// shares the barriers of that slot's member. Any other member would run a barrier for this read alone
// (journal/pacing.md).
func (call *memberCall) selectMember(group wire.GroupAddress) wire.NodeID {
	c, members := call.client, call.client.directory.GetMembers(call.Shard)
	// An impaired node has probably lost the reply itself, so it returns to the member of the slot.
	if group != call.group || len(call.tried) >= len(members) || c.endpoint.IsImpaired() {
		call.group, call.tried = group, call.tried[:0]
	}
	var candidates []wire.NodeID
	if local := slices.Index(members, c.endpoint.Self); local >= 0 && len(members) <= maxLocalGroupSize {
		candidates = c.endpoint.OrderCandidates(members, local)
	} else {
		first := 0
		if call.SlotWidth > 1 {
			first = c.endpoint.Random.IntN(int(call.SlotWidth))
		}
		candidates = c.endpoint.OrderSharedCandidates(orderSlotMembers(members, group.ID, c.getSlot()), first)
	}
	return candidates[max(slices.IndexFunc(candidates, func(node wire.NodeID) bool { return !slices.Contains(call.tried, node) }), 0)]
}

func (call *memberCall) sendAttempt(node wire.NodeID, group wire.GroupAddress, isForRelay bool) {
	request := call.BuildRequest(group, isForRelay)
	if request == nil {
		if call.race.IsRunning() {
			call.race.Cancel()
			call.Done(nil)
		}
		return
	}
	call.race.Call(node, request, func(reply wire.Value) {
		refusal, isRefusal := reply.(*wire.Refusal)
		if !isRefusal {
			call.race.Finish()
			call.Done(reply)
			return
		}
		c := call.client
		if c.directory.Learn(refusal.Descriptor, node); refusal.Reason == wire.RefusalMissingCopy {
			c.breakers[call.Shard].reads.RecordAnswer(c.endpoint.Clock.Now())
		}
		if refusal.Reason == wire.RefusalHotShard && call.OnRedirect != nil {
			if call.Route == RouteMember {
				call.Route = RouteRelay
				call.OnRedirect()
				call.race.FollowRedirect()
			}
		} else if c.directory.GetDescriptor(call.Shard).Group != group {
			call.race.FollowRedirect()
		} else if refusal.Reason != wire.RefusalOverloaded {
			call.race.Retry()
		}
	})
}

// GetView returns the current view of the page of shard that covers key, without the records up to
// afterVersion.
func (c *Client) GetView(shard wire.ShardID, key string, afterVersion wire.Version, deadline time.Duration, done func(*wire.View, error)) {
	c.RequestView(shard, wire.ViewRequest{Key: key, AfterVersion: afterVersion}, deadline, done)
}

// RequestView is GetView with any request. It sets request.Group.
func (c *Client) RequestView(shard wire.ShardID, request wire.ViewRequest, deadline time.Duration, done func(*wire.View, error)) {
	c.CallMember(MemberCall{
		Shard: shard, Class: wire.ClassMaintenance, Deadline: deadline,
		BuildRequest: func(group wire.GroupAddress, _ bool) wire.Value {
			addressed := request
			addressed.Group = group
			return &addressed
		},
		Done: func(reply wire.Value) {
			if view, isView := reply.(*wire.View); isView && view.Shard == shard && len(view.Pages) > 0 {
				done(view, nil)
			} else {
				done(nil, api.ErrUnavailable)
			}
		},
	})
}

func (c *Client) guessLeader(descriptor *wire.Descriptor) wire.NodeID {
	if hint := c.leaders[descriptor.Group.Shard]; hint.epoch == descriptor.Group.Epoch {
		return hint.node
	}
	return descriptor.Members[0].Node
}

// DrawNonce returns a new wire.Command.Nonce.
func (c *Client) DrawNonce() uint64 { return c.endpoint.Random.Uint64() | 1 }

// Propose commits command in shard, possibly more than once, and returns the result of one application.
// After ErrUnavailable the command may still commit, at any later time. Nodes that propose the same command may
// set the same nonce, so that the leader appends it once. Such a command must already have its copy sequences.
func (c *Client) Propose(shard wire.ShardID, class wire.Class, command wire.Command, deadline time.Duration, done func(wire.Result, error)) {
	c.proposalLatency.Minimum = minProposalHedgeDelay + getMaxLinger(c.directory.Catalog.Roster.GroupSize)
	onCommitted := func() {}
	if command.Nonce == 0 {
		var copySequences []wire.CopySequence
		copySequences, onCommitted = c.GetCopySequences(shard)
		command.Nonce, command.CopySequences = c.DrawNonce(), slices.Concat(command.CopySequences, copySequences)
	}
	race := &rpc.Race{Class: class, Latency: &c.proposalLatency, Breaker: &c.breakers[shard].proposals, Deadline: deadline}
	race.OnTimeout = func() { done(wire.Result{}, api.ErrUnavailable) }
	sendAttempt := func(descriptor *wire.Descriptor, node wire.NodeID, unansweredCount int) {
		request := &wire.ProposeRequest{
			Group: descriptor.Group, Command: command, IsLeaderUnresponsive: unansweredCount > 0, NeedsForwarding: unansweredCount >= forwardingAttemptCount,
		}
		race.Call(node, request, func(body wire.Value) {
			switch reply := body.(type) {
			case *wire.Result:
				race.Finish()
				if reply.Status.ImpliesCommit() {
					onCommitted()
				}
				c.leaders[shard] = leaderHint{descriptor.Group.Epoch, node}
				done(*reply, nil)
			case *wire.Refusal:
				c.directory.Learn(reply.Descriptor, node)
				current := c.directory.GetDescriptor(shard)
				hasNewLeader := reply.Leader != nil && *reply.Leader != c.guessLeader(current)
				if hasNewLeader && current.Group == descriptor.Group {
					c.leaders[shard] = leaderHint{descriptor.Group.Epoch, *reply.Leader}
				}
				if hasNewLeader || current.Group != descriptor.Group || reply.Reason == wire.RefusalRecovering {
					race.FollowRedirect()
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
