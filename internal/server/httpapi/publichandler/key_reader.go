package publichandler

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// keyReader runs reads within the node's limits, in two steps. A lookup takes a slot, and returns the version and a
// value of up to api.MaxAttachedValueSize. A larger value is fetched only once its memory and bandwidth are reserved.
// Neither step starts a timer, because each operation has its own timeout.
type keyReader struct {
	node                      *nodeaccess.Node
	shardCount                int
	slots                     *admission.Pool[listener.ClientAddress, wire.ShardID]
	mediumValues, largeValues valueBudget
}

// valueBudget counts the bytes of one class of values: in memory until they are sent, and in bandwidth until they
// have arrived from their holders.
type valueBudget struct {
	memory, bandwidth *admission.Limiter[listener.ClientAddress]
}

func newKeyReader(node *nodeaccess.Node, shardCount int, limits memoryLimits) *keyReader {
	return &keyReader{
		node: node, shardCount: shardCount,
		slots:        admission.NewPool[listener.ClientAddress, wire.ShardID](limits.readCount),
		mediumValues: valueBudget{newByteLimiter(limits.mediumValueBytes), newByteLimiter(maxFetchBytes)},
		largeValues:  valueBudget{newByteLimiter(limits.largeValueBytes), newByteLimiter(maxFetchBytes)},
	}
}

// fetchValues completes the reads that need a deferred value, whose sizes must add up to at most wire.MaxValueSize.
// It reserves memory for copyCount copies until release is called, which is nil if there was nothing to fetch.
// After an error, the caller must not use the reads that needed a value.
func (reader *keyReader) fetchValues(origin listener.Origin, reads []keyRead, copyCount int) (release func(), err error) {
	var deferred []*keyRead
	size := 0
	for index := range reads {
		if fetchSize := reads[index].getFetchSize(); fetchSize > 0 {
			deferred, size = append(deferred, &reads[index]), size+fetchSize
		}
	}
	if size == 0 {
		return nil, nil
	}
	return reader.fetchDeferredValues(origin, deferred, size, copyCount*size)
}

func (reader *keyReader) fetchDeferredValues(origin listener.Origin, reads []*keyRead, fetchSize, memorySize int) (release func(), err error) {
	budget, client := reader.mediumValues, origin.Connection.Client
	if fetchSize > maxMediumValueSize {
		budget = reader.largeValues
	}
	if !budget.memory.TryAcquire(client, memorySize) {
		origin.Connection.EvictStalledConnections(time.Now())
		if !budget.memory.AcquireWithin(client, memorySize, listener.MaxReadAge-origin.GetAge()) {
			return nil, api.ErrOverloaded
		}
	}
	release = func() { budget.memory.Release(client, memorySize) }
	if !budget.bandwidth.AcquireWithin(client, fetchSize, listener.MaxReadAge-origin.GetAge()) {
		release()
		return nil, api.ErrOverloaded
	}
	defer budget.bandwidth.Release(client, fetchSize)
	_, err = api.Call(reader.node.Lifetime, reader.node.Backend, func(_ api.Operations, done func(struct{}, error)) {
		remainingCount := len(reads)
		for _, read := range reads {
			read.startFetch(origin, func() {
				if remainingCount--; remainingCount == 0 {
					done(struct{}{}, nil)
				}
			})
		}
	})
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// startFetch runs on the event loop.
func (read *keyRead) startFetch(origin listener.Origin, done func()) {
	reservedSize := read.result.Size
	read.result.FetchValue(origin.GetAge(), func(result api.ReadResult, err error) {
		read.result, read.err = result, err
		switch size := read.getFetchSize(); {
		case size == 0:
			done()
		case size <= reservedSize:
			read.startFetch(origin, done)
		default:
			read.err = api.ErrOverloaded
			done()
		}
	})
}
