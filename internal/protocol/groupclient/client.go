// Package groupclient sends requests to a shard's current group, from any node. It selects the member,
// follows redirects and hedges. It needs only the directory, and holds no state of a shard.
package groupclient

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// MaxLocalGroupSize is the largest group in which a member's own barrier is cheaper than a hop.
	MaxLocalGroupSize = 7
	// MinReadHedgeDelay lets a member wait for a barrier and hedge once itself, before its caller hedges.
	MinReadHedgeDelay = 30 * time.Millisecond
	// maxReadHedgeDelay, plus readRoundTripCount round trips, leaves a read the time for several silent members or relays.
	// Congestion prolongs a round by itself (rpc.Endpoint.GetBackoff).
	maxReadHedgeDelay  = 200 * time.Millisecond
	readRoundTripCount = 4
	// NearAttemptCount attempts of a call go to near nodes. Later ones go to any, because an attacker may concentrate
	// the blocked nodes on one site.
	NearAttemptCount = 2
	// SlowCallDelay is the hedge delay of calls that are not reads, whose latency is not estimated.
	SlowCallDelay = 150 * time.Millisecond
)

// Client sends requests to a shard's current group, from any node. It follows redirects and hedges.
type Client struct {
	endpoint     *rpc.Endpoint
	directory    *directory.Directory
	getMaxLinger func(groupSize int) time.Duration
	// leaders holds the last leader that was heard of for each shard.
	leaders         map[wire.ShardID]leaderHint
	breakers        []shardBreakers
	readLatency     hedging.Latency
	proposalLatency hedging.Latency
	// repeats is the budget of the repeatPacers of CallMember.
	repeats hedging.Limiter
	// proposalRepeats is that of proposals, and is indexed by shard.
	proposalRepeats []hedging.Limiter
	// redirects holds the first recent wire.RefusalHotShard of each shard.
	redirects map[wire.ShardID]redirect
}

// shardBreakers are separate, because a shard without a leader still serves reads.
type shardBreakers struct {
	reads, proposals rpc.Breaker
	// epoch is that of the last use of proposals.
	epoch wire.Epoch
}

// New returns a client. getMaxLinger returns how long a leader may hold a proposal back, which delays its hedge.
func New(endpoint *rpc.Endpoint, shards *directory.Directory, getMaxLinger func(groupSize int) time.Duration) *Client {
	return &Client{
		endpoint: endpoint, directory: shards, getMaxLinger: getMaxLinger, leaders: map[wire.ShardID]leaderHint{}, repeats: newRepeatBudget(),
		redirects:       map[wire.ShardID]redirect{},
		breakers:        make([]shardBreakers, shards.GetShardCount()+1),
		proposalRepeats: slices.Repeat([]hedging.Limiter{{Balance: minProposalRepeatCapacity}}, shards.GetShardCount()+1),
		readLatency:     hedging.Latency{Minimum: MinReadHedgeDelay, DeviationCount: 4},
		proposalLatency: hedging.Latency{Maximum: 500 * time.Millisecond, DeviationCount: 4},
	}
}

// GetMeanReadLatency returns the recent latency of single reads at members, without their distance.
func (c *Client) GetMeanReadLatency() time.Duration { return c.readLatency.GetMean() }

// IsShardDown reports that shard left the last read unanswered, and that another read is waiting for it. Further requests
// fail at once, so that they do not take the connections and the admission slots of healthy shards.
func (c *Client) IsShardDown(shard wire.ShardID) bool { return c.breakers[shard].reads.IsProbing() }

// IsShardUnwritable is IsShardDown for reads or proposals.
func (c *Client) IsShardUnwritable(shard wire.ShardID) bool {
	return c.IsShardDown(shard) || c.getProposalBreaker(shard).IsProbing()
}

// getProposalBreaker closes the breaker after a rotation, whose seal shows that shard has committed again.
func (c *Client) getProposalBreaker(shard wire.ShardID) *rpc.Breaker {
	breakers, epoch := &c.breakers[shard], c.directory.GetDescriptor(shard).Group.Epoch
	if epoch != breakers.epoch {
		breakers.epoch = epoch
		breakers.proposals.RecordAnswer(c.endpoint.Clock.Now())
	}
	return &breakers.proposals
}

// SetShardCheck sets rpc.Breaker.StartCheck for the reads of each shard. startCheck must call CallMember with wire.ClassRead.
func (c *Client) SetShardCheck(startCheck func(wire.ShardID)) {
	for shard := range c.breakers {
		c.breakers[shard].reads.StartCheck = func() { startCheck(wire.ShardID(shard)) }
	}
}
