package groupclient

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// IsLocalMember reports whether the first attempt of a call to shard goes to this node.
func (c *Client) IsLocalMember(shard wire.ShardID) bool {
	members := c.directory.GetMembers(shard)
	return len(members) <= MaxLocalGroupSize && slices.Contains(members, c.endpoint.Self)
}

// TryStartLocalRead lets a local member make the first attempt of a read without CallMember. The caller sets round.Trace.
// onLate must call CallMember with round.
func (c *Client) TryStartLocalRead(round *rpc.LocalRound, shard wire.ShardID, deadline time.Duration, onLate func()) bool {
	round.Latency, round.Breaker = c.limitReadLatency(&c.readLatency), &c.breakers[shard].reads
	return c.endpoint.TryStartLocalRound(round, deadline, onLate)
}

// FinishLocalRead reports the answer of the local member.
func (c *Client) FinishLocalRead(round *rpc.LocalRound) {
	c.repeats.RecordCall()
	round.Finish()
}

func (c *Client) limitReadLatency(latency *hedging.Latency) *hedging.Latency {
	latency.Maximum = maxReadHedgeDelay + readRoundTripCount*c.endpoint.RoundTrip.GetBase()
	return latency
}
