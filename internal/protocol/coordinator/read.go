package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxReadRestarts bounds how often a read starts again because its value was collected meanwhile.
const maxReadRestarts = 3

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
	c.readServer.SendRead(operation, lookup, c.readServer.SelectRoute(operation.Shard), func(reply *wire.ReadReply) {
		if reply == nil {
			done(api.ReadResult{}, api.ErrUnavailable)
			return
		}
		result := api.ReadResult{Version: reply.Version, Size: int(reply.Size)}
		if !readserver.NeedsValue(&lookup, reply.Version) {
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

// CheckShard reports whether shard answers a read.
func (c *Coordinator) CheckShard(shard wire.ShardID, done func(bool)) {
	operation := pstore.Operation{Shard: shard, Class: wire.ClassMaintenance, Deadline: c.getDeadline(ReadTimeout)}
	c.readServer.SendRead(operation, wire.ReadRequest{OmitValue: true}, tstore.RouteMember, func(reply *wire.ReadReply) { done(reply != nil) })
}
