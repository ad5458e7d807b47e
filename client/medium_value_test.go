package client

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func (link sharedLink) sendPackets(packetCount int) behaviour {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("ETag", `"7"`)
		writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(packetCount*packetSize))
		for index := 0; index < packetCount && request.Context().Err() == nil; index++ {
			link.transferPacket()
			_, _ = writer.Write(make([]byte, packetSize))
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

func TestReadHedgesAroundASlowMediumDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowLink, fastLink := sharedLink{make(chan struct{}, 1), 175 * millisecond}, sharedLink{make(chan struct{}, 1), 20 * millisecond}
		network := startNetworkWithFaultyNode(t, 10, slowLink.sendPackets(21), fastLink.sendPackets(21))
		if len(network.runReads(1, 0)) != 1 {
			t.Error("the read got no answer within 2 s")
		}
	})
}

// One download takes 3.7 s of the link.
func TestMediumValueIsDownloadedOnceOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 175 * millisecond}
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour { return link.sendPackets(21) })
		if network.readTimeout = 3800 * millisecond; len(network.runReads(1, 0)) != 1 {
			t.Errorf("the read got no answer within %v, with %+v", network.readTimeout, network.client.GetCounters())
		}
	})
}

// The link carries 1 Mbit/s. An aborted body still crosses it, as one does that is in a socket's buffer.
func TestConcurrentMediumWritesAreSavedOverASlowLink(t *testing.T) {
	for _, test := range []struct{ urlCount, writeCount, size int }{{10, 12, 60_000}, {10, 12, 66_000}, {1, 12, 60_000}, {10, 80, 10_000}} {
		synctest.Test(t, func(t *testing.T) {
			link := sharedLink{make(chan struct{}, 1), 12 * millisecond}
			network := startFakeNetwork(t, test.urlCount, func(request receivedRequest) behaviour {
				if request.method != http.MethodPut {
					return sendOutcome(publicapi.OutcomeFailed)
				}
				for range test.size / packetSize {
					link.transferPacket()
				}
				return sendOutcome(publicapi.OutcomeSaved)
			})
			startedAt := time.Now()
			if count := network.countFailedWrites(t, test.writeCount, test.size); count > 0 || time.Since(startedAt) > 9*time.Second {
				t.Errorf("%+v: %d writes failed, and the last ended after %v, expected at most 9 s", test, count, time.Since(startedAt))
			}
		})
	}
}

// The link carries one body in 4 s, and an aborted one too. Probes through a load balancer report no progress.
func TestWriteThroughOneURLKeepsItsBufferedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 4 * time.Second}
		network := startFakeNetwork(t, 1, func(request receivedRequest) behaviour {
			if request.method != http.MethodPut {
				return sendOutcome(publicapi.OutcomeFailed)
			}
			link.transferPacket()
			return sendOutcome(publicapi.OutcomeSaved)
		})
		startedAt := time.Now()
		if count := network.countFailedWrites(t, 1, 500_000); count > 0 || time.Since(startedAt) > 5*time.Second {
			t.Errorf("%d writes failed after %v, expected the answer of the first upload after 4 s", count, time.Since(startedAt))
		}
	})
}

func TestConcurrentMediumWritesHedgeOnAFastLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Every first attempt is lost, and so is the first hedge.
		const writeCount = 24
		network, startedAt := startNetworkWithLostUploads(t, 10, writeCount+1), time.Now()
		if count := network.countFailedWrites(t, writeCount, 60_000); count > 0 || time.Since(startedAt) > 5*time.Second {
			t.Errorf("%d writes failed, and the last ended after %v, expected at most 5 s", count, time.Since(startedAt))
		}
	})
}

func TestWriteThroughOneURLSurvivesLostUploads(t *testing.T) {
	for size, lostCount := range map[int]int32{20_000: 5, 100_000: 3, 250_000: 2} {
		synctest.Test(t, func(t *testing.T) {
			if startNetworkWithLostUploads(t, 1, lostCount).countFailedWrites(t, 1, size) > 0 {
				t.Errorf("a write of %d bytes failed after %d lost uploads", size, lostCount)
			}
		})
	}
}

func TestLargestWriteThroughOneURLSurvivesTwoLostUploads(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		_, err = startNetworkWithLostUploads(t, 1, 2).client.Put(t.Context(), "key", make([]byte, MaxValueSize))
	})
	knownbug.ExpectFailure(t, "bug-probes-keep-lost-uploads", err)
}

// startNetworkWithLostUploads answers every probe, and every upload after the first lostCount.
func startNetworkWithLostUploads(t *testing.T, urlCount int, lostCount int32) *fakeNetwork {
	var uploadCount atomic.Int32
	return startFakeNetwork(t, urlCount, func(request receivedRequest) behaviour {
		switch {
		case request.method != http.MethodPut:
			return sendOutcome(publicapi.OutcomeFailed)
		case uploadCount.Add(1) <= lostCount:
			return dropRequest
		}
		return respondAfter(50*millisecond, sendOutcome(publicapi.OutcomeSaved))
	})
}

// countFailedWrites runs writeCount concurrent writes of size bytes.
func (network *fakeNetwork) countFailedWrites(t *testing.T, writeCount, size int) int32 {
	var writers sync.WaitGroup
	var failureCount atomic.Int32
	for range writeCount {
		writers.Go(func() {
			if _, err := network.client.Put(t.Context(), "key", make([]byte, size)); err != nil {
				failureCount.Add(1)
			}
		})
	}
	writers.Wait()
	return failureCount.Load()
}
