package coordinator

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// startRequests offers shard 500 requests a second, each of which takes latency.
func (c *testCluster) startRequests(limit *admission, shard wire.ShardID, latency time.Duration, isSuccess bool) *outcomeCounts {
	counts := new(outcomeCounts)
	c.repeatTask(500, func() {
		acquired, isAdmitted := limit.tryAcquireSlot(shard)
		if counts.recordOutcome(isAdmitted); isAdmitted {
			limit.endpoint.Clock.RunAfter(latency, func() { acquired.releaseSlot(isSuccess) })
		}
	})
	return counts
}

func TestWindowAppliesOnlyToASlowShardDuringCongestion(t *testing.T) {
	const distant = 100 * time.Millisecond
	for name, test := range map[string]struct {
		class                          requestClass
		roundTrip, queueDelay, latency time.Duration
		isFailure, isRefusalExpected   bool
	}{
		"congested reads":         {class: readClass, queueDelay: distant, latency: time.Second, isRefusalExpected: true},
		"distant congested reads": {class: readClass, roundTrip: distant, queueDelay: 2 * distant, latency: time.Second, isRefusalExpected: true},
		"distant reads":           {class: readClass, roundTrip: distant, latency: 4 * distant},
		"reads of blocked copies": {class: readClass, latency: ReadTimeout, isFailure: true},
		"writes on slow disks":    {class: smallWriteClass, latency: 3 * time.Second, isRefusalExpected: true},
		"distant writes":          {class: smallWriteClass, roundTrip: distant, latency: 8 * distant},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.Network.Conditions.Latency = simenv.Latency{Min: test.roundTrip / 2, Max: test.roundTrip / 2}
			for range 30 {
				c.GetMachine(0).Submit(func() { c.endpoints[0].CheckCongestion() })
				c.RunFor(100 * time.Millisecond)
			}
			delay := (test.roundTrip + test.queueDelay) / 2
			c.Network.Conditions.Latency = simenv.Latency{Min: delay, Max: delay}
			limit := newAdmission(c.endpoints[0], 2, getFixedEpoch, test.class)
			slow, fast := c.startRequests(limit, 1, test.latency, !test.isFailure), c.startRequests(limit, 2, 5*time.Millisecond, true)
			if c.RunFor(10 * time.Second); slow.refused > 0 != test.isRefusalExpected || fast.refused != 0 {
				t.Errorf("the slow shard had %+v, and the fast one %+v", slow, fast)
			}
		})
	}
}

func TestSlowWriteReducesOnlyItsShardsWindowInALargeCluster(t *testing.T) {
	const offeredCount = 10
	for nodeCount, expectedCount := range map[int]int{minSheddingNodeCount - 1: offeredCount, minSheddingNodeCount: 1} {
		c := newTestCluster(t, nodeCount)
		limit := newAdmission(c.endpoints[0], 2, getFixedEpoch, smallWriteClass)
		countFreeSlots := func(shard wire.ShardID) (count int) {
			for range offeredCount {
				if acquired, isAdmitted := limit.tryAcquireSlot(shard); isAdmitted {
					count++
					defer acquired.releaseSlot(false)
				}
			}
			return count
		}
		slow, _ := limit.tryAcquireSlot(1)
		c.RunFor(WriteTimeout)
		slow.releaseSlot(false)
		reducedCount, otherShardCount := countFreeSlots(1), countFreeSlots(2)
		c.RunFor(reductionDuration)
		counts, expected := [3]int{reducedCount, otherShardCount, countFreeSlots(1)}, [3]int{expectedCount, offeredCount, offeredCount}
		if counts != expected {
			t.Errorf("with %d nodes, the slow shard, another shard and the slow shard later have %v free slots, expected %v", nodeCount, counts, expected)
		}
	}
}

func getFixedEpoch(wire.ShardID) wire.Epoch { return 1 }
