package readserver

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A batch fetches a range only for minRangeKeyCount keys, because a range costs more bytes than their names.
	minRangeKeyCount = 3
	// maxNamedKeyCount keeps a typical LocateReply within the datagrams of one message.
	maxNamedKeyCount = 256
	// A batch names the key of a read that has waited for its range in maxDeferralCount batches.
	maxDeferralCount = 2
	// minLocateHedgeDelay exceeds the interval between the barriers of a wide slot.
	minLocateHedgeDelay = 50 * time.Millisecond
)

// locateCall is one LocateRequest of a relay, and the reads that wait for it.
type locateCall struct {
	relay    *relay
	request  wire.LocateRequest
	deadline time.Duration
	trace    *rpc.Trace
	// namedReads has the indexes of request.Keys, and ranges those of request.Ranges.
	namedReads []*mergedRead
	ranges     []rangeReads
}

type rangeReads struct {
	query *rangeQuery
	reads []*mergedRead
}

// locateBatch asks a member where the keys' records are, and then fetches the pages and the values on this node.
func (r *relay) locateBatch(reads []relayedRead) {
	s, call, merged := r.server, &locateCall{relay: r, request: wire.LocateRequest{SlotWidth: 1}}, r.mergeReads(reads)
	call.trace = s.endpoint.NewTrace(s.endpoint.Clock.Now())
	slices.SortFunc(merged, func(first, second *mergedRead) int { return strings.Compare(first.request.Key, second.request.Key) })
	if r.kind == wire.RelayForShard {
		merged = call.addRanges(merged)
		call.request.NeedsSplitKeys = s.shards[r.shard].ranges.getFreshSplitKeys(s.endpoint.Clock.Now()) == nil
		// The members' own hint for the width would arrive only after they have fallen behind.
		if len(reads) > 1 || s.isShardHot(r.shard) {
			call.request.SlotWidth = s.getLocateSlotWidth(r.shard)
		}
	}
	for _, read := range merged {
		if len(call.namedReads) == maxNamedKeyCount {
			r.deferReads(read)
			continue
		}
		call.namedReads, call.request.Keys = append(call.namedReads, read), append(call.request.Keys, read.request.Key)
		call.countRead(read)
	}
	if len(call.namedReads)+len(call.ranges) == 0 {
		r.batcher.FinishBatch()
		return
	}
	s.groups.CallMember(groupclient.MemberCall{
		Shard: r.shard, Class: wire.ClassRead, Deadline: call.deadline, SlotWidth: call.request.SlotWidth, Latency: &s.locateLatency,
		BuildRequest: call.buildRequest, Done: call.handleReply, Trace: call.trace, IsShardHot: r.kind != wire.RelayForKey,
	})
}

// getLocateSlotWidth returns the number of members that share the batches of a hot shard's relays in one slot. Each
// of them runs barriers, and too few cannot send the ranges. The square root balances the two.
func (s *Server) getLocateSlotWidth(shard wire.ShardID) uint8 {
	relayCount := s.getRelayCount() / s.getRelaySlowdown()
	if !s.directory.GetDescriptor(shard).AllowsNearMembers() {
		relayCount *= s.endpoint.RoundTrip.GetSiteCount()
	}
	return uint8(min(int(math.Ceil(math.Sqrt(float64(relayCount)/2))), s.directory.Catalog.Roster.GroupSize))
}

// addRanges takes reads in key order, and returns those whose keys the request must name, in that order.
func (call *locateCall) addRanges(reads []*mergedRead) (remaining []*mergedRead) {
	for table := &call.relay.server.shards[call.relay.shard].ranges; len(reads) > 0; {
		_, keys := table.findRange(reads[0].request.Key)
		count := 1
		for count < len(reads) && keys.ContainsKey(reads[count].request.Key) {
			count++
		}
		if table.hasRanges() {
			remaining = append(remaining, call.addRange(keys, reads[:count])...)
		} else {
			remaining = reads
		}
		reads = reads[count:]
	}
	return remaining
}

