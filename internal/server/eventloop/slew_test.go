package eventloop

import (
	"testing"
	"time"
)

func TestPauseBetweenTwoClockReadingsIsNoSlew(t *testing.T) {
	const expected = time.Minute
	for pausedReading := range 3 * slewReadingCount {
		now, readingCount := time.Hour, 0
		readMonotonic := func() time.Duration {
			if readingCount++; readingCount-1 == pausedReading {
				now += time.Second
			}
			return now
		}
		if slew := measureSlew(readMonotonic, func() (time.Duration, error) { return readMonotonic() - expected, nil }); slew != expected {
			t.Errorf("with a pause before reading %d, the slew is %v, expected %v", pausedReading, slew, expected)
		}
	}
}

func TestSlewFollowsTheMonotonicClockOfTheSystem(t *testing.T) {
	loop, err := NewWithSystemTimer(Hooks{})
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	var before, after time.Duration
	loop.Run(func() { before, loop.origin = loop.GetSlew(), loop.origin.Add(-time.Hour) })
	loop.Run(func() { after = loop.GetSlew() })
	if (after - before - time.Hour).Abs() > time.Minute {
		t.Errorf("the monotonic clock has gained 1h, and the slew %v", after-before)
	}
}
