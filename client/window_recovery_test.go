package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestQueuedWritesWithShortTimeoutAreSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 100
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
			return respondAfter(5*millisecond, sendOutcome(publicapi.OutcomeSaved))
		})
		var savedCount atomic.Int64
		var writers sync.WaitGroup
		for range writeCount {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 500*millisecond)
				defer cancel()
				if _, err := network.client.Put(ctx, "key", nil); err == nil {
					savedCount.Add(1)
				}
			})
		}
		if writers.Wait(); savedCount.Load() != writeCount {
			t.Errorf("%d of %d writes were saved", savedCount.Load(), writeCount)
		}
	})
}

func TestNetworkErrorsDoNotLowerBaseLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDown atomic.Bool
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour {
			if isDown.Load() {
				return dropConnection
			}
			return respondAfter(300*millisecond, sendValue)
		})
		network.runReads(1000, 5*millisecond)
		isDown.Store(true)
		network.runReads(200, 5*millisecond)
		isDown.Store(false)
		if answeredCount := len(network.runReads(4000, 5*millisecond)); answeredCount != 4000 {
			t.Errorf("%d of 4000 reads were answered in the 20 s after the outage", answeredCount)
		}
	})
}

func TestOldSamplesDoNotDelayAHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latency atomic.Int64
		var isNextSilent atomic.Bool
		network := startFakeNetwork(t, 40, func(receivedRequest) behaviour {
			if isNextSilent.Swap(false) {
				return staySilent
			}
			return respondAfter(time.Duration(latency.Load()), sendValue)
		})
		network.runReads(2*minWindowSamples, time.Second)
		latency.Store(int64(500 * millisecond))
		network.runReads(minWindowSamples, time.Second)
		latency.Store(0)
		time.Sleep(time.Hour)
		isNextSilent.Store(true)
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] > 200*millisecond {
			t.Errorf("latencies = %v, expected an early hedge", latencies)
		}
	})
}

func TestWaiterNearItsDeadlinePassesOnItsWakeUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumeAt := time.Now().Add(500 * millisecond)
		network := startFakeNetwork(t, 3, func(receivedRequest) behaviour {
			return respondAfter(max(time.Until(resumeAt), millisecond), sendOutcome(publicapi.OutcomeSaved))
		})
		ctx, cancel := context.WithTimeout(t.Context(), 900*millisecond)
		defer cancel()
		var writers sync.WaitGroup
		defer writers.Wait()
		for range 1000 {
			writers.Go(func() { _, _ = network.client.Put(ctx, "key", nil) })
		}
		time.Sleep(millisecond)
		if _, err := network.client.Put(t.Context(), "key", nil); err != nil || time.Since(resumeAt) > 100*millisecond {
			t.Errorf("the last write returned %v, %v after the nodes resumed", err, time.Since(resumeAt))
		}
	})
}

func TestRefusedConnectionsDoNotShrinkTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 40, func(receivedRequest) behaviour { return sendValue })
		network.dialError = errRefused
		network.runReads(2000, millisecond)
		if window := &network.client.reads.window; !window.decreasedAt.IsZero() {
			t.Errorf("the window decreased to %.0f", window.limit)
		}
	})
}

func TestUnsentAttemptsDoNotHideQueueDelay(t *testing.T) {
	now, class := time.Now(), newTrafficClass(&readSchedule)
	for range minWindowSamples {
		class.window.recordReply(&reply{request: &request{}, latency: 500 * millisecond}, now)
		for range 3 {
			class.window.recordReply(&reply{request: &request{}, networkError: errRefused, isUnsent: true}, now)
		}
	}
	if median := time.Duration(class.window.sampledLatency.Load()); median != 500*millisecond {
		t.Errorf("the median latency is %v, expected 500ms", median)
	}
}

// A latest time in the past would start no timer, so the call could sleep until its deadline.
func TestLatestTimeAfterALateAttemptIsInTheFuture(t *testing.T) {
	now := time.Now()
	for lateness := time.Duration(0); lateness < time.Second; lateness += millisecond {
		late := call{class: new(newTrafficClass(&readSchedule)), timeout: 2 * time.Second, attempts: make([]*reply, 1), latestAt: now.Add(-lateness)}
		if late.advanceLatestTime(now, true); !late.latestAt.After(now) {
			t.Fatalf("after an attempt that was %v late, the latest time is %v ago", lateness, now.Sub(late.latestAt))
		}
	}
}
