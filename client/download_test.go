package client

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// startNetworkWithSlowDownloads sends the first slowCount downloads with packetDuration each, on links of their own.
func startNetworkWithSlowDownloads(t *testing.T, slowCount int32, packetCount int, packetDuration time.Duration) *fakeNetwork {
	var downloadCount atomic.Int32
	return startFakeNetwork(t, 10, func(receivedRequest) behaviour {
		link := sharedLink{make(chan struct{}, 1), 100 * time.Microsecond}
		if downloadCount.Add(1) <= slowCount {
			link.packetDuration = packetDuration
		}
		return link.sendPackets(packetCount)
	})
}

func TestConcurrentReadsHedgeAroundSlowDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if count := len(startNetworkWithSlowDownloads(t, 8, 21, 175*millisecond).runReads(8, 0)); count != 8 {
			t.Errorf("%d of 8 reads were answered within 2 s", count)
		}
	})
}

func TestReadHedgesAroundSeveralSlowDownloads(t *testing.T) {
	for _, test := range []struct {
		slowCount               int32
		packetCount             int
		packetDuration, timeout time.Duration
	}{
		{2, 21, 175 * millisecond, 2 * time.Second},
		{2, 72, 175 * millisecond, 2 * time.Second},
		{2, 748, 8 * millisecond, 2 * time.Second},
		{3, 72, 175 * millisecond, 4 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startNetworkWithSlowDownloads(t, test.slowCount, test.packetCount, test.packetDuration)
			if network.readTimeout = test.timeout; len(network.runReads(1, 0)) != 1 {
				t.Errorf("%+v: the read got no answer, with %+v", test, network.client.GetCounters())
			}
		})
	}
}

// Each download is slow, and each duplicate raises the client's total rate. More hedges would only add to the nodes' load.
func TestSaturatedNodesCauseOneDuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetworkWithSlowDownloads(t, 100, 72, 50*millisecond)
		network.readTimeout = 5 * time.Second
		answerCount := len(network.runReads(1, 0))
		if counters := network.client.GetCounters(); answerCount != 1 || counters.Hedges > 1 {
			t.Errorf("%d of 1 reads were answered, with %+v, expected at most 1 hedge", answerCount, counters)
		}
	})
}

func TestReadWithTheDefaultTimeoutHedgesAroundASlowDownloadWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetworkWithSlowDownloads(t, 1, 21, 175*millisecond)
		network.readTimeout = defaultReadTimeout
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] > 2*time.Second {
			t.Errorf("got the latencies %v, expected one of at most 2 s", latencies)
		}
	})
}

// The window starts at 10 packets, and doubles in each round trip.
func TestSlowStartCausesNoDuplicate(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * millisecond, 100 * millisecond, 150 * millisecond, 240 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
				return func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("ETag", `"7"`)
					writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(MaxValueSize))
					for size, window := 0, 10*packetSize; size < MaxValueSize; size, window = size+window, 2*window {
						time.Sleep(roundTrip)
						_, _ = writer.Write(make([]byte, min(window, MaxValueSize-size)))
						_ = http.NewResponseController(writer).Flush()
					}
				}
			})
			if answerCount, counters := len(network.runReads(1, 0)), network.client.GetCounters(); answerCount != 1 || counters.Attempts != 1 {
				t.Errorf("round trip %v: %d of 1 reads were answered, with %+v, expected 1 attempt", roundTrip, answerCount, counters)
			}
		})
	}
}

// The link carries 128 kbit/s. The reads need 3.5 s of it, and the writes 7.9 s.
func TestConcurrentCallsCompleteOverASlowLink(t *testing.T) {
	for _, name := range []string{"reads", "writes"} {
		t.Run(name, func(t *testing.T) {
			var failureCount int
			synctest.Test(t, func(t *testing.T) {
				link := sharedLink{make(chan struct{}, 1), 88 * millisecond}
				network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
					if name == "reads" {
						return link.sendPackets(4)
					}
					if request.method != http.MethodPut {
						return sendOutcome(publicapi.OutcomeFailed)
					}
					for range 3 {
						link.transferPacket()
					}
					return sendOutcome(publicapi.OutcomeSaved)
				})
				if network.readTimeout = 5 * time.Second; name == "reads" {
					failureCount = 10 - len(network.runReads(10, 0))
				} else {
					failureCount = int(network.countFailedWrites(t, 30, 4000))
					// The abandoned bodies must cross the link before the test ends.
					time.Sleep(5 * time.Minute)
				}
			})
			var violation error
			if failureCount > 0 {
				violation = fmt.Errorf("%d %s failed", failureCount, name)
			}
			if name == "reads" {
				knownbug.ExpectFailure(t, "bug-own-hedges-fill-slow-link", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

func TestSlowLinkCausesFewDuplicates(t *testing.T) {
	for _, test := range []struct {
		readCount, packetCount, maxHedgeCount int
		packetDuration                        time.Duration
	}{{1, 43, 1, 88 * millisecond}, {1, 748, 1, 11 * millisecond}, {16, 18, 4, 11 * millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			link := sharedLink{make(chan struct{}, 1), test.packetDuration}
			network := startFakeNetwork(t, 10, func(receivedRequest) behaviour { return link.sendPackets(test.packetCount) })
			network.readTimeout = 10 * time.Second
			answerCount := len(network.runReads(test.readCount, 0))
			if counters := network.client.GetCounters(); answerCount != test.readCount || int(counters.Hedges) > test.maxHedgeCount {
				t.Errorf("%+v: %d reads were answered, with %+v", test, answerCount, counters)
			}
		})
	}
}
