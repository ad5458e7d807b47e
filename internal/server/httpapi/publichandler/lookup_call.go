package publichandler

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// lookupCall carries the keys of one request to the event loop, and their results back. It is reused, with its channel
// and its callbacks, so a lookup allocates nothing. It has its own copy of the reads, which the loop may still write
// after a shutdown.
type lookupCall struct {
	reader   *keyReader
	origin   listener.Origin
	onResult func(*keyRead)
	lookups  []*keyLookup
	// The lookups below submittedCount have been admitted or refused. The loop has handled those below startedCount.
	submittedCount atomic.Int32
	startedCount   int
	// pendingCount counts the lookups without a result, the tasks that have not ended, and run until it waits.
	pendingCount atomic.Int32
	// outcome receives nil when pendingCount reaches zero, and an error at the shutdown.
	outcome chan error
	task    func(api.Operations)
	// operations belongs to the event loop.
	operations api.Operations
}

// keyLookup holds a slot until finish, if it is admitted.
type keyLookup struct {
	keyRead
	shard      wire.ShardID
	isAdmitted bool
	finish     func(api.ReadResult, error)
}

func newLookupCall(reader *keyReader) *lookupCall {
	outcome := make(chan error, 2)
	call := &lookupCall{reader: reader, outcome: outcome}
	call.task = call.startLookups
	// A select on Lifetime would make every read lock that one channel.
	stop := context.AfterFunc(reader.node.Lifetime, func() { outcome <- api.ErrUnavailable })
	runtime.AddCleanup(call, func(stop func() bool) { stop() }, stop)
	return call
}

// run implements keyReader.lookUpKeys. After an error, the call cannot be reused.
func (call *lookupCall) run(origin listener.Origin, reads []keyRead, onResult func(*keyRead)) error {
	for len(call.lookups) < len(reads) {
		added := new(keyLookup)
		added.finish = func(result api.ReadResult, err error) { call.finishLookup(added, result, err) }
		call.lookups = append(call.lookups, added)
	}
	call.origin, call.onResult, call.startedCount = origin, onResult, 0
	call.submittedCount.Store(0)
	call.pendingCount.Store(int32(len(reads)) + 1)
	slots, client, maxWait := call.reader.slots, origin.Connection.Client, maxSlotWait
	for index, lookup := range call.lookups[:len(reads)] {
		lookup.keyRead, lookup.shard = reads[index], wire.GetShard(reads[index].key, call.reader.shardCount)
		if lookup.isAdmitted = slots.Acquire(client, lookup.shard, 1, 0); lookup.isAdmitted {
			continue
		}
		// Batches that waited with idle slots could block each other.
		call.submitLookups(index)
		waitingSince := time.Now()
		if lookup.isAdmitted = slots.Acquire(client, lookup.shard, 1, maxWait); !lookup.isAdmitted {
			lookup.err = api.ErrOverloaded
			call.finishPart()
		}
		maxWait -= time.Since(waitingSince)
	}
	call.submitLookups(len(reads))
	call.finishPart()
	if err := <-call.outcome; err != nil {
		return err
	}
	for index, lookup := range call.lookups[:len(reads)] {
		reads[index], lookup.keyRead = lookup.keyRead, keyRead{}
	}
	call.origin, call.onResult = listener.Origin{}, nil
	return nil
}

// submitLookups starts the admitted lookups below endIndex that have not been submitted.
func (call *lookupCall) submitLookups(endIndex int) {
	startIndex := call.submittedCount.Swap(int32(endIndex))
	for _, lookup := range call.lookups[startIndex:endIndex] {
		if lookup.isAdmitted {
			call.pendingCount.Add(1)
			call.reader.node.Backend.Submit(call.task)
			return
		}
	}
}

// startLookups runs on the event loop.
func (call *lookupCall) startLookups(operations api.Operations) {
	call.operations = operations
	origin := call.origin.GetAPIOrigin()
	for ; call.startedCount < int(call.submittedCount.Load()); call.startedCount++ {
		switch lookup := call.lookups[call.startedCount]; {
		case !lookup.isAdmitted:
		case origin.Age < listener.MaxReadAge:
			operations.Read(lookup.newRequest(origin), lookup.finish)
		default:
			lookup.finish(api.ReadResult{}, api.ErrOverloaded)
		}
	}
	updateShedder(call.origin.Connection.GetShedder(), operations)
	call.finishPart()
}

// finishLookup runs on the event loop.
func (call *lookupCall) finishLookup(lookup *keyLookup, result api.ReadResult, err error) {
	connection := call.origin.Connection
	updateShedder(connection.GetShedder(), call.operations)
	if lookup.result, lookup.err = result, err; call.onResult != nil {
		call.onResult(&lookup.keyRead)
	}
	call.reader.slots.Release(connection.Client, lookup.shard, 1)
	call.finishPart()
}

func (call *lookupCall) finishPart() {
	if call.pendingCount.Add(-1) == 0 {
		call.outcome <- nil
	}
}

// updateShedder runs on the event loop.
func updateShedder(shedder *admission.Shedder, operations api.Operations) {
	if isOverloaded := operations.CheckClusterOverload(shedder.TakeNewRefusalCount()); isOverloaded != shedder.IsClusterOverloaded.Load() {
		shedder.IsClusterOverloaded.Store(isOverloaded)
	}
	if freeCount := operations.CountFreeReadSlots(); freeCount == math.MaxInt {
		shedder.RemoveLimit()
	} else {
		shedder.SetFreeCount(freeCount, time.Now())
	}
}
