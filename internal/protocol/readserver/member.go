package readserver

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// resolveTimeout bounds the search for a page and a value.
	resolveTimeout = 900 * time.Millisecond
	// These delay a wire.WaitNotice. That of a relay comes later, so that it can pass on a member's.
	memberNoticeDelay, relayNoticeDelay = 250 * time.Millisecond, 350 * time.Millisecond
	maxShardRelayValueSize              = 2 << 10
	// maxRangeUpdateSize lets an update fit the datagrams of one message. Above maxRangeByteRate, an update has
	// at most minRangeUpdateSize, so a range that is written heavily shrinks.
	maxRangeUpdateSize, minRangeUpdateSize = 56 << 10, 8 << 10
	// maxRangeByteRate is a fifth of a link of 100 Mbit/s. Ranges that filled the link would cause hedges, and so more ranges.
	maxRangeByteRate = 2_500_000
)

// handleRead serves a read as a relay, or as a member: barrier, then recent or the page, then the value.
func (s *Server) handleRead(caller rpc.Caller, request *wire.ReadRequest) {
	shard := request.Group.Shard
	if !s.directory.HasShard(shard) {
		return
	}
	if request.Relay != wire.RelayNone {
		s.relayRead(caller, request)
		return
	}
	hash := wire.HashKey(request.Key)
	if request.Key == checkKey {
		s.answerShardCheck(caller, request.Group)
		return
	}
	isHot, isKeyHot := s.countKeyDemand(shard, hash, request.Weight, request.SlotWidth)
	slotWidth := s.computeSlotWidth(request)
	// A saturated member completes no barrier in time, so a hint in its reply would not arrive.
	if request.MayRedirect && s.isOverloaded(shard) {
		caller.Refuse(wire.RefusalHotShard)
		return
	}
	caller.Trace = s.endpoint.NewTrace(s.endpoint.Clock.Now())
	fetch := &prefetch{key: request.Key, resolveLocation: func(location index.Location, done func(*wire.ReadReply)) {
		s.resolveAsMember(pstore.Operation{Shard: shard, Class: caller.Class, Deadline: caller.GetDeadline(resolveTimeout), Trace: caller.Trace}, location, request, done)
	}}
	s.passBarrier(caller, request.Group, request.Weight, tstore.Reader{Key: hash, Prefetch: fetch.start}, func(state *index.State, stopNotice func()) {
		fetch.finish(state, func(reply *wire.ReadReply) {
			stopNotice()
			if reply == nil {
				caller.Refuse(wire.RefusalMissingCopy)
				return
			}
			reply.IsHot, reply.IsKeyHot, reply.SlotWidth = isHot, isKeyHot, slotWidth
			caller.Reply(reply)
		})
	})
}

// handleLocate answers a relay's batch from memory.
func (s *Server) handleLocate(caller rpc.Caller, request *wire.LocateRequest) {
	shard := request.Group.Shard
	if !s.directory.HasShard(shard) {
		return
	}
	caller.Trace = s.endpoint.NewTrace(s.endpoint.Clock.Now())
	reply := &wire.LocateReply{IsHot: s.countDemand(shard, request.Weight*uint32(request.SlotWidth))}
	s.passBarrier(caller, request.Group, request.Weight, tstore.Reader{NeedsAllKeys: true, SlotWidth: request.SlotWidth}, func(state *index.State, stopNotice func()) {
		stopNotice()
		reply.Keys = state.LocateKeys(request.Keys)
		for _, requested := range request.Ranges {
			reply.Ranges = append(reply.Ranges, s.locateRange(state, requested))
		}
		if now, ranges := s.endpoint.Clock.Now(), &s.shards[shard].ranges; request.NeedsSplitKeys && reply.IsHot {
			if ranges.getFreshSplitKeys(now) == nil {
				ranges.learnSplitKeys(now, state.GetSplitKeys(s.getRelayCount(), maxSplitKeySize))
			}
			reply.SplitKeys = ranges.splitKeys
		}
		caller.Reply(reply)
	})
}

// locateRange extends a relay's range only within maxRangeByteRate, and returns nil if nothing of it is cached either.
// The relay then names its keys, which takes far fewer bytes.
func (s *Server) locateRange(state *index.State, request wire.RangeRequest) *wire.RangeUpdate {
	now, maxSize := s.endpoint.Clock.Now(), maxRangeUpdateSize
	if s.rangeByteRate.Add(now, 0) > maxRangeByteRate {
		if request.CachedVersion == 0 {
			return nil
		}
		request.Keys.End, maxSize = request.CachedEnd, minRangeUpdateSize
	}
	update, addedSize := state.LocateRange(request, maxSize)
	s.rangeByteRate.Add(now, float64(addedSize))
	return update
}

