package coordinator

import (
	"math"
	"strconv"
	"testing"
	"time"
)

func newFullReadLimit(isCongested *bool) *readLimit {
	limit := newReadLimit(func() bool { return *isCongested })
	for index := range minReadLimit {
		limit.startRead(strconv.Itoa(index), false)
	}
	return limit
}

func expectFreeSlots(t *testing.T, limit *readLimit, now time.Duration, expected int) {
	t.Helper()
	if count := limit.countFreeSlots(now, readClass.localLatency); count != expected {
		t.Errorf("%d free slots at %v, expected %d", count, now, expected)
	}
}

func TestSlowReadsAloneDoNotStartTheReadLimit(t *testing.T) {
	expectFreeSlots(t, newFullReadLimit(new(false)), ReadTimeout, math.MaxInt)
}

func TestReadLimitOutlastsTheCongestion(t *testing.T) {
	isCongested := true
	limit := newFullReadLimit(&isCongested)
	expectFreeSlots(t, limit, 0, 0)
	isCongested = false
	limit.finishRead("0", true, false, time.Millisecond)
	expectFreeSlots(t, limit, limitDuration-1, 1)
	expectFreeSlots(t, limit, limitDuration, math.MaxInt)
}

func TestReadLimitGrowsWithTheAnswerRateAndTheDistance(t *testing.T) {
	limit := newFullReadLimit(new(true))
	expectFreeSlots(t, limit, 0, 0)
	// These are 150 answers a second.
	for range 105 {
		limit.finishRead("key", limit.startRead("key", false), true, 0)
	}
	expectFreeSlots(t, limit, 0, 105)
	if count := limit.countFreeSlots(0, readClass.getTargetLatency(105*time.Millisecond)); count != 136 {
		t.Errorf("%d free slots at a round trip of 105 ms, expected 136", count)
	}
}

// A limit below the product of the rate and the latency would refuse reads that no queue of this node delays.
func TestReadLimitRefusesNoSteadyLoadOfSlowReads(t *testing.T) {
	const interval, runningCount = 25 * time.Millisecond, 20
	limit := newReadLimit(func() bool { return true })
	for index := range 400 {
		now := time.Duration(index) * interval
		if index >= runningCount {
			limit.finishRead(strconv.Itoa(index-runningCount), true, true, now)
		}
		if count := limit.countFreeSlots(now, readClass.localLatency); count <= 0 && now > 2*time.Second {
			t.Fatalf("%d free slots after %v of reads that take %v", count, now, runningCount*interval)
		}
		limit.startRead(strconv.Itoa(index), false)
	}
}

func TestTargetLatencyFallsWithTheRefusedShare(t *testing.T) {
	const answerCount = 1000
	for refusalCount, expected := range map[int]time.Duration{0: 700 * time.Millisecond, answerCount: 400 * time.Millisecond, 9 * answerCount: 300 * time.Millisecond} {
		detector := newOverloadDetector(newTestCluster(t, 3).endpoints[0])
		for range answerCount {
			detector.recordAnswer(time.Millisecond)
		}
		detector.recordRefusals(refusalCount)
		if target := detector.getTargetLatency().Round(time.Millisecond); target != expected {
			t.Errorf("the target is %v with %d refusals for %d answers, expected %v", target, refusalCount, answerCount, expected)
		}
	}
}
