package readserver

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// relayInterval paces a relay's requests to the group.
	relayInterval = 15 * time.Millisecond
	// maxRunningBatches bounds the concurrent syncs of a replica, whose replies all carry the same entries.
	maxRunningBatches = 2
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
	// forwardedRequestRate is slotRequestRate for distinct keys, most of which cost a member a fetch.
	forwardedRequestRate = slotRequestRate / 2
	// replicaSyncTimeout leaves the time to forward the reads instead.
	replicaSyncTimeout = 700 * time.Millisecond
)

// relay contracts the reads of one hot shard that come from this node's region of the roster, or are of a hot key. It sends one
// request for each key in a batch, or as a replica one request for the whole batch. A read only joins a
// batch that has not been sent, so the barrier that answers it starts after it arrived.
type relay struct {
	batcher      rpc.Batcher[relayedRead]
	readCount    int
	keyRate      hedging.Rate
	replicaUntil time.Duration
}

type relayedRead struct {
	caller  rpc.Caller
	request *wire.ReadRequest
}

// mergedRead is the reads of one key in a batch.
type mergedRead struct {
	request  wire.ReadRequest
	callers  []rpc.Caller
	deadline time.Duration
}

func (s *Server) relayRead(caller rpc.Caller, request *wire.ReadRequest) {
	shard := request.Group.Shard
	r := s.shards[shard].relay
	if r == nil {
		r = &relay{batcher: rpc.Batcher[relayedRead]{
			Clock: s.endpoint.Clock, Interval: relayInterval, MaxRunning: maxRunningBatches,
			RunBatch: func(reads []relayedRead) { s.runRelayBatch(shard, reads) },
		}}
		s.shards[shard].relay = r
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
		entry.deadline = max(entry.deadline, read.caller.GetDeadline(resolveTimeout))
		entry.request.Weight = uint32(len(entry.callers))
		entry.request.OmitValue = entry.request.OmitValue && read.request.OmitValue
		if entry.request.KnownVersion != read.request.KnownVersion {
			entry.request.KnownVersion = 0
		}
	}
	return merged
}

func (s *Server) runRelayBatch(shard wire.ShardID, reads []relayedRead) {
	r, merged := s.shards[shard].relay, mergeReads(reads)
	s.endpoint.Counters.RelayedReads += uint64(len(reads))
	// answerReads answers from state, or forwards each key if state is nil.
	answerReads := func(state *index.State, isHot bool) {
		if state == nil {
			s.widenSlot(shard, merged)
		}
		for _, read := range merged {
			operation := pstore.Operation{Shard: shard, Class: wire.ClassRead, Deadline: read.deadline}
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
				s.SendRead(operation, read.request, answer)
				continue
			}
			s.endpoint.Counters.ReplicaReads += uint64(len(read.callers))
			s.resolveKey(operation, state, &read.request, func(reply *wire.ReadReply) {
				if reply != nil {
					reply.IsHot = isHot
				}
				answer(reply)
			})
		}
		r.batcher.FinishBatch()
	}
	if s.shouldReplicate(r, merged) && s.store.PrepareReplica(shard) {
		s.store.SyncReplica(s.groups, shard, uint32(len(reads)), s.getDeadline(replicaSyncTimeout), answerReads)
	} else {
		answerReads(nil, false)
	}
}

// widenSlot raises the slot width for a forwarded batch, on the assumption that a relay of each region forwards as many keys.
// The members' own hint would arrive only after they have fallen behind.
func (s *Server) widenSlot(shard wire.ShardID, batch []*mergedRead) {
	roster := s.directory.Catalog.Roster
	requestRate := float64(countColdKeys(batch)*len(roster.Order)/max(1, len(roster.RelayRegion))) / relayInterval.Seconds()
	if width := uint8(min(1+requestRate/forwardedRequestRate, maxSlotWidth)); width > s.getSlotWidth(shard) {
		s.shards[shard].routingHint.slotWidth, s.shards[shard].routingHint.widthUntil = width, s.getDeadline(relayInterval)
	}
}

func countColdKeys(batch []*mergedRead) (count int) {
	for _, read := range batch {
		if !read.request.IsKeyHot {
			count++
		}
	}
	return count
}

// shouldReplicate counts the requests that a replica would save on a batch. Merging already saves those of hot keys.
func (s *Server) shouldReplicate(r *relay, batch []*mergedRead) bool {
	now, keyCount := s.endpoint.Clock.Now(), uint32(countColdKeys(batch))*s.config.ReadWeight
	if r.keyRate.Add(now, float64(keyCount)) > replicaKeyRate && (now < r.replicaUntil || s.mayReplicateAllShards() || s.countReplicas() < maxReplicaCount) {
		r.replicaUntil = now + replicaDuration
	}
	return now < r.replicaUntil
}

func (s *Server) mayReplicateAllShards() bool {
	return s.directory.GetShardCount() <= maxFullyReplicatedShards
}

func (s *Server) countReplicas() (count int) {
	now := s.endpoint.Clock.Now()
	for _, shard := range s.shards {
		if shard.relay != nil && now < shard.relay.replicaUntil {
			count++
		}
	}
	return count
}
