package readserver

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// relayInterval paces a relay's requests to the group. A shard has more relays than a key, so theirs is longer.
	relayInterval      = 15 * time.Millisecond
	shardRelayInterval = 2 * relayInterval
	maxRunningBatches  = 4
	maxRelayedReads    = 8192
)

// relayID names the reads that share batches on one node.
type relayID struct {
	shard wire.ShardID
	kind  wire.RelayKind
}

// relay merges reads into batches, and asks the group once for each batch, or once for each hot key in it.
// A read only joins a batch that has not been sent, so the barrier that answers it starts after it arrived.
type relay struct {
	relayID
	server  *Server
	batcher rpc.Batcher[relayedRead]
}

type relayedRead struct {
	caller    rpc.Caller
	request   *wire.ReadRequest
	arrivedAt time.Duration
	// deferralCount counts the batches in which the read has waited for a range in vain.
	deferralCount int
}

// mergedRead is the reads of one key in a batch.
type mergedRead struct {
	request       wire.ReadRequest
	reads         []relayedRead
	operation     pstore.Operation
	deferralCount int
	// waitingTrace is that of operation, or of the locateCall that it waits for. notice runs reportWait.
	waitingTrace *rpc.Trace
	notice       env.Timer
}

func (m *mergedRead) reportWait() {
	for _, read := range m.reads {
		read.caller.ReportWait(m.waitingTrace.ExplainWait())
	}
}

func (s *Server) relayRead(caller rpc.Caller, request *wire.ReadRequest) {
	if request.Relay > wire.RelayForSelf {
		return
	}
	if s.relayedReadCount >= maxRelayedReads {
		caller.Refuse(wire.RefusalOverloaded)
		return
	}
	s.relayedReadCount++
	s.endpoint.Counters.RelayedReads++
	r := s.getRelay(relayID{request.Group.Shard, request.Relay})
	if r.kind == wire.RelayForShard {
		r.batcher.Interval = s.getShardRelayInterval()
	}
	r.batcher.Add(relayedRead{caller: caller, request: request, arrivedAt: s.endpoint.Clock.Now()})
}

func (s *Server) getShardRelayInterval() time.Duration {
	return shardRelayInterval * time.Duration(s.getRelaySlowdown())
}

func (s *Server) getRelay(id relayID) *relay {
	r, exists := s.relays[id]
	if exists {
		return r
	}
	r = &relay{relayID: id, server: s}
	r.batcher = rpc.Batcher[relayedRead]{Clock: s.endpoint.Clock, Interval: relayInterval, MaxRunning: maxRunningBatches, RunBatch: r.locateBatch}
	if id.kind == wire.RelayForKey {
		r.batcher.RunBatch = r.forwardBatch
	}
	s.relays[id] = r
	return r
}

func (r *relay) mergeReads(reads []relayedRead) (merged []*mergedRead) {
	byKey := make(map[string]*mergedRead, len(reads))
	for _, read := range reads {
		entry := byKey[read.request.Key]
		if entry == nil {
			entry = &mergedRead{request: *read.request, operation: pstore.Operation{Shard: r.shard, Class: wire.ClassRead}}
			r.startTrace(entry, read.arrivedAt)
			entry.request.Weight, byKey[read.request.Key], merged = 0, entry, append(merged, entry)
		}
		entry.reads, entry.deferralCount = append(entry.reads, read), max(entry.deferralCount, read.deferralCount)
		entry.operation.Deadline = max(entry.operation.Deadline, read.caller.GetDeadline(resolveTimeout))
		entry.request.Weight += read.request.Weight
		entry.request.OmitValue = entry.request.OmitValue && read.request.OmitValue
		if entry.request.KnownVersion != read.request.KnownVersion {
			entry.request.KnownVersion = 0
		}
	}
	return merged
}

// startTrace takes the arrival of the first read of merged.
func (r *relay) startTrace(merged *mergedRead, arrivedAt time.Duration) {
	trace := r.server.endpoint.NewTrace(arrivedAt)
	trace.ChargeRemainder(wire.WaitRelayBatch)
	merged.operation.Trace, merged.waitingTrace = trace, trace
	merged.notice = r.server.endpoint.Clock.RunAfter(relayNoticeDelay+r.server.endpoint.GetQueueAllowance(), merged.reportWait)
}

// forwardBatch sends each key to a member, whose cache outlasts this relay's turn.
func (r *relay) forwardBatch(reads []relayedRead) {
	for _, merged := range r.mergeReads(reads) {
		r.server.SendRead(merged.operation, merged.request, func(reply *wire.ReadReply) {
			r.answerReads(merged, reply, wire.RefusalUnavailable)
		})
	}
	r.batcher.FinishBatch()
}

// answerReads sends reply, or a refusal for reason if that is nil.
func (r *relay) answerReads(merged *mergedRead, reply *wire.ReadReply, reason wire.RefusalReason) {
	s := r.server
	s.relayedReadCount -= len(merged.reads)
	merged.notice.Stop()
	splitKeys := s.shards[r.shard].ranges.getFreshSplitKeys(s.endpoint.Clock.Now())
	for _, read := range merged.reads {
		read.caller.Trace = merged.operation.Trace
		switch {
		case reply == nil:
			read.caller.Refuse(reason)
		case read.request.NeedsSplitKeys:
			extended := *reply
			extended.SplitKeys = splitKeys
			read.caller.Reply(&extended)
		default:
			read.caller.Reply(reply)
		}
	}
}

// deferReads moves merged to the next batch.
func (r *relay) deferReads(merged *mergedRead) {
	merged.notice.Stop()
	for _, read := range merged.reads {
		read.deferralCount = merged.deferralCount
		r.batcher.Add(read)
	}
}
