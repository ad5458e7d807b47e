package groupclient

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// From firstLateRound on, the shard has probably moved or is down.
	firstLateRound = 3
	// A read across sites makes minReadAttemptCount attempts before its deadline, even if fewer rounds fit.
	minReadAttemptCount = 6
)

// MemberCall is a request that any member can serve.
type MemberCall struct {
	Shard    wire.ShardID
	Class    wire.Class
	Deadline time.Duration
	// Latency, unless nil, gives the hedge delay of a read instead of the estimate for single reads at members.
	// CallMember sets its maximum.
	Latency *hedging.Latency
	// SelectRelay, unless nil, returns the node that takes an attempt instead of a member.
	SelectRelay func(group wire.GroupAddress) wire.NodeID
	// SlotWidth, if above 1, is the number of members that share each time slot.
	SlotWidth uint8
	// IsShardHot ignores the other groups of each member, because this shard then causes most of the load of each.
	IsShardHot bool
	// Trace, unless nil, is charged for the call.
	Trace *rpc.Trace
	// LocalRound, unless nil, is the late first attempt from TryStartLocalRead.
	LocalRound *rpc.LocalRound
	// BuildRequest returns the request for one attempt, or nil to give up.
	BuildRequest func(group wire.GroupAddress) wire.Value
	// Done receives the first reply that is not a refusal, a wire.RefusalHotShard, or nil.
	Done func(wire.Value)
}

type memberCall struct {
	MemberCall
	client *Client
	race   rpc.Race
	group  wire.GroupAddress
	// tried holds the members of group that have received an attempt.
	tried     []wire.NodeID
	pacer     repeatPacer
	startedAt time.Duration
}

// CallMember sends a request to the member of the current time slot, and hedges to the following ones.
func (c *Client) CallMember(request MemberCall) {
	call := &memberCall{MemberCall: request, client: c, startedAt: c.endpoint.Clock.Now()}
	call.race = rpc.Race{
		Class: request.Class, Delay: SlowCallDelay, Deadline: request.Deadline,
		RunRound: call.runRound, OnTimeout: call.fail, Trace: request.Trace, LocalRound: request.LocalRound,
	}
	if request.LocalRound != nil {
		call.group, call.tried = c.directory.GetDescriptor(request.Shard).Group, []wire.NodeID{c.endpoint.Self}
	}
	if request.Class == wire.ClassRead {
		if request.LocalRound == nil && c.IsShardDown(request.Shard) {
			request.Done(nil)
			return
		}
		call.race.Latency, call.race.Breaker = c.limitReadLatency(cmp.Or(request.Latency, &c.readLatency)), &c.breakers[request.Shard].reads
	}
	c.endpoint.StartRace(&call.race)
}

func (call *memberCall) fail() {
	call.Trace.ChargeRemainder(call.Trace.ExplainWait())
	call.Done(nil)
}

func (call *memberCall) runRound(round int) {
	c := call.client
	group := c.directory.GetDescriptor(call.Shard).Group
	if call.SelectRelay != nil {
		call.Trace.BeginWait(wire.WaitSilentRelay)
		call.sendAttempt(call.SelectRelay(group), group)
		return
	}
	call.Trace.BeginWait(wire.WaitSilentMember)
	isLate, isPaid := round >= firstLateRound, true
	if call.Class != wire.ClassRead {
		var isDue bool
		if isDue, isPaid = call.pacer.takeAttempt(&c.repeats, c.endpoint.Clock.Now(), group != call.group, isLate); !isDue {
			return
		}
	}
	// An impaired node is late because of its own losses, and not because the shard has moved.
	if isLate && isPaid && !c.endpoint.IsImpaired() {
		c.directory.Refresh()
	}
	call.tryNextMember(group)
	if call.needsSecondAttempt(round) && c.endpoint.TryRepeat() {
		call.tryNextMember(group)
	}
}

func (call *memberCall) tryNextMember(group wire.GroupAddress) {
	member := call.selectMember(group)
	call.tried = append(call.tried, member)
	call.sendAttempt(member, group)
}

// needsSecondAttempt reports that distance, and not a queue, leaves a read too few rounds for minReadAttemptCount attempts.
// The first rounds have one attempt each, because an attack on one site makes them common.
func (call *memberCall) needsSecondAttempt(round int) bool {
	endpoint, members := call.client.endpoint, call.client.directory.GetMembers(call.Shard)
	if round < NearAttemptCount || call.Class != wire.ClassRead || !call.race.IsRunning() || !endpoint.RoundTrip.SpansSites(members, len(members)/2+1) {
		return false
	}
	now := endpoint.Clock.Now()
	roundDuration := (now - call.startedAt) / time.Duration(round)
	// The last attempt needs two rounds for its answer, because its member is distant and runs a distant barrier.
	neededTime := time.Duration(minReadAttemptCount-len(call.tried)+2) * roundDuration
	return len(call.tried) < minReadAttemptCount && now+neededTime > call.Deadline && endpoint.GetQueueAllowance() == 0 && !endpoint.IsImpaired()
}

// selectMember returns the first untried member in the order of the present slot. A hedge in a later slot thus
// shares the barriers of that slot's member. Any other member would run a barrier for this read alone
// (journal/pacing.md). Each site has a member of its own for the slot: its first one in that order.
func (call *memberCall) selectMember(group wire.GroupAddress) wire.NodeID {
	c, members := call.client, call.client.directory.GetMembers(call.Shard)
	// An impaired node has probably lost the reply itself, so it returns to the member of the slot.
	if group != call.group || len(call.tried) >= len(members) || c.endpoint.IsImpaired() {
		call.group, call.tried = group, call.tried[:0]
	}
	var candidates []wire.NodeID
	if c.IsLocalMember(call.Shard) {
		candidates = c.endpoint.OrderCandidates(members, slices.Index(members, c.endpoint.Self))
	} else {
		first := 0
		if call.SlotWidth > 1 {
			first = c.endpoint.Random.IntN(int(call.SlotWidth))
		}
		ordered := orderSlotMembers(members, group.ID, c.getSlot(), call.isLoaded)
		if len(call.tried) < NearAttemptCount {
			c.moveNearFirst(call.Shard, ordered)
		}
		candidates = c.endpoint.OrderSharedCandidates(ordered, first)
	}
	return candidates[max(slices.IndexFunc(candidates, func(node wire.NodeID) bool { return !slices.Contains(call.tried, node) }), 0)]
}

func (call *memberCall) sendAttempt(node wire.NodeID, group wire.GroupAddress) {
	request := call.BuildRequest(group)
	if request == nil {
		if call.race.IsRunning() {
			call.race.Cancel()
			call.fail()
		}
		return
	}
	call.race.Call(node, request, func(reply wire.Value) {
		refusal, isRefusal := reply.(*wire.Refusal)
		if !isRefusal || refusal.Reason == wire.RefusalHotShard {
			if isRefusal {
				call.client.recordRedirect(call.Shard, node)
			}
			call.client.repeats.RecordCall()
			call.race.Finish()
			call.Trace.ChargeReply(call.Trace.ExplainWait(), wire.WaitTransit)
			call.Done(reply)
			return
		}
		c := call.client
		if c.directory.Learn(refusal.Descriptor, node); refusal.Reason == wire.RefusalMissingCopy {
			c.breakers[call.Shard].reads.RecordAnswer(c.endpoint.Clock.Now())
		}
		if c.directory.GetDescriptor(call.Shard).Group != group {
			call.race.FollowRedirect()
		} else if refusal.Reason != wire.RefusalOverloaded {
			call.race.Retry()
		}
	})
}
