package eventloop

import (
	"container/heap"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

var _ env.Clock = (*Loop)(nil)

// Now implements env.Clock. Time stands still within one task or callback, as it does in the simulator, because a read
// asks for it dozens of times. The input of a task has arrived before that time, and its output leaves after it.
func (l *Loop) Now() time.Duration {
	if l.taskTime == 0 {
		l.taskTime = time.Since(l.origin)
	}
	return l.taskTime
}

// GetWallTime implements env.Clock. It returns the wall time at Now, so that a slow task resembles no step of the clock.
func (l *Loop) GetWallTime() time.Time {
	taskTime, wallTime := l.Now(), time.Now()
	return wallTime.Add(taskTime - wallTime.Sub(l.origin))
}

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
	now, lastSequence := time.Since(l.origin), l.timerCount
	for len(l.timers) > 0 && l.timers[0].deadline <= now && l.timers[0].sequence <= lastSequence {
		due := l.timers[0]
		callback := due.callback
		due.Stop()
		l.runTask(callback)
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
		l.alarm.arm(deadline - time.Since(l.origin))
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
