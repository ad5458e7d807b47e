package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestNearlyExpiredReadsHarmNoEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 1000
		network := startSlowingNetwork(t, 20, 0, 0, 20*millisecond)
		network.runReads(readCount, millisecond)
		dialCount := network.dialCount
		network.readTimeout = 5 * millisecond
		network.runReads(readCount, millisecond)
		time.Sleep(time.Second)
		if hedgeCount := network.client.GetCounters().Hedges; hedgeCount > 0 || network.dialCount > 2*dialCount {
			t.Errorf("the reads caused %d hedges, and the dials rose from %d to %d", hedgeCount, dialCount, network.dialCount)
		}
		if slices.ContainsFunc(*network.client.endpoints.Load(), (*endpoint).isSuspected) {
			t.Error("an endpoint that answered every request is suspected")
		}
	})
}

func TestGoodputSurvivesAnOverloadWithShortTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime, capacity = 2 * millisecond, 2500
		network := startQueueingNetwork(t, func() time.Duration { return serviceTime })
		network.readTimeout = 300 * millisecond
		if answeredCount := len(network.runReads(3*capacity, serviceTime/3)); answeredCount < capacity*3/4 {
			t.Errorf("%d reads were answered, expected at least 75%% of %d", answeredCount, capacity)
		}
	})
}

func TestQueueDelayStopsTheSlowStartOnlyInAnOverload(t *testing.T) {
	for _, test := range []struct{ hasBacklog, hasRefusal bool }{{true, true}, {true, false}, {false, true}} {
		now := time.Now()
		window := &window{schedule: &readSchedule, limit: initialWindow, baseLatency: 20 * millisecond, adjustedAt: now}
		if test.hasBacklog {
			window.waiters.PushBack(&slotWaiter{})
		}
		if test.hasRefusal {
			window.recordReply(&reply{request: &request{}, problem: publicapi.ErrOverloaded}, now)
		}
		for range minWindowSamples {
			window.recordReply(&reply{request: &request{}, latency: 150 * millisecond}, now.Add(time.Second))
		}
		if isStopped := window.slowStartAt.After(now); isStopped != (test.hasBacklog && test.hasRefusal) {
			t.Errorf("%+v: slowStartAt is %v", test, window.slowStartAt)
		}
	}
}

func TestBacklogPostponesAHedge(t *testing.T) {
	read := call{class: new(newTrafficClass(&readSchedule)), attempts: []*reply{{}}}
	read.class.window.pendingCount = 1
	for index, expected := range []bool{false, false, true} {
		if read.class.window.waiters.PushBack(&slotWaiter{}); read.needsBackoff(true) != expected {
			t.Errorf("with %d waiting calls, needsBackoff is not %t", index+1, expected)
		}
	}
}

func TestOverloadTightensTheRateFloor(t *testing.T) {
	for refusalAge, expected := range map[time.Duration]bool{0: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			const answerRate, pendingCount = 1000, 500
			rate := decayingRate{count: answerRate, seconds: 1}
			window := &window{schedule: &readSchedule, limit: minWindow, pendingCount: pendingCount, refusedAt: time.Now().Add(-refusalAge)}
			window.floor = rateFloor{usual: rate, recent: rate, credit: answerRate}
			for range 3 * pendingCount {
				window.waiters.PushBack(&slotWaiter{})
			}
			if window.acquireSlot(true, true, &slotWaiter{}) != expected {
				t.Errorf("%v after a refusal, acquireSlot is not %t", refusalAge, expected)
			}
		})
	}
}

func TestWindowOpensForABatchAlthoughSomeNodesRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchSize = 2000
		network := startFakeNetwork(t, 40, func(request receivedRequest) behaviour {
			if request.node < 4 {
				return sendProblem(publicapi.ErrOverloaded, "")
			}
			return respondAfter(100*millisecond, sendValue)
		})
		network.runReads(400, 10*millisecond)
		if answeredCount := len(network.runReads(batchSize, 0)); answeredCount != batchSize {
			t.Errorf("%d of %d reads were answered", answeredCount, batchSize)
		}
	})
}
