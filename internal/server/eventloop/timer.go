package eventloop

import (
	"container/heap"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

var _ env.Clock = (*Loop)(nil)

// Now implements env.Clock.
func (l *Loop) Now() time.Duration { return time.Since(l.origin) }

// GetWallTime implements env.Clock.
func (l *Loop) GetWallTime() time.Time { return time.Now() }

// RunAfter implements env.Clock. Timers with equal deadlines run in the order of their creation.
func (l *Loop) RunAfter(delay time.Duration, callback func()) env.Timer {
	now := l.Now()
	l.timerCount++
	created := &timer{
		timers:   &l.timers,
		deadline: now + min(max(delay, 0), math.MaxInt64-now),
		sequence: l.timerCount,
		callback: callback,
	}
	heap.Push(&l.timers, created)
	return created
}

// runDueTimers runs in every batch, so a busy loop rarely needs a wake-up for a timer. It leaves the timers
// that its callbacks create to the next batch, or a timer that restarts itself could starve the tasks.
func (l *Loop) runDueTimers() {
	if len(l.timers) == 0 {
		return
	}
	now, lastSequence := l.Now(), l.timerCount
	for len(l.timers) > 0 && l.timers[0].deadline <= now && l.timers[0].sequence <= lastSequence {
		due := l.timers[0]
		callback := due.callback
		due.Stop()
		callback()
	}
}

// updateAlarm makes the alarm follow the earliest deadline, in both directions, so that a
// stopped timer starts no batch.
func (l *Loop) updateAlarm() {
	var deadline time.Duration
	if len(l.timers) > 0 {
		deadline = l.timers[0].deadline
	}
	if deadline == l.armedDeadline {
		return
	}
	l.armedDeadline = deadline
	if deadline == 0 {
		l.alarm.disarm()
	} else {
		l.alarm.arm(deadline - l.Now())
	}
}

func (l *Loop) handleAlarm() { l.Run(func() { l.armedDeadline = 0 }) }

type timer struct {
	timers   *timerHeap
	deadline time.Duration
	sequence uint64
	callback func()
	// index is the position in timers, or -1 once the timer has run or is stopped.
	index int
}

// Stop implements env.Timer.
func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.timers, t.index)
		t.callback = nil
	}
}

// timerHeap implements heap.Interface.
type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	if h[i].deadline != h[j].deadline {
		return h[i].deadline < h[j].deadline
	}
	return h[i].sequence < h[j].sequence
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(value any) {
	pushed := value.(*timer)
	pushed.index = len(*h)
	*h = append(*h, pushed)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	popped := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	popped.index = -1
	return popped
}