// passBarrier passes answer the state after a barrier for reader, or refuses the request of caller. Unless answer calls
// stopNotice within memberNoticeDelay of the request, caller learns what it waits for. A stalled group attracts many hedges,
// which have no weight, so only first attempts learn of its barriers.
func (s *Server) passBarrier(caller rpc.Caller, group wire.GroupAddress, weight uint32, reader tstore.Reader, answer func(state *index.State, stopNotice func())) {
	hasPassed := false
	notice := s.endpoint.Clock.RunAfter(memberNoticeDelay+s.endpoint.GetQueueAllowance(), func() {
		if hasPassed {
			caller.ReportWait(caller.Trace.ExplainWait())
		} else if weight > 0 {
			caller.ReportWait(wire.WaitBarrier)
		}
	})
	reader.From, reader.Done = caller.Node, func(state *index.State, refusal *wire.Refusal) {
		caller.Trace.ChargeRemainder(wire.WaitBarrier)
		if refusal = s.checkReadable(state, refusal); refusal != nil {
			notice.Stop()
			refuseAfterBarrier(caller, refusal)
		} else {
			hasPassed = true
			answer(state, notice.Stop)
		}
	}
	s.store.PassBarrier(group, reader)
}

// refuseAfterBarrier sends nothing to a caller that has given up, as nearly all have when a barrier times out.
func refuseAfterBarrier(caller rpc.Caller, refusal *wire.Refusal) {
	if !caller.IsExpired() {
		caller.Reply(refusal)
	}
}

// checkReadable takes the result of a barrier, and returns nil if state may answer reads.
func (s *Server) checkReadable(state *index.State, refusal *wire.Refusal) *wire.Refusal {
	// A member must not report a key as absent that a restore has yet to import.
	if refusal == nil && (state.IsRestoring() || state.Metadata.IsRetired || s.store.IsClosedByDivergence(state)) {
		return &wire.Refusal{Reason: wire.RefusalUnavailable}
	}
	return refusal
}

// resolveAsMember is resolveLocation for a location in this member's own state.
func (s *Server) resolveAsMember(operation pstore.Operation, location index.Location, request *wire.ReadRequest, done func(*wire.ReadReply)) {
	if location.Page != nil {
		s.OnPagedRead(operation.Shard, location.Page)
	}
	operation.Deadline = min(operation.Deadline, s.getDeadline(resolveTimeout))
	s.resolveLocation(operation, location, request, done)
}

// resolveLocation answers request from location, whose page and value are immutable. done receives nil if one of
// them has no reachable copy.
func (s *Server) resolveLocation(operation pstore.Operation, location index.Location, request *wire.ReadRequest, done func(*wire.ReadReply)) {
	if location.Record != nil {
		s.attachValue(operation, request, location.Record, &wire.ReadReply{}, done)
		return
	}
	page := location.Page
	operation.Trace.BeginWait(wire.WaitPage)
	s.objects.FindRecord(operation, page, request.Key, func(record wire.Record, err error) {
		if err != nil {
			operation.Trace.ChargeRemainder(wire.WaitPage)
			done(nil)
			return
		}
		s.attachValue(operation, request, &record, &wire.ReadReply{PageSeed: page.Object.Seed}, done)
	})
}

func (s *Server) attachValue(operation pstore.Operation, request *wire.ReadRequest, record *wire.Record, reply *wire.ReadReply, done func(*wire.ReadReply)) {
	reply.Version, reply.Size = record.GetLiveVersion(), uint32(record.GetValueSize())
	switch {
	case !NeedsValue(request, reply.Version):
	case record.Value == nil:
		reply.Value = record.Inline
	case record.Value.Size > getMaxAttachedSize(request.Relay):
		reply.Reference = record.Value
	default:
		operation.Trace.BeginWait(wire.WaitValue)
		s.objects.Get(operation, record.Value, func(value []byte, err error) {
			operation.Trace.ChargeRemainder(wire.WaitValue)
			if reply.Value = value; err != nil {
				reply = nil
			}
			done(reply)
		})
		return
	}
	done(reply)
}

// getMaxAttachedSize returns the largest value that a member or a relay fetches itself. The few relays of a shard merge
// hardly any reads, so larger values would fill their links for no gain.
func getMaxAttachedSize(kind wire.RelayKind) uint32 {
	if kind == wire.RelayForShard {
		return maxShardRelayValueSize
	}
	return api.MaxAttachedValueSize
}

// NeedsValue reports whether the answer to request includes the value of version.
func NeedsValue(request *wire.ReadRequest, version wire.Version) bool {
	return version != 0 && !request.OmitValue && version != request.KnownVersion
}
