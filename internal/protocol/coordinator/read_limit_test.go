package coordinator

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const distantRoundTrip = 100 * time.Millisecond

// limitFixture has the read limit of node 0, whose peers do not answer, so that only the test changes its round trips.
type limitFixture struct {
	*testCluster
	*readLimit
	t        *testing.T
	keyCount int
}

func newLimitFixture(t *testing.T, baseRoundTrip time.Duration) *limitFixture {
	c := newTestCluster(t, 3)
	c.Network.Conditions.Latency = simenv.Latency{Min: time.Hour, Max: time.Hour}
	for range 10 {
		c.endpoints[0].RoundTrip.Observe(baseRoundTrip)
	}
	return &limitFixture{testCluster: c, readLimit: newReadLimit(c.endpoints[0], 2), t: t}
}

// runOnNode runs step on the node's event loop, after delay.
func (f *limitFixture) runOnNode(delay time.Duration, step func()) {
	f.RunFor(delay)
	hasRun := false
	f.GetMachine(0).Submit(func() { step(); hasRun = true })
	for !hasRun {
		f.RunFor(10 * time.Microsecond)
	}
}

func (f *limitFixture) congestPeers() {
	for range 20 {
		f.endpoint.RoundTrip.Observe(time.Second)
	}
}

// startReads returns the slots of the admitted ones among count reads of new keys.
func (f *limitFixture) startReads(shard wire.ShardID, count int) (slots []*readSlot) {
	for range count {
		f.keyCount++
		if slot := f.tryAcquireSlot(shard, strconv.Itoa(f.keyCount)); slot != nil {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (f *limitFixture) answerReads(shard wire.ShardID, count int) {
	for range count {
		f.startReads(shard, 1)[0].releaseSlot(true)
	}
}

func (f *limitFixture) countAdmittedReads(key string, offeredCount int) (count int) {
	for range offeredCount {
		if f.tryAcquireSlot(1, key) != nil {
			count++
		}
	}
	return count
}

func (f *limitFixture) expectCount(name string, count, expected int) {
	f.t.Helper()
	if count != expected {
		f.t.Errorf("%s: %d, expected %d", name, count, expected)
	}
}

func TestSlowReadsAloneDoNotStartTheReadLimit(t *testing.T) {
	f := newLimitFixture(t, 0)
	f.runOnNode(0, func() { f.startReads(1, 100) })
	f.runOnNode(2*targetLocalLatency, func() {
		f.expectCount("free slots", f.countFreeSlots(), math.MaxInt)
		f.expectCount("admitted reads", len(f.startReads(1, 100)), 100)
	})
}

func TestReadLimitOutlastsTheCongestionAndIgnoresOldReads(t *testing.T) {
	f := newLimitFixture(t, 0)
	f.runOnNode(0, func() {
		f.congestPeers()
		slots := f.startReads(1, minNodeLimit)
		f.expectCount("free slots in the congestion", f.countFreeSlots(), 0)
		f.endpoint.RoundTrip.LimitMean(0)
		slots[0].releaseSlot(false)
		f.expectCount("free slots after it", f.countFreeSlots(), 1)
	})
	f.runOnNode(limitDuration-10*time.Millisecond, func() { f.expectCount("free slots with old reads", f.countFreeSlots(), minNodeLimit) })
	f.runOnNode(10*time.Millisecond, func() { f.expectCount("free slots after limitDuration", f.countFreeSlots(), math.MaxInt) })
}

// 100 answers at once are a rate of 500 a second.
func TestReadLimitGrowsWithTheAnswerRateTheDistanceAndAnOverloadOfTheCluster(t *testing.T) {
	for name, test := range map[string]struct {
		baseRoundTrip, clusterOverloadedUntil time.Duration
		expectedCount                         int
	}{
		"near":       {expectedCount: 100},
		"distant":    {baseRoundTrip: distantRoundTrip, expectedCount: 300},
		"overloaded": {clusterOverloadedUntil: time.Hour, expectedCount: 200},
	} {
		f := newLimitFixture(t, test.baseRoundTrip)
		f.runOnNode(0, func() {
			f.clusterOverloadedUntil = test.clusterOverloadedUntil
			f.congestPeers()
			f.answerReads(1, 100)
			f.expectCount(name+": admitted reads", len(f.startReads(1, 1000)), minShardLimit+test.expectedCount)
			f.expectCount(name+": admitted reads of a shard without answers", len(f.startReads(2, 1000)), minShardLimit)
			f.expectCount(name+": free slots", f.countFreeSlots(), minNodeLimit-2*minShardLimit)
		})
	}
}

func TestReadsThatWaitForCopiesMoveToABoundedPool(t *testing.T) {
	for cause, expectedCount := range map[wire.WaitCause]int{wire.WaitBarrier: minShardLimit, wire.WaitPage: maxPooledCount + minShardLimit, wire.WaitValue: maxPooledCount + minShardLimit} {
		f := newLimitFixture(t, 0)
		f.runOnNode(0, func() {
			f.congestPeers()
			var slots []*readSlot
			for range 100 {
				for _, slot := range f.startReads(1, 1) {
					slots = append(slots, slot)
					slot.ObserveWait(cause)
					slot.ObserveWait(cause)
				}
			}
			f.expectCount("admitted reads that wait for "+cause.String(), len(slots), expectedCount)
			for _, slot := range slots {
				slot.releaseSlot(false)
			}
			f.expectCount("remaining entries", f.runningCount+f.pooledCount+f.counted.Len()+f.shards[1].runningCount+len(f.pendingKeys), 0)
		})
	}
}

func TestReadsOfABlockedKeyTakeNoSlotButThoseOfAHotKeyDo(t *testing.T) {
	for name, test := range map[string]struct {
		cause                            wire.WaitCause
		clusterOverloadedUntil           time.Duration
		expectedCount, expectedFreeCount int
	}{
		"blocked key":        {cause: wire.WaitValue, expectedCount: maxDuplicateCount - 1, expectedFreeCount: minShardLimit},
		"hot key":            {cause: wire.WaitBarrier, expectedCount: maxDuplicateCount + minShardLimit - 1},
		"overloaded cluster": {cause: wire.WaitValue, clusterOverloadedUntil: time.Hour, expectedCount: minShardLimit - 1},
	} {
		f := newLimitFixture(t, 0)
		f.runOnNode(0, func() {
			f.clusterOverloadedUntil = test.clusterOverloadedUntil
			f.congestPeers()
			f.tryAcquireSlot(1, "key").ObserveWait(test.cause)
			f.expectCount(name+": further reads", f.countAdmittedReads("key", 100), test.expectedCount)
			f.expectCount(name+": reads of other keys", len(f.startReads(1, 100)), test.expectedFreeCount)
		})
	}
}

func TestOnlyASlowShardOfACongestedClusterRefusesReads(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip, queueDelay, latency time.Duration
		isFailure, isRefusalExpected   bool
	}{
		"congested reads":         {queueDelay: distantRoundTrip, latency: time.Second, isRefusalExpected: true},
		"distant congested reads": {roundTrip: distantRoundTrip, queueDelay: 2 * distantRoundTrip, latency: time.Second, isRefusalExpected: true},
		"distant reads":           {roundTrip: distantRoundTrip, latency: 4 * distantRoundTrip},
		"reads of blocked copies": {latency: ReadTimeout, isFailure: true},
	} {
		f := newLimitFixture(t, test.roundTrip)
		delay := (test.roundTrip + test.queueDelay) / 2
		f.Network.Conditions.Latency = simenv.Latency{Min: delay, Max: delay}
		offerReads := func(shard wire.ShardID, latency time.Duration, isAnswered bool) *outcomeCounts {
			counts := new(outcomeCounts)
			f.repeatTask(500, func() {
				slots := f.startReads(shard, 1)
				if counts.recordOutcome(len(slots) > 0); len(slots) > 0 {
					f.endpoint.Clock.RunAfter(latency, func() { slots[0].releaseSlot(isAnswered) })
				}
			})
			return counts
		}
		slow, fast := offerReads(1, test.latency, !test.isFailure), offerReads(2, 5*time.Millisecond, true)
		if f.RunFor(10 * time.Second); slow.refused > 0 != test.isRefusalExpected || fast.refused != 0 {
			t.Errorf("%s: the slow shard had %+v, and the fast one %+v", name, slow, fast)
		}
	}
}
