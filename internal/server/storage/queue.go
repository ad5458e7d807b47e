package storage

import "sync"

// workQueue passes requests from the event loop to worker goroutines. Adding a request wakes nobody.
type workQueue[Request any] struct {
	mutex    sync.Mutex
	hasWork  sync.Cond
	requests []Request
	isClosed bool
}

func newWorkQueue[Request any]() *workQueue[Request] {
	queue := &workQueue[Request]{}
	queue.hasWork.L = &queue.mutex
	return queue
}

func (q *workQueue[Request]) add(request Request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requests = append(q.requests, request)
}

func (q *workQueue[Request]) wakeWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.requests) > 0 {
		q.hasWork.Signal()
	}
}

// take waits for the oldest requests, at most limit of them. It returns nil when the queue is closed and empty.
func (q *workQueue[Request]) take(limit int) []Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.requests) == 0 && !q.isClosed {
		q.hasWork.Wait()
	}
	taken := q.requests
	if len(taken) <= limit {
		q.requests = nil
		return taken
	}
	q.requests = taken[limit:]
	q.hasWork.Signal()
	return taken[:limit:limit]
}

func (q *workQueue[Request]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.hasWork.Broadcast()
}
