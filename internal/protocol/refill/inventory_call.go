package refill

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// allowancePerScan limits a node to 2,000 pages a second, and minWaitAllowance to 1,000 in one shard.
	allowancePerScan = 16 * time.Millisecond
	minWaitAllowance = 32 * time.Millisecond
	// The member changes with each time slot, which spreads the inspections' replies over the group.
	minSlotDuration = 2 * time.Second
	// A request is sent to one member requestsPerMember times. The delays after its allowance start at firstRepeatDelay, and double.
	requestsPerMember = 3
	firstRepeatDelay  = 300 * time.Millisecond
	pingsPerCheck     = 3
	// batchTimeout follows the allowance. It covers a barrier, and a batch in which no page is reachable.
	batchTimeout = (1 + batchPageCount/inspectionParallelism) * stepTimeout
)

// getWaitAllowance returns how long a node with scanCount scans lets each request wait for other nodes.
func getWaitAllowance(scanCount int) time.Duration {
	return max(minWaitAllowance, time.Duration(scanCount)*allowancePerScan)
}

// inventoryCall requests one batch from the member that all nodes select alike. That member holds the request, so
// pings tell whether it is blocked. Any member's reply is right: a node that selects another one only shares nothing.
type inventoryCall struct {
	endpoint  *rpc.Endpoint
	directory *directory.Directory
	shard     wire.ShardID
	ranges    []wire.KeyRange
	// responsiveMember, unless nil, has just answered, so its first request needs no ping.
	responsiveMember *wire.NodeID
	// needsDatagrams asks for a batch whose reply needs no stream.
	needsDatagrams bool

	race  rpc.Race
	nonce uint64
	dueAt time.Duration
	group wire.GroupAddress
	// tried has the members of group that have received the request. The last one has received it requestCount times.
	tried         []wire.NodeID
	requestCount  int
	hasLastFailed bool
	roundDuration time.Duration
	done          func(*wire.InventoryReply, wire.NodeID)
}

// start passes done the reply and its sender, or nil if the shard does not answer.
func (c *inventoryCall) start(allowance time.Duration, done func(inventory *wire.InventoryReply, member wire.NodeID)) {
	c.nonce, c.dueAt, c.done = c.endpoint.Random.Uint64(), c.endpoint.Clock.Now()+allowance, done
	c.race = rpc.Race{
		Class: wire.ClassMaintenance, Delay: groupclient.SlowCallDelay, Deadline: c.dueAt + batchTimeout, RunRound: c.runRound,
		GetTransferTime: func() time.Duration { return c.roundDuration - c.race.Delay }, OnTimeout: func() { done(nil, 0) },
	}
	c.endpoint.StartRace(&c.race)
}

func (c *inventoryCall) runRound(int) {
	now, group := c.endpoint.Clock.Now(), c.directory.GetDescriptor(c.shard).Group
	isLate := now >= c.dueAt+stepTimeout
	switch {
	case isLate && c.hasLastFailed:
		c.race.Cancel()
		c.done(nil, 0)
		return
	case group != c.group || c.hasLastFailed || c.requestCount >= requestsPerMember && !isLate:
		c.selectNextMember(group)
	}
	member, allowance := c.tried[len(c.tried)-1], max(c.dueAt-now, minWaitAllowance)
	c.roundDuration = allowance + firstRepeatDelay<<min(c.requestCount, requestsPerMember-1)
	c.requestCount++
	request := &wire.InventoryRequest{Group: group, Nonce: c.nonce, Ranges: c.ranges[:min(len(c.ranges), maxRequestRanges)], WaitMillis: uint32(allowance.Milliseconds())}
	request.NeedsDatagrams = c.needsDatagrams && c.endpoint.GetActiveFormat() >= wire.SafetyFormat
	c.race.Poll(member, request, func(reply wire.Value) {
		switch body := reply.(type) {
		case *wire.InventoryReply:
			c.race.Finish()
			c.done(body, member)
		case *wire.Refusal:
			c.directory.Learn(body.Descriptor, member)
			c.recordFailure(group, member)
		}
	})
	if c.responsiveMember == nil || *c.responsiveMember != member {
		c.checkMember(group, member)
	}
	c.responsiveMember = nil
}

// selectNextMember selects the first untried member in an order that the secret group ID and the time slot determine.
// A slot outlasts the longest allowance, so that nodes whose requests are out of phase meet.
func (c *inventoryCall) selectNextMember(group wire.GroupAddress) {
	members := slices.Clone(c.directory.GetMembers(c.shard))
	if group != c.group || len(c.tried) >= len(members) {
		c.group, c.tried = group, nil
	}
	if len(c.tried) >= requestsPerMember {
		c.directory.Refresh()
	}
	slot := c.endpoint.GetSlotTimestamp() / uint64(max(minSlotDuration, 2*getWaitAllowance(c.directory.GetShardCount())).Milliseconds())
	rand.New(rand.NewPCG(uint64(group.ID), slot)).Shuffle(len(members), func(first, second int) { members[first], members[second] = members[second], members[first] })
	untried := slices.DeleteFunc(c.endpoint.OrderSharedCandidates(members, 0), func(member wire.NodeID) bool { return slices.Contains(c.tried, member) })
	c.tried, c.requestCount, c.hasLastFailed = append(c.tried, untried[0]), 0, false
}

func (c *inventoryCall) checkMember(group wire.GroupAddress, member wire.NodeID) {
	e := c.endpoint
	race := &rpc.Race{Class: wire.ClassMaintenance, Latency: &e.RoundTrip.Excess, Deadline: e.Clock.Now() + groupclient.SlowCallDelay + 2*e.RoundTrip.GetTimeout() + e.GetBackoff()}
	race.OnTimeout = func() { c.recordFailure(group, member) }
	race.RunRound = func(round int) {
		if round < pingsPerCheck {
			race.Call(member, &wire.PingRequest{}, func(wire.Value) { race.Finish() })
		}
	}
	e.StartRace(race)
}

// recordFailure moves on to the next member, unless the call has done so already.
func (c *inventoryCall) recordFailure(group wire.GroupAddress, member wire.NodeID) {
	if group == c.group && member == c.tried[len(c.tried)-1] {
		c.hasLastFailed, c.roundDuration = true, 0
		c.race.FollowRedirect()
	}
}
