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

// resolveTimeout bounds a member's search for a page and a value.
const resolveTimeout = 900 * time.Millisecond

// handleRead serves a read as a relay, or as a member: barrier, then recent or the page, then the value.
func (s *Server) handleRead(caller rpc.Caller, request *wire.ReadRequest) {
	shard := request.Group.Shard
	if !s.directory.HasShard(shard) {
		return
	}
	if request.IsForRelay {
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
	fetch := &prefetch{key: request.Key, resolveKey: func(state *index.State, done func(*wire.ReadReply)) {
		s.resolveKey(pstore.Operation{Shard: shard, Class: caller.Class, Deadline: caller.GetDeadline(resolveTimeout)}, state, request, done)
	}}
	s.store.PassBarrier(request.Group, tstore.Reader{From: caller.Node, Key: hash, Prefetch: fetch.start, Done: func(state *index.State, refusal *wire.Refusal) {
		if refusal != nil {
			caller.Reply(refusal)
			return
		}
		// A member must not report a key as absent that a restore has yet to import.
		if state.IsRestoring() || s.store.IsClosedByDivergence(state) {
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		fetch.finish(state, func(reply *wire.ReadReply) {
			if reply == nil {
				caller.Refuse(wire.RefusalMissingCopy)
				return
			}
			reply.IsHot, reply.IsKeyHot, reply.SlotWidth = isHot, isKeyHot, slotWidth
			caller.Reply(reply)
		})
	}})
}

// resolveKey answers request from state, which it reads only before it returns: everything that the state
// refers to is immutable. done receives nil if a page or the value has no reachable copy.
func (s *Server) resolveKey(operation pstore.Operation, state *index.State, request *wire.ReadRequest, done func(*wire.ReadReply)) {
	if record := state.FindRecent(request.Key); record != nil {
		s.attachValue(operation, request, record, &wire.ReadReply{}, done)
		return
	}
	page := state.FindPage(request.Key)
	s.OnPagedRead(state.Shard, page)
	s.objects.FindRecord(operation, page, request.Key, func(record wire.Record, err error) {
		if err != nil {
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
	case record.Value.Size > api.MaxAttachedValueSize:
		reply.Reference = record.Value
	default:
		s.objects.Get(operation, record.Value, func(value []byte, err error) {
			if reply.Value = value; err != nil {
				reply = nil
			}
			done(reply)
		})
		return
	}
	done(reply)
}

// NeedsValue reports whether the answer to request includes the value of version.
func NeedsValue(request *wire.ReadRequest, version wire.Version) bool {
	return version != 0 && !request.OmitValue && version != request.KnownVersion
}
