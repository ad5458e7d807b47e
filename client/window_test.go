package client

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// startQueueingNetwork serves one request each getServiceTime(), over all nodes and in order of arrival. Like a
// saturated link, it also serves the requests whose clients have given up.
func startQueueingNetwork(t *testing.T, getServiceTime func() time.Duration) *fakeNetwork {
	var mutex sync.Mutex
	var idleAt time.Time
	return startFakeNetwork(t, 40, func(request receivedRequest) behaviour {
		mutex.Lock()
		defer mutex.Unlock()
		idleAt = request.receivedAt.Add(max(idleAt.Sub(request.receivedAt), 0) + getServiceTime())
		return respondAfter(time.Until(idleAt)+10*millisecond, sendValue)
	})
}

func TestGoodputSurvivesFourTimesTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, duration = 2 * millisecond, 10 * time.Second
		network := startQueueingNetwork(t, func() time.Duration { return serviceTime })
		if answered, capacity := len(network.runReads(int(4*duration/serviceTime), serviceTime/4)), int(duration/serviceTime); answered < capacity*9/10 {
			t.Errorf("%d reads were answered, expected at least 90%% of %d", answered, capacity)
		}
		if latencies := network.runReads(500, 2*serviceTime); len(latencies) != 500 || latencies[499] > 250*millisecond {
			t.Errorf("after the overload, %d of 500 reads were answered, the slowest in %s", len(latencies), latencies[len(latencies)-1])
		}
		if window := &network.client.reads.window; window.pendingCount != 0 || window.waiters.Len() != 0 {
			t.Errorf("an idle client holds %d slots and %d waiters", window.pendingCount, window.waiters.Len())
		}
	})
}

func TestRiseOfLatencyAndDemandCausesNoMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const promptCount, batchSize = 800, 5000
		network := startSlowingNetwork(t, 40, promptCount, 5*millisecond, 100*millisecond)
		network.runReads(promptCount, 5*millisecond)
		var missCount atomic.Int64
		var readers sync.WaitGroup
		for range batchSize {
			readers.Go(func() {
				if _, err := network.client.Get(t.Context(), "key"); err != nil {
					missCount.Add(1)
				}
			})
		}
		if readers.Wait(); missCount.Load() != 0 {
			t.Errorf("%d of %d reads missed the default timeout", missCount.Load(), batchSize)
		}
	})
}

func TestFreeSlotGoesToAWaiterAndReturnsIfUnused(t *testing.T) {
	window := &window{schedule: &readSchedule, limit: 1}
	var first, second, third slotWaiter
	window.acquireSlot(true, false, &first)
	window.acquireSlot(true, false, &second)
	window.releaseSlots(1, &first)
	if window.acquireSlot(true, false, &third) {
		t.Fatal("a new call took the slot of a waiter")
	}
	window.releaseSlots(0, &second)
	if len(third.wakeUps) != 1 || !window.acquireSlot(true, false, &third) || window.pendingCount != 1 {
		t.Errorf("the slot of a cancelled waiter did not pass to the next; %d slots are in use", window.pendingCount)
	}
}

func TestRetryGetsASlotBeforeFirstAttempts(t *testing.T) {
	window := &window{schedule: &readSchedule, limit: 1, pendingCount: 1}
	first, retry := slotWaiter{timeout: time.Hour}, slotWaiter{timeout: time.Hour}
	window.acquireSlot(true, false, &first)
	window.acquireSlot(false, false, &retry)
	if window.releaseSlots(1, nil); first.hasSlot || !retry.hasSlot {
		t.Errorf("hasSlot is %t for the first attempt and %t for the retry", first.hasSlot, retry.hasSlot)
	}
}

// The client's rate never changes, so all of its calls are within the rate floor.
func TestGoodputSurvivesACapacityBelowTheUsualRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readRate, normalCapacity, reducedCapacity, seconds = 2000, 2500, 1500, 6
		var capacity atomic.Int64
		capacity.Store(normalCapacity)
		time.AfterFunc(seconds*time.Second, func() { capacity.Store(reducedCapacity) })
		time.AfterFunc(2*seconds*time.Second, func() { capacity.Store(normalCapacity) })
		network := startQueueingNetwork(t, func() time.Duration { return time.Second / time.Duration(capacity.Load()) })
		missCount := 3*seconds*readRate - len(network.runReads(3*seconds*readRate, time.Second/readRate))
		if excessCount := (readRate - reducedCapacity) * seconds; missCount > excessCount {
			t.Errorf("%d reads missed, expected at most the %d beyond the capacity", missCount, excessCount)
		}
	})
}

func TestLackOfFileDescriptorsShrinksTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 40, func(receivedRequest) behaviour { return sendValue })
		network.dialError = syscall.EMFILE
		network.runReads(2000, millisecond)
		if limit := network.client.reads.window.limit; limit != minWindow {
			t.Errorf("the window is %.0f, expected %d", limit, minWindow)
		}
	})
}

func TestBusyClientOpensFewMoreConnectionsThanItUses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, latency = 100, 100 * millisecond
		network := startFakeNetwork(t, nodeCount, func(receivedRequest) behaviour { return respondAfter(latency, sendValue) })
		network.runReads(10_000, latency/nodeCount)
		if network.dialCount > 4*nodeCount {
			t.Errorf("%d reads in progress opened %d connections, expected at most %d", nodeCount, network.dialCount, 4*nodeCount)
		}
	})
}

func TestConnectionsStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 64, func(receivedRequest) behaviour { return staySilent })
		network.client.config.DisableCongestionControl = true
		network.runReads(3000, 0)
		if network.dialCount > connectionBudget {
			t.Errorf("the client opened %d connections, expected at most %d", network.dialCount, connectionBudget)
		}
	})
}

func TestWindowOpensForABurstToAPromptCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour { return respondAfter(10*millisecond, sendValue) })
		if latencies := network.runReads(2000, 0); len(latencies) != 2000 || latencies[1999] > 100*millisecond {
			t.Errorf("%d of 2000 reads were answered, the slowest in %s", len(latencies), latencies[len(latencies)-1])
		}
	})
}

func TestWindowDoesNotMistakeDistanceForCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour { return respondAfter(300*millisecond, sendValue) })
		network.runReads(2000, 2*millisecond)
		if latencies := network.runReads(2000, 2*millisecond); len(latencies) != 2000 || latencies[1800] > 300*millisecond {
			t.Errorf("%d of 2000 reads were answered, with a p90 of %s", len(latencies), latencies[len(latencies)*9/10])
		}
	})
}

func TestClientKeepsItsUsualRateWhileTheClusterIsSlowForOtherReasons(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, promptCount, readCount    int
		interval, promptLatency, slowLatency time.Duration
	}{
		"light client": {
			nodeCount: 20, promptCount: 500, readCount: 2500,
			interval: 10 * millisecond, promptLatency: 10 * millisecond, slowLatency: 800 * millisecond,
		},
		"busy client": {
			nodeCount: 40, promptCount: 3000, readCount: 9000,
			interval: millisecond, promptLatency: 5 * millisecond, slowLatency: 500 * millisecond,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startSlowingNetwork(t, test.nodeCount, test.promptCount, test.promptLatency, test.slowLatency)
			if answeredCount := len(network.runReads(test.readCount, test.interval)); answeredCount != test.readCount {
				t.Errorf("%s: %d of %d reads were answered", name, answeredCount, test.readCount)
			}
		})
	}
}
