package hedging

import "container/list"

// waitQueue has the calls that the stall detector or the throttle withholds. If they only polled, most of the permits that
// answers earn would exceed the throttle's capacity.
type waitQueue struct {
	// calls has each *waiter, the newest last.
	calls list.List
}

type waiter struct {
	wake    func()
	element *list.Element
}

func (q *waitQueue) addWaiter(entry *waiter) {
	if entry.element == nil && entry.wake != nil {
		entry.element = q.calls.PushBack(entry)
	}
}

func (q *waitQueue) removeWaiter(entry *waiter) {
	if entry.element != nil {
		q.calls.Remove(entry.element)
		entry.element = nil
	}
}

// wakeNewest prefers the calls that have the most time left for an answer.
func (q *waitQueue) wakeNewest(count int) {
	for range min(count, q.calls.Len()) {
		entry := q.calls.Back().Value.(*waiter)
		q.removeWaiter(entry)
		entry.wake()
	}
}
