package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestReadReachesTenDistinctNodesWithAndWithoutBudget(t *testing.T) {
	for retryDebt, limit := range map[int64]time.Duration{0: 800 * millisecond, 2 * maxRetryDebt: 1650 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 12, func(request receivedRequest) behaviour {
				if request.index < 9 {
					return staySilent
				}
				return sendValue
			})
			network.openConnections(t)
			network.client.reads.retryDebt.Store(retryDebt)
			latencies := network.runReads(1, 0)
			nodes := make(map[int]bool)
			for _, request := range network.getRequests() {
				nodes[request.node] = true
			}
			if len(latencies) != 1 || latencies[0] > limit || len(nodes) != 10 {
				t.Errorf("retryDebt %d: latencies %v after %d distinct nodes", retryDebt, latencies, len(nodes))
			}
			if counters := network.client.GetCounters(); counters != (Counters{Reads: 1, Attempts: 10, Hedges: 9}) {
				t.Errorf("unexpected counters %+v", counters)
			}
		})
	}
}

func TestFailuresMoveOnAtOnceAndNeverMeanNotFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := []behaviour{
			sendProblem(publicapi.ErrUnavailable, ""), sendProblem(publicapi.ErrOverloaded, ""), sendProblem(publicapi.ErrUnknownPath, ""),
			sendStatus(404), sendStatus(200), sendStatus(304), dropConnection, sendValue,
		}
		network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour { return script[request.index] })
		startedAt := time.Now()
		item, err := network.client.Get(t.Context(), "key")
		if err != nil || string(item.Value) != "value" || item.Version != 7 || time.Since(startedAt) != 0 {
			t.Errorf("got %+v and %v after %s", item, err, time.Since(startedAt))
		}
	})
}

// A tenth of the nodes are silent from 1 s to 6 s. During that time, the others need one, two or three
// hedges of 30 ms for 20%, 4% and 0.8% of the reads.
func TestAttackKeepsTheTailShortAndTheLoadEven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, silentCount, readCount = 40, 4, 12000
		startedAt := time.Now()
		network := startFakeNetwork(t, nodeCount, func(request receivedRequest) behaviour {
			latency := 2*millisecond + rand.N(10*millisecond)
			if elapsed := time.Since(startedAt); elapsed >= time.Second && elapsed < 6*time.Second {
				if request.node < silentCount {
					return staySilent
				}
				for hedgeCount := 0; hedgeCount < 3 && rand.IntN(5) == 0; hedgeCount++ {
					latency += 30 * millisecond
				}
			}
			return respondAfter(latency, sendValue)
		})
		latencies := network.runReads(readCount, millisecond)
		var duringAttack, afterRecovery [nodeCount]int
		for _, request := range network.getRequests() {
			if elapsed := request.receivedAt.Sub(startedAt); elapsed >= time.Second && elapsed < 6*time.Second {
				duringAttack[request.node]++
			} else if elapsed >= 10500*millisecond {
				afterRecovery[request.node]++
			}
		}
		worst, counters := latencies[len(latencies)-1], network.client.GetCounters()
		silentMax, healthyMin, healthyMax := slices.Max(duringAttack[:silentCount]), slices.Min(duringAttack[silentCount:]), slices.Max(duringAttack[silentCount:])
		t.Logf("p99.9 of the attack %s, worst %s, %+v, requests of a silent node %d, of healthy nodes %d to %d",
			latencies[len(latencies)-5], worst, counters, silentMax, healthyMin, healthyMax)
		if len(latencies) != readCount || latencies[len(latencies)-5] > 250*millisecond || counters.Attempts > readCount*11/10 {
			t.Error("reads failed, were slow, or were amplified")
		}
		if silentMax > 20 || healthyMax > 2*healthyMin || slices.Min(afterRecovery[:]) < 10 {
			t.Errorf("uneven load: %v during the attack, %v afterwards", duringAttack, afterRecovery)
		}
	})
}

func TestBusyClusterIsNotAmplifiedAndReadsEndByTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour { return sendProblem(publicapi.ErrOverloaded, "") })
		startedAt := time.Now()
		network.runReads(500, 4*millisecond)
		if attempts := network.client.GetCounters().Attempts; attempts > 600 || time.Since(startedAt) > 4*time.Second {
			t.Errorf("500 reads made %d attempts in %s", attempts, time.Since(startedAt))
		}
		_, err := network.client.Get(t.Context(), "key")
		if !errors.Is(err, ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, publicapi.ErrOverloaded) {
			t.Errorf("unexpected error %v", err)
		}
	})
}

func TestRetryAfterIsHonoured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := []behaviour{sendProblem(publicapi.ErrOverloaded, ""), sendValue}
		network := startFakeNetwork(t, 1, func(request receivedRequest) behaviour { return script[request.index] })
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] < time.Second || latencies[0] > 1400*millisecond {
			t.Errorf("expected one read of 1s to 1.4s, got %v", latencies)
		}
	})
}

