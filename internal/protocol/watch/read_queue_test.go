package watch

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// stepClock has the one callback that a readQueue schedules at a time.
type stepClock struct {
	env.Clock
	now, dueAt time.Duration
	callback   func()
}

func (c *stepClock) Now() time.Duration { return c.now }

func (c *stepClock) RunAfter(delay time.Duration, callback func()) env.Timer {
	c.dueAt, c.callback = c.now+delay, callback
	return nil
}

func (c *stepClock) RunAfterBatch(callback func()) { c.RunAfter(0, callback) }

func (c *stepClock) runFor(duration time.Duration) {
	end := c.now + duration
	for c.callback != nil && c.dueAt <= end {
		callback := c.callback
		c.now, c.callback = c.dueAt, nil
		callback()
	}
	c.now = end
}

func TestReducedRateDoesNotStopReads(t *testing.T) {
	clock, rate, startedCount := &stepClock{now: time.Minute}, 400.0, 0
	queue := readQueue{
		need: needsColdRead, clock: clock, getRate: func() float64 { return rate },
		startRead: func(*followedKey) { startedCount++ }, isSaturated: func() bool { return false },
	}
	flood := &client{followerCount: 1}
	for range 1000 {
		queue.addKey(&followedKey{need: needsColdRead}, flood)
	}
	if clock.runFor(0); startedCount != 400 {
		t.Fatalf("%d reads have started at once, expected 400", startedCount)
	}
	rate /= congestionDivisor
	if !queue.canAdmit(nil, 5, maxColdReadWait) {
		t.Error("another client is refused")
	}
	if clock.runFor(time.Second); startedCount < 498 || startedCount > 500 {
		t.Errorf("%d reads have started in 1 s at the rate %v", startedCount-400, rate)
	}
}
