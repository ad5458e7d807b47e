package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// relayInterval paces a relay's requests to the group.
	relayInterval     = 15 * time.Millisecond
	maxRunningBatches = 32
	maxRelayedReads   = 8192
	// A relay that forwards replicaKeyRate keys a second gains little by merging. It becomes a read replica
	// for replicaDuration, which must span the time between two of its slots.
	replicaKeyRate  = 12
	replicaDuration = 15 * time.Second
	// maxReplicaCount applies only to a cluster of more than maxFullyReplicatedShards shards.
	maxReplicaCount          = 4
	maxFullyReplicatedShards = 8
	// maxLocalRelayNodes bounds the batches that a member receives when every node is its own relay.
	maxLocalRelayNodes = 64
	// replicaSyncTimeout leaves the time to forward the reads instead.
	replicaSyncTimeout = 700 * time.Millisecond
)

// relay contracts the reads of one hot shard that come from this node's region of the roster. It sends one
// request for each key in a batch, or as a replica one request for the whole batch. A read only joins a
// batch that has not been sent, so the barrier that answers it starts after it arrived.
type relay struct {
	batcher      rpc.Batcher[relayedRead]
	readCount    int
	keyRate      rpc.Rate
	replicaUntil time.Duration
}

type relayedRead struct {
	caller  rpc.Caller
	request *wire.ReadRequest
}

// mergedRead is the reads of one key in a batch.
type mergedRead struct {
	request wire.ReadRequest
	callers []rpc.Caller
}

func (c *Coordinator) relayRead(caller rpc.Caller, request *wire.ReadRequest) {
	shard := request.Group.Shard
	r := c.shards[shard].relay
	if r == nil {
		r = &relay{batcher: rpc.Batcher[relayedRead]{
			Clock: c.endpoint.Clock, Interval: relayInterval, MaxRunning: maxRunningBatches,
			RunBatch: func(reads []relayedRead) { c.runRelayBatch(shard, reads) },
		}}
		c.shards[shard].relay = r
	}
	if r.readCount >= maxRelayedReads {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	r.readCount++
	r.batcher.Add(relayedRead{caller, request})
}

func mergeReads(reads []relayedRead) (merged []*mergedRead) {
	byKey := make(map[string]*mergedRead, len(reads))
	for _, read := range reads {
		entry := byKey[read.request.Key]
		if entry == nil {
			entry = &mergedRead{request: *read.request}
			byKey[read.request.Key] = entry
			merged = append(merged, entry)
		}
		entry.callers = append(entry.callers, read.caller)
		entry.request.Weight = uint32(len(entry.callers))
		entry.request.OmitValue = entry.request.OmitValue && read.request.OmitValue
		if entry.request.KnownVersion != read.request.KnownVersion {
			entry.request.KnownVersion = 0
		}
	}
	return merged
}

func (c *Coordinator) runRelayBatch(shard wire.ShardID, reads []relayedRead) {
	r, merged := c.shards[shard].relay, mergeReads(reads)
	operation := pstore.Operation{Shard: shard, Class: wire.ClassRead, Deadline: c.getDeadline(resolveTimeout)}
	c.endpoint.Counters.RelayedReads += uint64(len(reads))
	// answerReads answers from state, or forwards each key if state is nil.
	answerReads := func(state *index.State, isHot bool) {
		for _, read := range merged {
			answer := func(reply *wire.ReadReply) {
				r.readCount -= len(read.callers)
				for _, caller := range read.callers {
					if reply == nil {
						caller.Refuse(wire.RefusalUnavailable)
					} else {
						caller.Reply(reply)
					}
				}
			}
			if state == nil {
				c.sendRead(operation, read.request, tstore.RouteMember, answer)
				continue
			}
			c.endpoint.Counters.ReplicaReads += uint64(len(read.callers))
			c.resolveKey(state, &read.request, wire.ClassRead, func(reply *wire.ReadReply) {
				if reply != nil {
					reply.IsHot = isHot
				}
				answer(reply)
			})
		}
		r.batcher.FinishBatch()
	}
	if c.shouldReplicate(r, len(merged)) && c.store.PrepareReplica(shard) {
		c.groups.SyncReplica(shard, uint32(len(reads)), c.getDeadline(replicaSyncTimeout), answerReads)
	} else {
		answerReads(nil, false)
	}
}

// shouldReplicate counts the requests that a replica would save on a batch of keyCount distinct keys.
func (c *Coordinator) shouldReplicate(r *relay, keyCount int) bool {
	now, threshold := c.endpoint.Clock.Now(), float64(replicaKeyRate)
	if c.config.HotShardRate != 0 {
		threshold, keyCount = c.config.HotShardRate, keyCount+1
	}
	if r.keyRate.Add(now, float64(keyCount-1)) > threshold && (now < r.replicaUntil || c.mayReplicateAllShards() || c.countReplicas() < maxReplicaCount) {
		r.replicaUntil = now + replicaDuration
	}
	return now < r.replicaUntil
}

// selectRoute counts a client's read of shard, and chooses where its first attempts go.
func (c *Coordinator) selectRoute(shard wire.ShardID) tstore.Route {
	if !c.isShardHot(shard) {
		return tstore.RouteMember
	}
	now, roster := c.endpoint.Clock.Now(), c.directory.Catalog.Roster
	shardRate, totalRate := c.shards[shard].hotReadRate.Add(now, 1), c.hotReadRate.Add(now, 1)
	switch {
	case len(roster.Order) <= maxLocalRelayNodes && c.mayReplicateAllShards() && shardRate*relayInterval.Seconds() > 1:
		// This node's own reads fill a batch, so one request replaces a round trip to another relay for each read.
		return tstore.RouteOwnRelay
	case c.config.HotShardRate == 0 && shardRate/totalRate < float64(roster.GroupSize)/float64(len(roster.Order)):
		// The hot shards' groups already spread their reads over the cluster, so a relay would only add a hop.
		return tstore.RouteMember
	default:
		return tstore.RouteRelay
	}
}

func (c *Coordinator) mayReplicateAllShards() bool {
	return c.directory.GetShardCount() <= maxFullyReplicatedShards
}

func (c *Coordinator) countReplicas() (count int) {
	now := c.endpoint.Clock.Now()
	for _, shard := range c.shards {
		if shard.relay != nil && now < shard.relay.replicaUntil {
			count++
		}
	}
	return count
}
