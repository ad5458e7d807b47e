package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestFailuresMoveOnAtOnceAndNeverMeanNotFound(t *testing.T) {
	for index, failure := range []behaviour{
		sendProblem(publicapi.ErrUnavailable, ""), sendProblem(publicapi.ErrOverloaded, ""), sendProblem(publicapi.ErrUnknownPath, ""),
		sendStatus(404), sendStatus(200), sendStatus(304), dropConnection,
		func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(publicapi.ClusterIDHeader, "other")
			sendProblem(publicapi.ErrKeyNotFound, "")(writer, request)
		},
		func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("ETag", `"7"`)
			writer.Header().Set(publicapi.SizeHeader, "5")
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			script := []behaviour{failure, failure, failure, sendValue}
			network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour { return script[request.index] })
			startedAt := time.Now()
			item, err := network.client.Get(t.Context(), "key")
			if err != nil || string(item.Value) != "value" || item.Version != 7 || time.Since(startedAt) != 0 {
				t.Errorf("failure %d: got %+v and %v after %s", index, item, err, time.Since(startedAt))
			}
		})
	}
}

// A tenth of the nodes are unresponsive from 1 s to 6 s. During that time, the others need one, two or three
// hedges of 30 ms for 20%, 4% and 0.8% of the reads.
func TestAttackKeepsTheTailShortAndTheLoadEven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, unresponsiveCount, readCount = 40, 4, 12000
		startedAt := time.Now()
		network := startFakeNetwork(t, nodeCount, func(request receivedRequest) behaviour {
			latency := 2*millisecond + rand.N(10*millisecond)
			if elapsed := time.Since(startedAt); elapsed >= time.Second && elapsed < 6*time.Second {
				if request.node < unresponsiveCount {
					return dropRequest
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
		unresponsiveMax, healthyMin, healthyMax := slices.Max(duringAttack[:unresponsiveCount]), slices.Min(duringAttack[unresponsiveCount:]), slices.Max(duringAttack[unresponsiveCount:])
		t.Logf("p99.9 of the attack %s, worst %s, %+v, requests of an unresponsive node %d, of healthy nodes %d to %d",
			latencies[len(latencies)-5], worst, counters, unresponsiveMax, healthyMin, healthyMax)
		if len(latencies) != readCount || latencies[len(latencies)-5] > 250*millisecond || counters.Attempts > readCount*11/10 {
			t.Error("reads failed, were slow, or were amplified")
		}
		if unresponsiveMax > 20 || healthyMax > 2*healthyMin || slices.Min(afterRecovery[:]) < 10 {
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
		network := startFakeNetwork(t, 1, func(request receivedRequest) behaviour { return script[min(request.index, 1)] })
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] < time.Second || latencies[0] > 1400*millisecond {
			t.Errorf("expected one read of 1s to 1.4s, got %v", latencies)
		}
	})
}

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

func TestCancellationAndCloseEndARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 3, func(receivedRequest) behaviour { return dropRequest })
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

func TestReadReachesSixteenNodesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 16, func(request receivedRequest) behaviour {
			if request.index < 15 {
				return dropRequest
			}
			return sendValue
		})
		latencies := network.runReads(1, 0)
		synctest.Wait()
		nodes := make(map[int]bool)
		for _, request := range network.getRequests() {
			nodes[request.node] = true
		}
		if counters := network.client.GetCounters(); len(latencies) != 1 || latencies[0] != 1600*millisecond || len(nodes) != 16 || counters != (Counters{Reads: 1, Attempts: 16, Hedges: 15}) {
			t.Fatalf("latencies %v after %d distinct nodes, with %+v", latencies, len(nodes), counters)
		}
		var violation error
		if stricterLimit := 1480 * millisecond; latencies[0] > stricterLimit {
			violation = fmt.Errorf("the latency is %v, expected at most %v", latencies[0], stricterLimit)
		}
		knownbug.ExpectFailure(t, "bug-slow-hedges-lengthen-tail", violation)
	})
}

func TestSequentialReadsReuseFewConnectionsUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 4096, func(receivedRequest) behaviour { return sendValue })
		network.runReads(50, 100*millisecond)
		dialCount := network.dialCount
		time.Sleep(idleTimeout)
		if network.runReads(1, 0); dialCount > 3 || network.dialCount != dialCount+1 {
			t.Errorf("50 reads opened %d connections, and a late one %d, expected at most 3 and 1", dialCount, network.dialCount-dialCount)
		}
	})
}

// The first byte comes after the first hedges. One download then takes 3.2 s of the shared link, and the timeout is 5 s.
func TestLargeValueIsDownloadedOnceOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := make(chan struct{}, 1)
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour {
			return respondAfter(300*millisecond, func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("ETag", `"7"`)
				writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(MaxValueSize))
				for range 64 {
					link <- struct{}{}
					time.Sleep(50 * millisecond)
					<-link
					if _, err := writer.Write(make([]byte, MaxValueSize/64)); err != nil {
						return
					}
				}
			})
		})
		if item, err := network.client.Get(t.Context(), "key"); err != nil || len(item.Value) != MaxValueSize || network.client.GetCounters().Attempts != 2 {
			t.Errorf("got %d bytes and error %v, with %+v", len(item.Value), err, network.client.GetCounters())
		}
	})
}

func TestClientWithoutRetryBudgetLeavesANodeThatHasCrashed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageReadCount = 20
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return dropConnection })
		network.runReads(outageReadCount, 10*millisecond)
		requests, isAsked := network.getRequests(), map[int]bool{}
		for _, request := range requests[len(requests)-outageReadCount/2:] {
			isAsked[request.node] = true
		}
		if len(isAsked) < outageReadCount/4 {
			t.Errorf("the last reads asked only the nodes %v", isAsked)
		}
	})
}
