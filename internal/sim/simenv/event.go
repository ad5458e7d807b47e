package simenv

import "time"

// maxDelay keeps the time of an event from overflowing.
const maxDelay = 100 * 365 * 24 * time.Hour

// event is a scheduled callback. It implements env.Timer.
type event struct {
	time     time.Duration
	sequence uint64
	// process is nil for an event of the world itself.
	process *Process
	// callback is nil once the event is stopped.
	callback func()
}

// Stop implements env.Timer.
func (e *event) Stop() { e.callback = nil }

// eventQueue implements heap.Interface, ordered by time and then by sequence.
type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	if q[i].time != q[j].time {
		return q[i].time < q[j].time
	}
	return q[i].sequence < q[j].sequence
}

func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *eventQueue) Push(value any) {
	pushed, _ := value.(*event)
	*q = append(*q, pushed)
}

func (q *eventQueue) Pop() any {
	lastIndex := len(*q) - 1
	last := (*q)[lastIndex]
	(*q)[lastIndex] = nil
	*q = (*q)[:lastIndex]
	return last
}
