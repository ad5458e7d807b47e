package listener

import (
	"runtime"
	"slices"
	"sync"
)

// streamBatchSize is the number of streams that a worker takes at once. Their reads share one task of the event loop.
const streamBatchSize = 32

// streamQueue runs the steps of polled streams. It adds a worker only for each further batch that waits, so a light load
// stays on one processor, and a heavy one uses all.
type streamQueue struct {
	startResponses func([]PendingResponse)
	// yield runs after each full batch.
	yield func()

	mutex sync.Mutex
	// streams waits from headIndex on.
	streams     []*polledStream
	headIndex   int
	workerCount int
	// One worker outlasts its work, so that a single read need not grow a new stack. It waits for wakeUps while isResidentIdle.
	wakeUps                   chan struct{}
	isResidentIdle, isStopped bool
}

func startStreamQueue(startResponses func([]PendingResponse), yield func()) *streamQueue {
	queue := &streamQueue{startResponses: startResponses, yield: yield, wakeUps: make(chan struct{}, 1), isResidentIdle: true}
	go func() {
		worker := queue.newWorker()
		for range queue.wakeUps {
			worker.emptyQueue(true)
		}
	}()
	return queue
}

// stop ends the resident worker. The queue still runs the streams that are added.
func (queue *streamQueue) stop() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if !queue.isStopped {
		queue.isStopped = true
		close(queue.wakeUps)
	}
}

// addStreams takes the ownership of streams. It never blocks.
func (queue *streamQueue) addStreams(streams ...*polledStream) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.streams = append(queue.streams, streams...)
	for len(queue.streams)-queue.headIndex > queue.workerCount*streamBatchSize && queue.workerCount < queue.getMaxWorkerCount() {
		if queue.workerCount++; queue.isResidentIdle && !queue.isStopped {
			queue.isResidentIdle = false
			queue.wakeUps <- struct{}{}
		} else {
			go queue.newWorker().emptyQueue(false)
		}
	}
}

func (queue *streamQueue) getMaxWorkerCount() int {
	if queue.workerCount == 0 {
		// This avoids the runtime's lock.
		return 1
	}
	return runtime.GOMAXPROCS(0)
}

// takeStreams fills batch, and returns its length. At zero, the caller no longer counts as a worker.
func (queue *streamQueue) takeStreams(batch []*polledStream, isResident bool) int {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	count := copy(batch, queue.streams[queue.headIndex:])
	if queue.headIndex += count; queue.headIndex >= len(queue.streams)/2 {
		queue.streams, queue.headIndex = slices.Delete(queue.streams, 0, queue.headIndex), 0
	}
	if count == 0 {
		queue.workerCount--
		queue.isResidentIdle = queue.isResidentIdle || isResident
	}
	return count
}

// streamWorker is the buffers of one goroutine that runs streams.
type streamWorker struct {
	queue   *streamQueue
	batch   [streamBatchSize]*polledStream
	pending [streamBatchSize]PendingResponse
}

func (queue *streamQueue) newWorker() *streamWorker { return &streamWorker{queue: queue} }

func (worker *streamWorker) emptyQueue(isResident bool) {
	for {
		count := worker.queue.takeStreams(worker.batch[:], isResident)
		if count == 0 {
			return
		}
		if worker.runStreams(worker.batch[:count]); count == streamBatchSize {
			worker.queue.yield()
		}
	}
}

// runStreams runs one step of up to streamBatchSize streams, and clears the slice.
func (worker *streamWorker) runStreams(streams []*polledStream) {
	pending := worker.pending[:0]
	for _, stream := range streams {
		if response := stream.runStep(); response != nil {
			pending = append(pending, response)
		}
	}
	if clear(streams); len(pending) > 0 {
		worker.queue.startResponses(pending)
		clear(pending)
	}
}
