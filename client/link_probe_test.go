package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// startNetworkWithSlowDownloads sends the first slowCount downloads with packetDuration each, on links of their own, and drops
// the first lostProbeCount probes.
func startNetworkWithSlowDownloads(t *testing.T, slowCount, lostProbeCount int32, packetCount int, packetDuration time.Duration) *fakeNetwork {
	var downloadCount, probeCount atomic.Int32
	return startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
		link := sharedLink{make(chan struct{}, 1), 100 * time.Microsecond}
		if request.method == http.MethodHead {
			if probeCount.Add(1) <= lostProbeCount {
				return dropRequest
			}
		} else if downloadCount.Add(1) <= slowCount {
			link.packetDuration = packetDuration
		}
		return link.sendPackets(packetCount)
	})
}

func TestConcurrentReadsHedgeAroundSlowDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if count := len(startNetworkWithSlowDownloads(t, 8, 0, 21, 175*millisecond).runReads(8, 0)); count != 8 {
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
		var violation error
		synctest.Test(t, func(t *testing.T) {
			network := startNetworkWithSlowDownloads(t, test.slowCount, 0, test.packetCount, test.packetDuration)
			if network.readTimeout = test.timeout; len(network.runReads(1, 0)) != 1 {
				violation = fmt.Errorf("%+v: the read got no answer, with %+v", test, network.client.GetCounters())
			}
		})
		t.Run(fmt.Sprintf("%d downloads of %d packets", test.slowCount, test.packetCount), func(t *testing.T) {
			knownbug.ExpectFailure(t, "bug-second-slow-node-ends-hedging", violation)
		})
	}
}

// Each download is slow, and each duplicate raises the client's total rate. More hedges would only add to the nodes' load.
func TestSaturatedNodesCauseOneDuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetworkWithSlowDownloads(t, 100, 0, 72, 50*millisecond)
		network.readTimeout = 5 * time.Second
		answerCount := len(network.runReads(1, 0))
		if counters := network.client.GetCounters(); answerCount != 1 || counters.Hedges > 1 {
			t.Errorf("%d of 1 reads were answered, with %+v, expected at most 1 hedge", answerCount, counters)
		}
	})
}

func TestReadHedgesInTimeAfterALostLinkProbe(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		if len(startNetworkWithSlowDownloads(t, 1, 1, 21, 175*millisecond).runReads(1, 0)) != 1 {
			violation = errors.New("the read got no answer within 2 s")
		}
	})
	knownbug.ExpectFailure(t, "bug-lost-link-probe-delays-read", violation)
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
			knownbug.ExpectFailure(t, "bug-own-hedges-fill-slow-link", violation)
		})
	}
}

// With fair queuing, every probe is answered at once, although the link is full.
func TestFairQueuingCausesFewDuplicates(t *testing.T) {
	for _, test := range []struct {
		readCount, packetCount, maxHedgeCount int
		packetDuration                        time.Duration
	}{{1, 43, 1, 88 * millisecond}, {1, 748, 1, 11 * millisecond}, {16, 18, 4, 11 * millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			link := sharedLink{make(chan struct{}, 1), test.packetDuration}
			network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
				if request.method == http.MethodHead {
					return sendStatus(http.StatusOK)
				}
				return link.sendPackets(test.packetCount)
			})
			network.readTimeout = 10 * time.Second
			answerCount := len(network.runReads(test.readCount, 0))
			if counters := network.client.GetCounters(); answerCount != test.readCount || int(counters.Hedges) > test.maxHedgeCount {
				t.Errorf("%+v: %d reads were answered, with %+v", test, answerCount, counters)
			}
		})
	}
}
