package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// startNetworkWithFaultyNode gives faulty to the node that the client asks first.
func startNetworkWithFaultyNode(t *testing.T, nodeCount int, faulty, healthy behaviour) *fakeNetwork {
	var faultyNode atomic.Pointer[int]
	return startFakeNetwork(t, nodeCount, func(request receivedRequest) behaviour {
		if faultyNode.CompareAndSwap(nil, &request.node); request.node == *faultyNode.Load() {
			return faulty
		}
		return healthy
	})
}

// sendAtRate sends body at bytesPerSecond, and ends after 15 s as a node does.
func sendAtRate(body []byte, bytesPerSecond int) behaviour {
	return func(writer http.ResponseWriter, _ *http.Request) {
		const partSize = 16 << 10
		writer.Header().Set("ETag", `"7"`)
		writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(len(body)))
		for offset := 0; offset < min(len(body), 15*bytesPerSecond); offset += partSize {
			if _, err := writer.Write(body[offset:min(offset+partSize, len(body))]); err != nil {
				return
			}
			time.Sleep(partSize * time.Second / time.Duration(bytesPerSecond))
		}
	}
}

func TestReadHedgesAroundASlowDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value := make([]byte, MaxValueSize)
		network := startNetworkWithFaultyNode(t, 10, sendAtRate(value, 200_000), sendAtRate(value, 10_000_000))
		if len(network.runReads(1, 0)) != 1 {
			t.Error("the read got no answer within 2 s")
		}
	})
}

func TestShortTimeoutLeavesAnUnresponsiveNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetworkWithFaultyNode(t, 1000, dropRequest, sendValue)
		network.readTimeout = 40 * millisecond
		if count := len(network.runReads(20, time.Second)); count < 15 {
			t.Errorf("%d of 20 reads were answered", count)
		}
	})
}

func TestConcurrentUploadsHedgeAroundAnUnresponsiveNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetworkWithFaultyNode(t, 3, dropRequest, respondAfter(400*millisecond, sendOutcome(publicapi.OutcomeSaved)))
		var writers sync.WaitGroup
		for range 64 {
			writers.Go(func() {
				for range 4 {
					startedAt := time.Now()
					if _, err := network.client.Put(t.Context(), "key", make([]byte, MaxValueSize)); err != nil || time.Since(startedAt) > 5*time.Second {
						t.Errorf("got %v after %v", err, time.Since(startedAt))
					}
				}
			})
		}
		writers.Wait()
	})
}

func TestFirstConnectionFailureIsReplacedAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failureCount atomic.Int32
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
			if failureCount.Add(-1) >= 0 {
				return dropConnection
			}
			return sendValue
		})
		failureCount.Store(1000)
		network.runReads(3, 0)
		failureCount.Store(1)
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] > 0 {
			t.Errorf("got the latencies %v, expected 0", latencies)
		}
	})
}

func encodeBatchResponse(request *http.Request, value string) []byte {
	var response publicapi.BatchResponse
	for _, key := range request.URL.Query()["key"] {
		result := publicapi.BatchResult{JSONKey: publicapi.NewJSONKey(key), Status: http.StatusOK, Version: 7, JSONValue: publicapi.JSONValue{ValueText: &value}}
		if key == "lost" {
			result.Status, result.Problem = http.StatusServiceUnavailable, publicapi.ErrUnavailable.Type
		}
		response.Results = append(response.Results, result)
	}
	body, _ := json.Marshal(response)
	return body
}

func TestGetManyAnswersEveryAvailableKey(t *testing.T) {
	for name, test := range map[string]struct{ keyCount, valueSize, lostInterval int }{
		"a shard is down": {500, 1, 10}, "a batch exceeds the transfer timeout": {32, MaxValueSize, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
				return func(writer http.ResponseWriter, request *http.Request) {
					sendAtRate(encodeBatchResponse(request, strings.Repeat("v", test.valueSize)), 1_800_000)(writer, request)
				}
			})
			keys := make([]string, test.keyCount)
			for index := range keys {
				if keys[index] = strconv.Itoa(index); (index+1)%test.lostInterval == 0 {
					keys[index] = "lost"
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for index, result := range network.client.GetMany(ctx, keys) {
				if (result.Err != nil) != (keys[index] == "lost") {
					t.Fatalf("%s: key %q got %v", name, keys[index], result.Err)
				}
			}
		})
	}
}

func TestScanShortensPagesOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 3, func(receivedRequest) behaviour {
			return func(writer http.ResponseWriter, request *http.Request) {
				limit, page := 80, publicapi.ScanResponse{NextStart: "next"}
				_, _ = fmt.Sscan(request.URL.Query().Get("limit"), &limit)
				for range min(limit, 80) {
					page.Entries = append(page.Entries, entrycodec.Entry{Key: "key", Value: make([]byte, 50_000)})
				}
				sendAtRate(page.Encode(), 200_000)(writer, request)
			}
		})
		// The link carries these entries in 100 s.
		for entryCount, startedAt := 0, time.Now(); entryCount < 400; {
			page, err := network.client.Scan(t.Context(), ScanRequest{Shard: 1})
			if entryCount += len(page.Entries); err != nil || time.Since(startedAt) > 150*time.Second {
				t.Fatalf("got %v after %d entries and %v", err, entryCount, time.Since(startedAt))
			}
		}
	})
}

func TestUnknownWriteNamesTheRefusalOfItsResolve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 3, func(request receivedRequest) behaviour {
			if request.method == http.MethodPut {
				return dropConnection
			}
			return sendProblem(publicapi.ErrUnauthenticated, "")
		})
		if _, err := network.client.Put(t.Context(), "key", nil); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("got %v, expected ErrUnauthenticated", err)
		}
	})
}

// sharedLink delays each packet of 1,400 bytes by packetDuration, in the order of arrival.
type sharedLink struct {
	turn           chan struct{}
	packetDuration time.Duration
}

const packetSize = 1400

func (link sharedLink) transferPacket() {
	link.turn <- struct{}{}
	time.Sleep(link.packetDuration)
	<-link.turn
}

func TestSmallValueIsDownloadedOnceOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 175 * millisecond}
		network := startFakeNetwork(t, 16, func(receivedRequest) behaviour {
			return func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("ETag", `"7"`)
				writer.Header().Set(publicapi.SizeHeader, strconv.Itoa(5*packetSize))
				for range 5 {
					link.transferPacket()
					_, _ = writer.Write(make([]byte, packetSize))
					_ = http.NewResponseController(writer).Flush()
				}
			}
		})
		if latencies := network.runReads(1, 0); len(latencies) != 1 || latencies[0] > time.Second {
			t.Errorf("got the latencies %v with %+v, expected 875 ms", latencies, network.client.GetCounters())
		}
	})
}

// One upload takes 8.2 s of the link.
func TestLargeWriteIsSavedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 11 * millisecond}
		network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
			if request.method != http.MethodPut {
				return sendOutcome(publicapi.OutcomeFailed)
			}
			return func(writer http.ResponseWriter, request *http.Request) {
				for range MaxValueSize / packetSize {
					if link.transferPacket(); request.Context().Err() != nil {
						return
					}
				}
				sendOutcome(publicapi.OutcomeSaved)(writer, request)
			}
		})
		if _, err := network.client.Put(t.Context(), "key", make([]byte, MaxValueSize)); err != nil {
			t.Error(err)
		}
	})
}