func TestRefusalsOfMostNodesDoNotConcentrateFirstAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, busyCount, readCount = 20, 18, 2000
		network := startFakeNetwork(t, nodeCount, func(receivedRequest) behaviour { return sendValue })
		for _, endpoint := range (*network.client.endpoints.Load())[:busyCount] {
			endpoint.readsBusyUntil.Store(new(time.Now().Add(time.Minute)))
		}
		network.runReads(readCount, millisecond)
		others := slices.DeleteFunc(network.getRequests(), func(request receivedRequest) bool { return request.node < busyCount })
		if evenCount := readCount * (nodeCount - busyCount) / nodeCount; len(others) < 2*evenCount || len(others) > 4*evenCount {
			t.Errorf("the nodes without Retry-After received %d reads, expected 2 to 4 times %d", len(others), evenCount)
		}
	})
}

func TestRefusalsDoNotDirectFirstAttemptsToSuspectedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, suspectedCount, busyCount, readCount = 20, 2, 16, 2000
		network := startFakeNetwork(t, nodeCount, func(receivedRequest) behaviour { return sendValue })
		endpoints, until := *network.client.endpoints.Load(), time.Now().Add(time.Minute)
		for _, endpoint := range endpoints[:suspectedCount] {
			endpoint.avoidUntil.Store(&until)
		}
		for _, endpoint := range endpoints[suspectedCount:][:busyCount] {
			endpoint.readsBusyUntil.Store(&until)
		}
		network.runReads(readCount, millisecond)
		if slices.ContainsFunc(network.getRequests(), func(request receivedRequest) bool { return request.node < suspectedCount }) {
			t.Error("a suspected node received a read")
		}
	})
}

// A node that refuses at once has the fewest attempts in progress.
func TestBusyClientAvoidsARefusingNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 5000
		network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
			if request.node == 0 {
				return sendProblem(publicapi.ErrOverloaded, "")
			}
			return respondAfter(100*millisecond, sendValue)
		})
		answeredCount := len(network.runReads(readCount, millisecond))
		if retryCount := network.client.GetCounters().Retries; answeredCount != readCount || retryCount > readCount/100 {
			t.Errorf("%d of %d reads were answered with %d retries, expected all with at most 1%%", answeredCount, readCount, retryCount)
		}
	})
}

func TestEndpointWithAnIdleConnectionHasLessLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 1, func(receivedRequest) behaviour { return respondAfter(10*millisecond, sendValue) })
		endpoint := (*network.client.endpoints.Load())[0]
		go network.runReads(1, 0)
		synctest.Wait()
		loadBefore := endpoint.getLoad(&request{}, time.Now())
		network.openConnections(t)
		if load := endpoint.getLoad(&request{}, time.Now()); load >= loadBefore {
			t.Errorf("the load is %d with an idle connection, and %d without", load, loadBefore)
		}
	})
}

func TestHedgeDelayAdaptsToDistantNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour { return respondAfter(150*millisecond, sendValue) })
		network.runReads(50, 200*millisecond)
		warmHedges := network.client.GetCounters().Hedges
		network.runReads(50, 200*millisecond)
		if hedges := network.client.GetCounters().Hedges; warmHedges == 0 || hedges != warmHedges {
			t.Errorf("%d hedges while adapting, and %d in all", warmHedges, hedges)
		}
	})
}

func TestLosingAttemptKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 2, func(request receivedRequest) behaviour {
			if request.index == 0 {
				return respondAfter(100*millisecond, sendValue)
			}
			return sendValue
		})
		network.openConnections(t)
		network.runReads(40, 200*millisecond)
		if hedges := network.client.GetCounters().Hedges; hedges != 1 || network.dialCount != 2 {
			t.Errorf("%d hedges and %d connections", hedges, network.dialCount)
		}
	})
}

func TestCancellationAndCloseEndARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 3, func(receivedRequest) behaviour { return staySilent })
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(10*millisecond, cancel)
		startedAt := time.Now()
		if _, err := network.client.Get(ctx, "key"); !errors.Is(err, context.Canceled) || time.Since(startedAt) != 10*millisecond {
			t.Errorf("got %v after %s", err, time.Since(startedAt))
		}
		network.client.Close()
		if _, err := network.client.Get(t.Context(), "key"); !errors.Is(err, ErrClosed) {
			t.Errorf("expected ErrClosed, got %v", err)
		}
	})
}

// expectSparseAttempts checks that the requests from firstIndex on follow their predecessors by 400 to 500 ms.
func expectSparseAttempts(t *testing.T, requests []receivedRequest, firstIndex int) {
	t.Helper()
	if len(requests) < firstIndex+3 {
		t.Fatalf("got %d requests, expected at least %d", len(requests), firstIndex+3)
	}
	for index := firstIndex; index < len(requests); index++ {
		if delay := requests[index].receivedAt.Sub(requests[index-1].receivedAt); delay < 400*millisecond || delay > 500*millisecond {
			t.Errorf("request %d followed its predecessor after %s", index, delay)
		}
	}
}

func TestUnavailableShardSpacesAttemptsAndBlamesNoEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour { return sendProblem(publicapi.ErrUnavailable, "") })
		network.runReads(1, 0)
		expectSparseAttempts(t, network.getRequests(), 2)
		for _, endpoint := range *network.client.endpoints.Load() {
			if endpoint.avoidUntil.Load() != nil {
				t.Errorf("endpoint %s is avoided", endpoint.url)
			}
		}
	})
}

func TestOverloadedClusterSpacesAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour { return staySilent })
		network.client.reads.retryDebt.Store(2 * maxRetryDebt)
		network.client.reads.medianLatency.Store(int64(300 * millisecond))
		network.runReads(1, 0)
		expectSparseAttempts(t, network.getRequests(), 1)
	})
}