// addRange is addRanges for the reads of one range of the table. Reads that a running query will cache wait for a later batch.
func (call *locateCall) addRange(keys wire.KeyRange, reads []*mergedRead) (remaining []*mergedRead) {
	s, shard := call.relay.server, call.relay.shard
	weight := len(reads) * int(s.config.ReadWeight)
	if weight == 1 {
		return reads
	}
	span := keySpan{reads[0].request.Key, reads[len(reads)-1].request.Key}
	isFetching := s.rangeCache.isFetching(shard, span)
	added := rangeReads{query: s.rangeCache.startQuery(s.endpoint.Clock.Now(), shard, keys, span, weight >= minRangeKeyCount && !isFetching)}
	for _, read := range reads {
		switch mayWait := read.deferralCount < maxDeferralCount; {
		case mayWait && added.query != nil && added.query.request.Keys.ContainsKey(read.request.Key):
			added.reads = append(added.reads, read)
			call.countRead(read)
		case mayWait && isFetching:
			read.deferralCount++
			call.relay.deferReads(read)
		default:
			remaining = append(remaining, read)
		}
	}
	if added.query != nil {
		call.ranges, call.request.Ranges = append(call.ranges, added), append(call.request.Ranges, added.query.request)
	}
	return remaining
}

func (call *locateCall) countRead(read *mergedRead) {
	read.waitingTrace = call.trace
	call.request.Weight, call.deadline = call.request.Weight+read.request.Weight, max(call.deadline, read.operation.Deadline)
}

func (call *locateCall) buildRequest(group wire.GroupAddress) wire.Value {
	request := call.request
	// A hedge is no further demand.
	request.Group, call.request.Weight = group, 0
	return &request
}

func (call *locateCall) handleReply(body wire.Value) {
	r, s := call.relay, call.relay.server
	defer r.batcher.FinishBatch()
	waits := call.trace.GetWaits()
	for _, read := range call.listReads() {
		read.waitingTrace = read.operation.Trace
		read.operation.Trace.ChargeWaits(waits)
	}
	reply, isReply := body.(*wire.LocateReply)
	if !isReply || len(reply.Ranges) != len(call.ranges) {
		call.refuseReads()
		return
	}
	s.shards[r.shard].ranges.learnSplitKeys(s.endpoint.Clock.Now(), reply.SplitKeys)
	for _, read := range call.namedReads {
		r.resolveRead(read, reply.Keys, reply.IsHot)
	}
	for position, waiting := range call.ranges {
		confirmed := s.rangeCache.finishQuery(waiting.query, reply.Ranges[position])
		for _, read := range waiting.reads {
			if confirmed != nil && confirmed.Keys.ContainsKey(read.request.Key) {
				s.endpoint.Counters.RangeReads += uint64(len(read.reads))
				r.resolveRead(read, confirmed.Locations, reply.IsHot)
				continue
			}
			// A member that has declined the range would probably decline it again.
			if read.deferralCount++; reply.Ranges[position] == nil {
				read.deferralCount = maxDeferralCount
			}
			r.deferReads(read)
		}
	}
}

func (call *locateCall) listReads() []*mergedRead {
	reads := slices.Clip(call.namedReads)
	for _, waiting := range call.ranges {
		reads = append(reads, waiting.reads...)
	}
	return reads
}

func (call *locateCall) refuseReads() {
	for _, waiting := range call.ranges {
		call.relay.server.rangeCache.finishQuery(waiting.query, nil)
	}
	for _, read := range call.listReads() {
		call.relay.answerReads(read, nil, wire.RefusalUnavailable)
	}
}

func (r *relay) resolveRead(read *mergedRead, locations wire.Locations, isShardHot bool) {
	location, isFound := index.FindLocation(locations, read.request.Key)
	if !isFound {
		r.answerReads(read, nil, wire.RefusalUnavailable)
		return
	}
	r.server.resolveLocation(read.operation, location, &read.request, func(reply *wire.ReadReply) {
		if reply != nil {
			// A member does not see the keys of a range, so the relay reports the hot ones.
			reply.IsHot, reply.IsKeyHot = isShardHot, float64(read.request.Weight) > hotKeyRate*r.batcher.Interval.Seconds()
		}
		r.answerReads(read, reply, wire.RefusalMissingCopy)
	})
}
