package eventloop

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// slewLifetime separates the system calls of GetSlew. The slew changes by at most a tenth of it meanwhile.
	slewLifetime = time.Millisecond
	// slewReadingCount readings give one that no preemption or pause has interrupted.
	slewReadingCount = 3
	// A reading within exactReadingDuration needs no repetition, because timestamps have milliseconds.
	exactReadingDuration = 50 * time.Microsecond
)

// GetSlew implements env.Clock. It is constant for a loop from New, and on a system without CLOCK_MONOTONIC_RAW.
func (l *Loop) GetSlew() time.Duration {
	if l.hasSystemClock && l.Now() >= l.slewExpiresAt {
		l.slew, l.slewExpiresAt = measureSlew(func() time.Duration { return time.Since(l.origin) }, readHardwareClock), l.Now()+slewLifetime
	}
	return l.slew
}

// measureSlew returns the difference of two clocks in the shortest of its readings, or zero if readHardware fails.
func measureSlew(readMonotonic func() time.Duration, readHardware func() (time.Duration, error)) (slew time.Duration) {
	shortestDuration := time.Duration(math.MaxInt64)
	for range slewReadingCount {
		startedAt := readMonotonic()
		hardwareTime, err := readHardware()
		if duration := readMonotonic() - startedAt; err == nil && duration < shortestDuration {
			slew, shortestDuration = startedAt-hardwareTime, duration
		}
		if shortestDuration <= exactReadingDuration {
			break
		}
	}
	return slew
}

func readHardwareClock() (time.Duration, error) {
	var reading unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading)
	return time.Duration(reading.Nano()), err
}
