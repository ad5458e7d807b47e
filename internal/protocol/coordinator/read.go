package coordinator

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxReadRestarts bounds how often a read starts again because its value was collected meanwhile.
const maxReadRestarts = 3

// read is one client read: a lookup, and then for a large value a fetch. Each is charged to its forwarding budget.
type read struct {
	coordinator  *Coordinator
	request      api.ReadRequest
	operation    pstore.Operation
	restartCount int
	arrivedAt    time.Duration
	done         func(api.ReadResult, error)
	// slot and isCounted belong to the running lookup.
	slot      slot
	isCounted bool
}

// Read implements api.Operations.
func (c *Coordinator) Read(request api.ReadRequest, done func(api.ReadResult, error)) {
	arrivedAt := c.endpoint.Clock.Now() - request.Origin.Age
	c.overload.recordProcessorWait(request.Origin.ProcessorWait)
	r := &read{
		coordinator: c, request: request, arrivedAt: arrivedAt, done: done,
		operation: pstore.Operation{Shard: c.getShard(request.Key), Class: wire.ClassRead, Deadline: arrivedAt + ReadTimeout, Trace: c.endpoint.NewTrace(arrivedAt)},
	}
	// Clients repeat such a read many times, which must neither spend the budget nor raise the demand.
	if c.groups.IsShardDown(r.operation.Shard) {
		r.finish(api.ReadResult{}, api.ErrUnavailable)
		return
	}
	c.budgets.reads.chargeClient(request.Origin, 1, r.operation.Deadline, r.lookUpKey)
}

func (r *read) finish(result api.ReadResult, err error) {
	r.coordinator.slowReads.recordRead(r.operation, r.coordinator.endpoint.Clock.Now()-r.arrivedAt, err)
	r.done(result, err)
}

func (r *read) lookUpKey(isAdmitted bool) {
	c := r.coordinator
	r.operation.Trace.ChargeRemainder(wire.WaitQueue)
	if isAdmitted {
		if r.slot, isAdmitted = c.reads.tryAcquireKeySlot(r.operation.Shard, !c.readLimit.hasReadOf(r.request.Key)); !isAdmitted {
			c.overload.recordRefusals(1)
		}
	}
	if !isAdmitted {
		r.finish(api.ReadResult{}, api.ErrOverloaded)
		return
	}
	if c.hasReadLimit() {
		if r.isCounted = c.readLimit.startRead(r.request.Key, c.overload.isClusterOverloaded()); !r.isCounted {
			r.slot.markRepeat()
		}
	}
	c.readServer.SendClientRead(r.operation, r.getLookup(), r.finishLookup)
}

func (r *read) getLookup() wire.ReadRequest {
	return wire.ReadRequest{Key: r.request.Key, OmitValue: r.request.OmitValue, KnownVersion: r.request.KnownVersion}
}

func (r *read) finishLookup(reply *wire.ReadReply) {
	c, lookup := r.coordinator, r.getLookup()
	r.slot.releaseSlot(reply != nil)
	c.readLimit.finishRead(r.request.Key, r.isCounted, reply != nil, c.endpoint.Clock.Now())
	if reply == nil {
		r.finish(api.ReadResult{}, api.ErrUnavailable)
		return
	}
	c.overload.recordAnswer(c.endpoint.Clock.Now() - r.slot.admittedAt)
	result := api.ReadResult{Version: reply.Version, Size: int(reply.Size)}
	switch {
	case !readserver.NeedsValue(&lookup, reply.Version):
	case reply.Reference == nil:
		result.Value = reply.Value
	case r.request.DeferLargeValue:
		result.FetchValue = func(age time.Duration, done func(api.ReadResult, error)) {
			later := *r
			later.operation.Deadline, later.done = c.getDeadline(ReadTimeout-age), done
			later.fetchValue(reply)
		}
		r.done(result, nil)
		return
	default:
		r.fetchValue(reply)
		return
	}
	r.finish(result, nil)
}

func (r *read) fetchValue(reply *wire.ReadReply) {
	c := r.coordinator
	startFetch := func(isAdmitted bool) {
		r.operation.Trace.ChargeRemainder(wire.WaitQueue)
		if !isAdmitted {
			r.finish(api.ReadResult{}, api.ErrOverloaded)
			return
		}
		c.objects.Get(r.operation, reply.Reference, func(value []byte, err error) {
			r.operation.Trace.ChargeRemainder(wire.WaitValue)
			switch {
			case err == nil:
				r.finish(api.ReadResult{Version: reply.Version, Size: len(value), Value: value}, nil)
			case r.restartCount < maxReadRestarts && c.endpoint.Clock.Now() < r.operation.Deadline && c.endpoint.TryRepeat():
				r.restartCount++
				r.lookUpKey(true)
			default:
				r.finish(api.ReadResult{}, err)
			}
		})
	}
	if c.objects.NeedsFetch(reply.Reference) {
		c.budgets.fetches.chargeClient(r.request.Origin, float64(reply.Reference.Size), r.operation.Deadline, startFetch)
	} else {
		startFetch(true)
	}
}

// CheckShard reports whether shard passes a barrier. A shard that a restore has closed does, although it refuses reads.
func (c *Coordinator) CheckShard(shard wire.ShardID, done func(bool)) {
	if shard == wire.SystemShard {
		c.RefreshCatalog(func(err error) { done(err == nil) })
		return
	}
	c.groups.GetView(shard, "", math.MaxUint64, c.getDeadline(ReadTimeout), func(_ *wire.View, err error) { done(err == nil) })
}
