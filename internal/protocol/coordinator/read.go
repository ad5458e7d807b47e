package coordinator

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
	// resolveTimeout bounds a member's search for a page and a value.
	resolveTimeout = 900 * time.Millisecond
	// maxReadRestarts bounds how often a read starts again because its value was collected meanwhile.
	maxReadRestarts = 3
)

// Read implements api.Operations.
func (c *Coordinator) Read(request api.ReadRequest, done func(api.ReadResult, error)) {
	if !c.reads.tryAdmit(c) {
		done(api.ReadResult{}, api.ErrOverloaded)
		return
	}
	operation := pstore.Operation{Shard: c.getShard(request.Key), Class: wire.ClassRead, Deadline: c.getDeadline(ReadTimeout - request.Origin.Age)}
	c.readValue(operation, request, maxReadRestarts, func(result api.ReadResult, err error) {
		c.reads.release(c, err == nil)
		done(result, err)
	})
}

func (c *Coordinator) readValue(operation pstore.Operation, request api.ReadRequest, restartCount int, done func(api.ReadResult, error)) {
	lookup := wire.ReadRequest{Key: request.Key, OmitValue: request.OmitValue, KnownVersion: request.KnownVersion, Weight: 1}
	c.sendRead(operation, lookup, c.selectRoute(operation.Shard), func(reply *wire.ReadReply) {
		if reply == nil {
			done(api.ReadResult{}, api.ErrUnavailable)
			return
		}
		result := api.ReadResult{Version: reply.Version, Size: int(reply.Size)}
		if !needsValue(&lookup, reply.Version) {
			done(result, nil)
			return
		}
		if result.Value = reply.Value; reply.Reference == nil {
			done(result, nil)
			return
		}
		fetchValue := func(operation pstore.Operation, done func(api.ReadResult, error)) {
			c.objects.Get(operation, reply.Reference, func(value []byte, err error) {
				switch {
				case err == nil:
					done(api.ReadResult{Version: reply.Version, Size: len(value), Value: value}, nil)
				case restartCount > 0 && c.endpoint.Clock.Now() < operation.Deadline:
					c.readValue(operation, request, restartCount-1, done)
				default:
					done(api.ReadResult{}, err)
				}
			})
		}
		if !request.DeferLargeValue {
			fetchValue(operation, done)
			return
		}
		result.FetchValue = func(age time.Duration, done func(api.ReadResult, error)) {
			later := operation
			later.Deadline = c.getDeadline(ReadTimeout - age)
			fetchValue(later, done)
		}
		done(result, nil)
	})
}

func needsValue(request *wire.ReadRequest, version wire.Version) bool {
	return version != 0 && !request.OmitValue && version != request.KnownVersion
}

// sendRead sends lookup to a member or a relay. done receives nil if none answered.
func (c *Coordinator) sendRead(operation pstore.Operation, lookup wire.ReadRequest, route tstore.Route, done func(*wire.ReadReply)) {
	lookup.SlotWidth = c.getSlotWidth(operation.Shard)
	c.groups.CallMember(tstore.MemberCall{
		Shard: operation.Shard, Class: operation.Class, Deadline: operation.Deadline, Route: route, SlotWidth: lookup.SlotWidth,
		BuildRequest: func(group wire.GroupAddress, isForRelay bool) wire.Value {
			request := lookup
			request.Group, request.IsForRelay = group, isForRelay
			// A hedge is no further demand. Counting it would move a shard to relays whenever a member is unresponsive.
			lookup.Weight = 0
			return &request
		},
		Done: func(body wire.Value) {
			reply, _ := body.(*wire.ReadReply)
			if reply != nil {
				c.applyRoutingHint(operation.Shard, reply)
			}
			done(reply)
		},
	})
}

// CheckShard reports whether shard answers a read.
func (c *Coordinator) CheckShard(shard wire.ShardID, done func(bool)) {
	operation := pstore.Operation{Shard: shard, Class: wire.ClassMaintenance, Deadline: c.getDeadline(ReadTimeout)}
	c.sendRead(operation, wire.ReadRequest{OmitValue: true}, tstore.RouteMember, func(reply *wire.ReadReply) { done(reply != nil) })
}

// handleRead serves a read as a relay, or as a member: barrier, then recent or the page, then the value.
func (c *Coordinator) handleRead(caller rpc.Caller, request *wire.ReadRequest) {
	shard := request.Group.Shard
	if !c.directory.HasShard(shard) {
		return
	}
	if request.IsForRelay {
		c.relayRead(caller, request)
		return
	}
	isHot, slotWidth := c.CountDemand(shard, request.Weight), c.computeSlotWidth(request)
	c.store.PassBarrier(request.Group, tstore.Reader{From: caller.Node, Key: wire.HashKey(request.Key), Done: func(state *index.State, refusal *wire.Refusal) {
		if refusal != nil {
			caller.Reply(refusal)
			return
		}
		// A member must not report a key as absent that a restore has yet to import.
		if state.IsRestoring() {
			caller.Refuse(wire.RefusalUnavailable)
			return
		}
		c.resolveKey(state, request, caller.Class, func(reply *wire.ReadReply) {
			if reply == nil {
				caller.Refuse(wire.RefusalMissingCopy)
				return
			}
			reply.IsHot, reply.SlotWidth = isHot, slotWidth
			caller.Reply(reply)
		})
	}})
}

// resolveKey answers request from state, which it reads only before it returns: everything that the state
// refers to is immutable. done receives nil if a page or the value has no reachable copy.
func (c *Coordinator) resolveKey(state *index.State, request *wire.ReadRequest, class wire.Class, done func(*wire.ReadReply)) {
	operation := pstore.Operation{Shard: state.Shard, Class: class, Deadline: c.getDeadline(resolveTimeout)}
	if record := state.FindRecent(request.Key); record != nil {
		c.attachValue(operation, request, record, &wire.ReadReply{}, done)
		return
	}
	page := state.FindPage(request.Key)
	c.OnPagedRead(state.Shard, page)
	c.objects.FindRecord(operation, page, request.Key, func(record wire.Record, err error) {
		if err != nil {
			done(nil)
			return
		}
		c.attachValue(operation, request, &record, &wire.ReadReply{PageSeed: page.Object.Seed}, done)
	})
}

func (c *Coordinator) attachValue(operation pstore.Operation, request *wire.ReadRequest, record *wire.Record, reply *wire.ReadReply, done func(*wire.ReadReply)) {
	reply.Version, reply.Size = record.GetLiveVersion(), uint32(record.GetValueSize())
	switch {
	case !needsValue(request, reply.Version):
	case record.Value == nil:
		reply.Value = record.Inline
	case record.Value.Size > api.MaxAttachedValueSize:
		reply.Reference = record.Value
	default:
		c.objects.Get(operation, record.Value, func(value []byte, err error) {
			if reply.Value = value; err != nil {
				reply = nil
			}
			done(reply)
		})
		return
	}
	done(reply)
}
