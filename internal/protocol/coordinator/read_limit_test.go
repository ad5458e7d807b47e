package coordinator

import (
	"math"
	"testing"
	"time"
)

type fixedCongestion struct {
	isConfirmed bool
	queueDelay  time.Duration
}

func (c *fixedCongestion) CheckCongestion() bool        { return c.isConfirmed }
func (c *fixedCongestion) GetQueueDelay() time.Duration { return c.queueDelay }

func (c *fixedCongestion) isShardCheckSlow(time.Duration) bool { return true }

func newFullReadLimit(peers *fixedCongestion) *readLimit {
	limit := newReadLimit(peers)
	fillReadLimit(limit, 0)
	return limit
}

func fillReadLimit(limit *readLimit, now time.Duration) {
	for range minReadLimit {
		limit.recordStart(now)
	}
}

func expectFreeSlots(t *testing.T, limit *readLimit, now time.Duration, expected int) {
	t.Helper()
	if count := limit.countFreeSlots(now, 0); count != expected {
		t.Errorf("%d free slots at %v, expected %d", count, now, expected)
	}
}

func TestSlowReadsAloneDoNotStartTheReadLimit(t *testing.T) {
	expectFreeSlots(t, newFullReadLimit(&fixedCongestion{}), 2*targetLocalLatency, math.MaxInt)
}

func TestReadLimitOutlastsTheCongestionAndIgnoresOldReads(t *testing.T) {
	peers := &fixedCongestion{isConfirmed: true}
	limit := newFullReadLimit(peers)
	expectFreeSlots(t, limit, 0, 0)
	peers.isConfirmed = false
	limit.recordEnd(0, time.Millisecond, false)
	expectFreeSlots(t, limit, time.Millisecond, 1)
	expectFreeSlots(t, limit, limitDuration-1, minReadLimit)
	expectFreeSlots(t, limit, limitDuration, math.MaxInt)
}

func TestReadLimitGrowsWithTheAnswerRateAndTheDistance(t *testing.T) {
	limit := newFullReadLimit(&fixedCongestion{isConfirmed: true})
	expectFreeSlots(t, limit, 0, 0)
	// These are 525 answers a second.
	for range 105 {
		limit.recordStart(0)
		limit.recordEnd(0, 0, true)
	}
	expectFreeSlots(t, limit, 0, 105)
	if count := limit.countFreeSlots(0, 100*time.Millisecond); count != 315 {
		t.Errorf("%d free slots at a round trip of 100 ms, expected 315", count)
	}
}

func TestUnconfirmedReadLimitIsBriefAndRare(t *testing.T) {
	const overdueAge = 2 * targetLocalLatency
	limit := newFullReadLimit(&fixedCongestion{queueDelay: 2 * provisionalQueueDelay})
	expectFreeSlots(t, limit, 0, math.MaxInt)
	expectFreeSlots(t, limit, overdueAge, 0)
	fillReadLimit(limit, provisionalDuration)
	expectFreeSlots(t, limit, provisionalDuration+overdueAge, math.MaxInt)
	fillReadLimit(limit, provisionalInterval)
	expectFreeSlots(t, limit, provisionalInterval+overdueAge, 0)
}
