package publichandler

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// readCall carries the keys of one request to the event loop, and their results back. It implements
// listener.PendingResponse, and has a goroutine only while it waits for slots or for large values.
// It is reused with its callbacks, so a lookup allocates nothing.
type readCall struct {
	handler *Handler
	// lookups has at least one element for each read.
	lookups []*keyLookup
	// pendingCount counts the reads without a result, and the ranges that have not been started. The last range counts from the outset.
	pendingCount atomic.Int32
	readCallState
}

// readCallState is cleared for each request.
type readCallState struct {
	origin  listener.Origin
	summary requestSummary
	onReady func()
	// reads is single, unless batch is set.
	reads  []keyRead
	single [1]keyRead
	batch  *batchBody
	// An early hedge is declined while peers are congested, because slow answers make every client hedge at once.
	// See journal/hedge-storms.md.
	isEarlyHedge, isDeclined bool
	hasDeferredValue         bool
	// hasWaitedForSlot is no sign of a saturated processor, because reads of blocked keys hold slots too.
	hasWaitedForSlot bool
	// operations belongs to the event loop. response is set before onReady if there is a deferred value.
	operations api.Operations
	response   *listener.Response
}

// keyLookup holds a slot of shard until finish.
type keyLookup struct {
	shard  wire.ShardID
	finish func(api.ReadResult, error)
}

// lookupRange is the reads of call from startIndex to before endIndex.
type lookupRange struct {
	call                 *readCall
	startIndex, endIndex int
}

func (handler *Handler) newReadCall(request *listener.Request) *readCall {
	call, isReused := handler.readCalls.Get().(*readCall)
	if !isReused {
		call = &readCall{handler: handler}
	}
	kind, _ := request.Headers.GetHeader(publicapi.AttemptHeader)
	call.origin, call.isEarlyHedge = request.Origin, hedging.AttemptKind(kind) == hedging.EarlyHedge
	call.origin.IsRepeat = len(kind) > 0
	return call
}

// StartResponses implements listener.Config.StartResponses. All lookups share one task of the event loop.
func (handler *Handler) StartResponses(responses []listener.PendingResponse) {
	ranges := make([]lookupRange, 0, len(responses))
	for _, response := range responses {
		call := response.(*readCall)
		call.prepareLookups()
		if admittedCount := call.acquireFreeSlots(0); admittedCount == len(call.reads) {
			ranges = append(ranges, lookupRange{call, 0, admittedCount})
		} else {
			call.hasWaitedForSlot = true
			go call.waitForSlots(admittedCount)
		}
	}
	handler.submitLookups(ranges...)
}

func (handler *Handler) submitLookups(ranges ...lookupRange) {
	if len(ranges) > 0 {
		handler.node.Backend.Submit(func(operations api.Operations) {
			// The listener has one shedder. The last finishPart gives the call away.
			shedder := ranges[0].call.summary.shedder
			for _, lookups := range ranges {
				lookups.start(operations)
			}
			updateShedder(shedder, operations)
		})
	}
}

func (call *readCall) prepareLookups() {
	for index := len(call.lookups); index < len(call.reads); index++ {
		call.lookups = append(call.lookups, &keyLookup{finish: func(result api.ReadResult, err error) { call.finishLookup(index, result, err) }})
	}
	call.pendingCount.Store(int32(len(call.reads)) + 1)
}

// acquireFreeSlots admits the reads from startIndex on, and returns the index of the first one that would have to wait.
func (call *readCall) acquireFreeSlots(startIndex int) int {
	for startIndex < len(call.reads) && call.acquireSlot(startIndex, 0) {
		startIndex++
	}
	return startIndex
}

func (call *readCall) acquireSlot(index int, maxWait time.Duration) bool {
	reader, lookup := call.handler.reader, call.lookups[index]
	lookup.shard = wire.GetShard(call.reads[index].key, reader.shardCount)
	return reader.slots.Acquire(call.origin.Connection.Client, lookup.shard, 1, maxWait)
}

