package client

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func reportClusterOverload(retryAfter string) behaviour {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Del(publicapi.RequestIDHeader)
		writer.Header().Set(publicapi.OverloadHeader, publicapi.ClusterOverload)
		writer.Header().Set("Retry-After", retryAfter)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func TestReadWaitsForTheRetryAfterOnceTwoNodesReportAnOverloadedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := []behaviour{reportClusterOverload("2"), reportClusterOverload("2"), sendValue}
		network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour { return script[request.index] })
		startedAt := time.Now()
		if _, err := network.client.Get(t.Context(), "key"); err != nil || time.Since(startedAt) != 2400*millisecond {
			t.Errorf("got %v after %v, expected a value after 2.4s", err, time.Since(startedAt))
		}
	})
}

func TestOneReportOfAnOverloadedClusterHalvesTheRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour {
			if request.index == 0 {
				return reportClusterOverload("1")
			}
			return sendProblem(publicapi.ErrOverloaded, "")
		})
		network.readTimeout = 3 * time.Second
		if network.runReads(1, 0); len(network.getRequests()) > 9 {
			t.Errorf("the read made %d attempts, expected at most 9", len(network.getRequests()))
		}
	})
}

func TestOneNodeThatReportsAnOverloadedClusterThrottlesNoRead(t *testing.T) {
	for _, interval := range []time.Duration{millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const readCount = 1000
			var faultyNode atomic.Int64
			network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour {
				if request.index == 0 {
					faultyNode.Store(int64(request.node))
				}
				if int64(request.node) == faultyNode.Load() {
					return reportClusterOverload("10")
				}
				return respondAfter(10*millisecond, sendValue)
			})
			latencies := network.runReads(readCount, interval)
			if len(latencies) != readCount || latencies[readCount-1] != 410*millisecond || latencies[readCount*90/100] != 10*millisecond {
				t.Errorf("with a read every %v, %d of %d were answered, and the slowest took %v", interval, len(latencies), readCount, latencies[len(latencies)-25:])
			}
		})
	}
}

func TestOverloadedClusterThrottlesFirstAttemptsUntilItAnswersAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, interval = 2000, 10 * millisecond
		var hasRecovered atomic.Bool
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour {
			if hasRecovered.Load() {
				return respondAfter(10*millisecond, sendValue)
			}
			return reportClusterOverload("1")
		})
		network.runReads(readCount, interval)
		if attemptCount := network.client.GetCounters().Attempts; attemptCount > readCount/20 {
			t.Errorf("%d reads made %d attempts, expected at most 5%%", readCount, attemptCount)
		}
		hasRecovered.Store(true)
		network.runReads(600, interval)
		if latencies := network.runReads(100, 0); len(latencies) != 100 || latencies[99] != 10*millisecond {
			t.Errorf("100 concurrent reads after the recovery took %v, expected 10ms each", latencies)
		}
	})
}

func TestAlertsOfFourNodesThrottleTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{ClusterID: testClusterID, DialContext: func(context.Context, string, string) (net.Conn, error) {
			clientSide, serverSide := net.Pipe()
			go func() {
				_, _ = serverSide.Read(make([]byte, 1<<16))
				_, _ = serverSide.Write([]byte{21, 3, 3, 0, 2, 2, publicapi.OverloadAlert})
			}()
			return clientSide, nil
		}}
		for node := range 20 {
			config.Endpoints = append(config.Endpoints, fmt.Sprintf("https://node%d", node))
		}
		client, err := New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for _, expectedText := range []string{"in 4 attempts", "withholds reads"} {
			ctx, cancel := context.WithTimeout(t.Context(), 200*millisecond)
			_, err := client.Get(ctx, "key")
			if cancel(); err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("got %v, expected an error with %q", err, expectedText)
			}
		}
	})
}

func TestThrottlingAfterAnOutageEndsAlthoughNodesStayBlocked(t *testing.T) {
	for _, interval := range []time.Duration{2 * millisecond, 200 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var hasRecovered atomic.Bool
			network := startFakeNetwork(t, 100, func(request receivedRequest) behaviour {
				if !hasRecovered.Load() || request.node < 12 {
					return dropRequest
				}
				return respondAfter(2*millisecond+rand.N(10*millisecond), sendValue)
			})
			readCount := int(10 * time.Second / interval)
			network.runReads(readCount, interval)
			earlierCount := network.client.GetCounters().Attempts
			network.runReads(readCount, interval)
			if attemptCount := network.client.GetCounters().Attempts - earlierCount; attemptCount > 10 {
				t.Errorf("%d reads in a lasting outage made %d attempts, expected at most 10", readCount, attemptCount)
			}
			hasRecovered.Store(true)
			network.runReads(readCount, interval)
			if answeredCount := len(network.runReads(readCount, interval)); answeredCount != readCount {
				t.Errorf("%d of %d reads were answered after the recovery", answeredCount, readCount)
			}
		})
	}
}

// startOutage returns a network that drops every request until endOutage, and then those to blockedCount of its 100 nodes.
func startOutage(t *testing.T, blockedCount int, latency time.Duration) (network *fakeNetwork, endOutage func()) {
	var hasRecovered atomic.Bool
	return startFakeNetwork(t, 100, func(request receivedRequest) behaviour {
		if !hasRecovered.Load() || request.node < blockedCount {
			return dropRequest
		}
		return respondAfter(latency, sendValue)
	}), func() { hasRecovered.Store(true) }
}

