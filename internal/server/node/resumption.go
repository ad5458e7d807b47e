package node

import (
	"errors"
	"fmt"
	"time"
)

// maxWallClockJump exceeds the corrections of a working clock. A snapshot is older than this when someone returns to it.
const maxWallClockJump = 30 * time.Second

// ErrResumed means that the process may continue from a snapshot of its memory, so that it has forgotten votes and
// holds an expired lease. A new Start is safe, because it recovers as after any restart.
var ErrResumed = errors.New("the machine may have resumed from a snapshot of its memory")

// machineState is what shows a process that its machine has been restored.
type machineState struct {
	// generation is the hypervisor's count of restores, or zero.
	generation uint64
	// wallClockOffset is the lead of the wall clock over the monotonic one.
	wallClockOffset time.Duration
}

// resumptionDetector compares the machine's state with that at its previous check. See journal/bug-memory-snapshot-repeats-state.md.
type resumptionDetector struct {
	getState func() machineState
	// getSuspendedTime returns the total time for which the machine has slept, in which the monotonic clock stops too.
	getSuspendedTime func() time.Duration

	state         machineState
	suspendedTime time.Duration
	failure       error
	// failures receives failure.
	failures chan error
}

func newResumptionDetector(getState func() machineState, getSuspendedTime func() time.Duration) *resumptionDetector {
	return &resumptionDetector{getState: getState, getSuspendedTime: getSuspendedTime, state: getState(), suspendedTime: getSuspendedTime(), failures: make(chan error, 1)}
}

// hasResumed stays true once it is.
func (d *resumptionDetector) hasResumed() bool {
	if d.failure != nil {
		return true
	}
	previous := d.state
	d.state = d.getState()
	jump := d.state.wallClockOffset - previous.wallClockOffset
	if jump > maxWallClockJump {
		suspendedTime := d.getSuspendedTime()
		jump, d.suspendedTime = jump-(suspendedTime-d.suspendedTime), suspendedTime
	}
	switch {
	case d.state.generation != previous.generation:
		d.failure = fmt.Errorf("%w: its generation counter has changed", ErrResumed)
	case jump > maxWallClockJump:
		d.failure = fmt.Errorf("%w: its wall clock has jumped ahead by %v", ErrResumed, jump.Round(time.Second))
	default:
		return false
	}
	d.failures <- d.failure
	return true
}