// waitForSlots admits or refuses the reads from index on, and submits all.
func (call *readCall) waitForSlots(index int) {
	startIndex := 0
	for maxWait := maxSlotWait; index < len(call.reads); index = call.acquireFreeSlots(index + 1) {
		// Batches that waited with idle slots could block each other.
		if index > startIndex {
			call.pendingCount.Add(1)
			call.handler.submitLookups(lookupRange{call, startIndex, index})
		}
		waitingSince := time.Now()
		if startIndex = index; !call.acquireSlot(index, maxWait) {
			call.reads[index].err = api.ErrOverloaded
			call.finishPart()
			startIndex++
		}
		maxWait -= time.Since(waitingSince)
	}
	if index > startIndex {
		call.handler.submitLookups(lookupRange{call, startIndex, index})
	} else {
		call.finishPart()
	}
}

// start runs on the event loop.
func (lookups lookupRange) start(operations api.Operations) {
	call := lookups.call
	if call.operations == nil {
		call.operations, call.isDeclined = operations, call.isEarlyHedge && operations.ShouldDeclineHedge()
	}
	origin := call.origin.GetAPIOrigin()
	if !call.hasWaitedForSlot {
		origin.ProcessorWait = origin.Age
	}
	for index := lookups.startIndex; index < lookups.endIndex; index++ {
		if origin.Age < listener.MaxReadAge && !call.isDeclined {
			operations.Read(call.reads[index].newRequest(origin), call.lookups[index].finish)
		} else {
			call.finishLookup(index, api.ReadResult{}, api.ErrOverloaded)
		}
	}
	call.finishPart()
}

// finishLookup runs on the event loop.
func (call *readCall) finishLookup(index int, result api.ReadResult, err error) {
	updateShedder(call.summary.shedder, call.operations)
	read := &call.reads[index]
	if read.result, read.err = result, err; call.batch != nil {
		call.batch.chargeAttachedValue(read)
	}
	call.hasDeferredValue = call.hasDeferredValue || read.getFetchSize() > 0
	call.handler.reader.slots.Release(call.origin.Connection.Client, call.lookups[index].shard, 1)
	call.finishPart()
}

func (call *readCall) finishPart() {
	switch {
	case call.pendingCount.Add(-1) > 0:
	case call.hasDeferredValue:
		go func() {
			call.response = new(call.encodeResponse())
			call.onReady()
		}()
	default:
		call.onReady()
	}
}

func (call *readCall) encodeResponse() listener.Response {
	switch {
	case call.isDeclined:
		call.summary.operation = "other"
		return listener.NewProblemResponse(publicapi.ErrHedgeDeclined)
	case call.batch != nil:
		return call.batch.newResponse()
	default:
		return call.handler.encodeRead(call.origin, call.reads)
	}
}

// FinishResponse implements listener.PendingResponse.
func (call *readCall) FinishResponse() (result listener.Response) {
	if call.response != nil {
		result = *call.response
	} else {
		result = call.encodeResponse()
	}
	call.handler.completeResponse(&call.summary, &result)
	call.readCallState = readCallState{}
	call.handler.readCalls.Put(call)
	return result
}

// waitForResponse runs the call for a request that has a goroutine.
func (call *readCall) waitForResponse() listener.Response {
	ready, handler, summary := make(chan struct{}), call.handler, call.summary
	call.onReady = func() { close(ready) }
	handler.StartResponses([]listener.PendingResponse{call})
	select {
	case <-ready:
		return call.FinishResponse()
	case <-handler.node.Lifetime.Done():
		result := listener.NewProblemResponse(publicapi.ErrUnavailable)
		handler.completeResponse(&summary, &result)
		return result
	}
}

// reportRefusals follows a refusal, so that a node that admits nothing still detects an overload of the cluster at once.
func (handler *Handler) reportRefusals(shedder *admission.Shedder) {
	if count := shedder.TakeRefusalBatch(); count > 0 {
		handler.node.Backend.Submit(func(operations api.Operations) { updateClusterOverload(shedder, operations, count) })
	}
}

func updateClusterOverload(shedder *admission.Shedder, operations api.Operations, refusalCount int) {
	if isOverloaded := operations.CheckClusterOverload(refusalCount); isOverloaded != shedder.IsClusterOverloaded.Load() {
		shedder.IsClusterOverloaded.Store(isOverloaded)
	}
}

// updateShedder runs on the event loop.
func updateShedder(shedder *admission.Shedder, operations api.Operations) {
	updateClusterOverload(shedder, operations, shedder.TakeNewRefusalCount())
	if freeCount := operations.CountFreeReadSlots(); freeCount == math.MaxInt {
		shedder.RemoveLimit()
	} else {
		shedder.SetFreeCount(freeCount, time.Now())
	}
}
