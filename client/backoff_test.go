package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNewClientSendsFewAttemptsToASlowCluster(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{90 * millisecond: 1, 190 * millisecond: 2, 550 * millisecond: 3, 850 * millisecond: 4} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 20, func(receivedRequest) behaviour { return respondAfter(latency, sendValue) })
			network.runReads(1, 0)
			if count := len(network.getRequests()); count != expectedCount {
				t.Errorf("a latency of %v caused %d attempts, expected %d", latency, count, expectedCount)
			}
		})
	}
}

func TestNewClientReachesTenNodes(t *testing.T) {
	for name, test := range map[string]struct {
		blockedCount int
		retryDebt    int64
		limit        time.Duration
	}{
		"blocked nodes":                {blockedCount: 9, limit: 800 * millisecond},
		"blocked nodes without budget": {blockedCount: 9, retryDebt: 2 * maxRetryDebt, limit: 1650 * millisecond},
		"paused nodes":                 {limit: 1650 * millisecond},
		"paused nodes without budget":  {retryDebt: 2 * maxRetryDebt, limit: 1650 * millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 12, func(request receivedRequest) behaviour {
				if test.blockedCount+request.index < 9 {
					return staySilent
				}
				return sendValue
			})
			network.droppedDialCount = test.blockedCount
			network.client.reads.retryDebt.Store(test.retryDebt)
			latencies := network.runReads(1, 0)
			if count := network.client.GetCounters().Attempts; len(latencies) != 1 || latencies[0] > test.limit || count != 10 {
				t.Errorf("%s: latencies %v after %d attempts, expected at most %v after 10", name, latencies, count, test.limit)
			}
		})
	}
}

func TestSaturatedClientWithNewConnectionsRarelyHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const promptCount, readCount = 2000, 8000
		network := startSlowingNetwork(t, 40, promptCount, 10*millisecond, 200*millisecond, 200*millisecond, 550*millisecond)
		network.client.config.DisableKeepAlives = true
		answeredCount := len(network.runReads(readCount, millisecond))
		if hedgeCount := network.client.GetCounters().Hedges; answeredCount != readCount || hedgeCount > readCount/20 {
			t.Errorf("%d of %d reads were answered with %d hedges, expected all with at most 5%%", answeredCount, readCount, hedgeCount)
		}
	})
}

func TestBackoffLeavesTimeForFurtherAttempts(t *testing.T) {
	client, now := &Client{reads: newTrafficClass(&readSchedule)}, time.Now()
	client.reads.medianLatency.Store(int64(time.Second))
	for startOffset, expected := range map[time.Duration]time.Duration{0: 750 * millisecond, 600 * millisecond: time.Second} {
		attempt := &reply{startedAt: now.Add(startOffset)}
		attempt.hasHandshake.Store(true)
		read := call{client: client, class: &client.reads, timeout: 2 * time.Second, deadline: now.Add(2 * time.Second), attempts: []*reply{attempt}, pendingCount: 1}
		if end := read.getBackoffEnd().Sub(now); end != expected {
			t.Errorf("the backoff of an attempt at %v ends at %v, expected %v", startOffset, end, expected)
		}
	}
}
