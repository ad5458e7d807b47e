package simenv

import "time"

// maxDelay keeps the time of an event from overflowing.
const maxDelay = 100 * 365 * 24 * time.Hour

// event is a scheduled callback. It implements env.Timer.
type event struct {
	// process is nil for an event of the world itself.
	process *Process
	// callback is nil once the event is stopped.
	callback func()
}

// Stop implements env.Timer.
func (e *event) Stop() { e.callback = nil }

// queuedEvent has the sort key of an event, so that a comparison follows no pointer.
type queuedEvent struct {
	time     time.Duration
	sequence uint64
	*event
}

func (e *queuedEvent) isBefore(other *queuedEvent) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// heapArity is the number of children of an event in the queue.
const heapArity = 4

// eventQueue is a min-heap. container/heap would allocate for each element, or cost a cache miss for each comparison.
type eventQueue []queuedEvent

func (q *eventQueue) pushEvent(pushed queuedEvent) {
	*q = append(*q, pushed)
	events, index := *q, len(*q)-1
	for ; index > 0 && pushed.isBefore(&events[(index-1)/heapArity]); index = (index - 1) / heapArity {
		events[index] = events[(index-1)/heapArity]
	}
	events[index] = pushed
}

func (q *eventQueue) popEvent() queuedEvent {
	events, lastIndex := *q, len(*q)-1
	first, index := events[0], 0
	for {
		least := lastIndex
		for child := heapArity*index + 1; child <= heapArity*(index+1) && child < lastIndex; child++ {
			if events[child].isBefore(&events[least]) {
				least = child
			}
		}
		if events[index], index = events[least], least; least == lastIndex {
			events[lastIndex], *q = queuedEvent{}, events[:lastIndex]
			return first
		}
	}
}