func TestPauseOrShortOutageWithholdsNoLaterRead(t *testing.T) {
	for _, outage := range []struct {
		readCount int
		interval  time.Duration
	}{{3, 0}, {75, 20 * millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			const latency = 150 * millisecond
			network, endOutage := startOutage(t, 10, latency)
			network.runReads(outage.readCount, outage.interval)
			endOutage()
			if latencies := network.runReads(50, 0); len(latencies) != 50 || latencies[10] != latency {
				t.Errorf("after the timeouts of %+v, 50 concurrent reads took %v, expected an answer to each and no delay of first attempts", outage, latencies)
			}
		})
	}
}

func TestConcurrentReadsAfterALastingOutageAreAnsweredInTime(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			const readCount = 200
			network, endOutage := startOutage(t, 0, 10*millisecond)
			network.runReads(24, 500*millisecond)
			endOutage()
			if answeredCount := len(network.runReads(readCount, 0)); answeredCount != readCount {
				t.Errorf("%d of %d reads were answered", answeredCount, readCount)
			}
		})
	}
}

// No connection opens during the outage. Afterwards the first two nodes that the client asks do not respond.
func TestFirstReadAfterALastingOutageHedgesAroundBlockedNodes(t *testing.T) {
	for _, interval := range []time.Duration{20 * millisecond, 500 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 100, func(request receivedRequest) behaviour {
				if request.index < 2 {
					return dropRequest
				}
				return sendValue
			})
			endsAt := time.Now().Add(12 * time.Second)
			network.getDialDelay = func(int) time.Duration {
				if time.Now().Before(endsAt) {
					return blockedDialDelay
				}
				return 0
			}
			go network.runReads(int(12*time.Second/interval), interval)
			time.Sleep(time.Until(endsAt))
			if readCount := int(10 * time.Second / interval); len(network.runReads(readCount, interval)) != readCount {
				t.Errorf("with a read every %v, some missed 2 s after the outage", interval)
			}
		})
	}
}

func TestFirstReadAfterLastingTimeoutsOnOpenConnectionsHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firstAnsweredIndex atomic.Int64
		firstAnsweredIndex.Store(math.MaxInt64)
		network := startFakeNetwork(t, 100, func(request receivedRequest) behaviour {
			if int64(request.index) < firstAnsweredIndex.Load() {
				return dropRequest
			}
			return sendValue
		})
		network.runReads(24, 500*millisecond)
		firstAnsweredIndex.Store(int64(len(network.getRequests()) + 2))
		ctx, cancel := context.WithTimeout(t.Context(), network.readTimeout)
		defer cancel()
		_, err := network.client.Get(ctx, "key")
		knownbug.ExpectFailure(t, "bug-throttled-read-does-not-hedge", err)
	})
}

func TestStalledClientSendsProbesInsteadOfEveryRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour {
			return respondAfter(time.Until(startedAt.Add(1800*millisecond)), sendValue)
		})
		const readCount = 18
		answeredCount, stalledCount := len(network.runReads(readCount, 100*millisecond)), 0
		for _, request := range network.getRequests() {
			if age := request.receivedAt.Sub(startedAt); age > 600*millisecond && age < 1200*millisecond {
				stalledCount++
			}
		}
		if answeredCount != readCount || stalledCount > 6 {
			t.Errorf("%d of %d reads were answered, with %d attempts from 0.6 to 1.2 s, expected all with at most 6", answeredCount, readCount, stalledCount)
		}
	})
}

// The client reads a blocked key twice for each other key, and one of those reads meets only unresponsive nodes.
func TestReadsOfABlockedKeyThrottleNoOtherRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var respond atomic.Pointer[behaviour]
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return *respond.Load() })
		for range 5 {
			for _, next := range []behaviour{respondAfter(1500*millisecond, sendProblem(publicapi.ErrUnavailable, "")), sendValue, dropRequest} {
				respond.Store(&next)
				network.runReads(1, 0)
			}
		}
		respond.Store(new(respondAfter(10*millisecond, sendValue)))
		if latencies := network.runReads(10, 0); len(latencies) != 10 || latencies[9] != 10*millisecond {
			t.Errorf("10 concurrent reads took %v, expected 10ms each", latencies)
		}
	})
}

func TestErrorResponseBetweenTwoTimeoutsPreventsThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var respond atomic.Pointer[behaviour]
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return *respond.Load() })
		for _, next := range []behaviour{dropRequest, respondAfter(1500*millisecond, sendProblem(publicapi.ErrUnavailable, "")), dropRequest} {
			respond.Store(&next)
			network.runReads(1, 0)
		}
		respond.Store(new(respondAfter(10*millisecond, sendValue)))
		if latencies := network.runReads(10, 0); len(latencies) != 10 || latencies[9] != 10*millisecond {
			t.Errorf("10 concurrent reads took %v, expected 10ms each", latencies)
		}
	})
}

// Reads of shard 1 spend its retries. The first nodes of the next read cannot reach their peers.
func TestReadAfterAnErrorRetriesAlthoughAShardIsLost(t *testing.T) {
	for nextShard, errorCount := range map[int]int{1: 3, 2: 11} {
		synctest.Test(t, func(t *testing.T) {
			var firstAnsweredIndex, shard atomic.Int64
			firstAnsweredIndex.Store(math.MaxInt64)
			shard.Store(1)
			network := startFakeNetwork(t, 100, func(request receivedRequest) behaviour {
				if int64(request.index) < firstAnsweredIndex.Load() {
					problem := *publicapi.ErrUnavailable
					problem.Shard = int(shard.Load())
					return sendProblem(&problem, "")
				}
				return sendValue
			})
			network.runReads(4, network.readTimeout)
			firstAnsweredIndex.Store(int64(len(network.getRequests()) + errorCount))
			if shard.Store(int64(nextShard)); len(network.runReads(1, 0)) != 1 {
				t.Errorf("a read of shard %d got no answer after %d errors", nextShard, errorCount)
			}
		})
	}
}
