package client

import (
	"sync"
	"time"
)

// minClockStep separates a step of the wall clock from the noise of reading two clocks.
const minClockStep = 50 * time.Millisecond

// suspensionClock is monotonic, and also counts the time in which the machine was suspended, which only the wall clock
// shows. A forward step of the wall clock looks the same, and only makes a proof expire early.
type suspensionClock struct {
	origin time.Time

	mutex sync.Mutex
	// wallOffset is the wall time less the monotonic time at the last step, and skippedTime the sum of the forward steps.
	wallOffset, skippedTime time.Duration
}

func (clock *suspensionClock) getTime() time.Duration {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	now := time.Now()
	return clock.combineTimes(now.Sub(clock.origin), now.Round(0).Sub(clock.origin))
}

func (clock *suspensionClock) combineTimes(monotonicTime, wallTime time.Duration) time.Duration {
	if step := wallTime - monotonicTime - clock.wallOffset; step.Abs() >= minClockStep {
		clock.wallOffset += step
		clock.skippedTime += max(step, 0)
	}
	return monotonicTime + clock.skippedTime
}
