package client

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestExclusiveUploadEndsWhenItsNodeStopsAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		var isFaulty sync.Map
		network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
			if time.Since(startedAt) < 4*time.Second {
				if isFaulty.Store(request.node, true); request.method == http.MethodHead {
					return sendValue
				}
			}
			if _, exists := isFaulty.Load(request.node); exists {
				return dropRequest
			}
			return sendOutcome(publicapi.OutcomeSaved)
		})
		if _, err := network.client.Put(t.Context(), "key", make([]byte, MaxValueSize)); err != nil || time.Since(startedAt) > 10*time.Second {
			t.Errorf("got %v after %v", err, time.Since(startedAt))
		}
	})
}

// The link carries 1 MiB in 4.1 s, or in 33 s.
func TestParallelImportsCompleteOverASlowLink(t *testing.T) {
	for _, test := range []struct {
		importCount, entryCount int
		packetDuration          time.Duration
	}{{64, 1000, 5500 * time.Microsecond}, {16, 1, 5500 * time.Microsecond}, {2, 1000, 44 * millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			link, entries := sharedLink{make(chan struct{}, 1), test.packetDuration}, make([]Entry, test.entryCount)
			for index := range entries {
				entries[index] = Entry{Key: fmt.Sprintf("%04d", index), Value: make([]byte, 1_000_000/test.entryCount)}
			}
			network := startFakeNetwork(t, 10, func(received receivedRequest) behaviour {
				return func(writer http.ResponseWriter, request *http.Request) {
					for range request.ContentLength / packetSize {
						if link.transferPacket(); time.Since(received.receivedAt) > 15*time.Second {
							writer.WriteHeader(http.StatusRequestTimeout)
							return
						}
					}
					fmt.Fprintf(writer, `{"processed_count":%d}`, int(request.ContentLength)/len(entrycodec.Append(nil, entries[0])))
				}
			})
			var importers sync.WaitGroup
			for range test.importCount {
				importers.Go(func() {
					if result, err := network.client.Import(t.Context(), entries, ImportOptions{RestoreGeneration: 1}); err != nil || result.ProcessedCount != len(entries) {
						t.Errorf("%+v: got %+v and %v", test, result, err)
					}
				})
			}
			importers.Wait()
		})
	}
}

func TestImportRequestSharesNoMemoryWithItsCaller(t *testing.T) {
	for _, size := range []int{1, MaxValueSize} {
		batch := importBatch{entries: []Entry{{Key: "key", Value: make([]byte, size)}}}
		_, body := batch.encodeRequest(1)
		if batch.entries[0].Value[size-1] = 1; body[len(body)-1] != 0 {
			t.Errorf("the body for a value of %d bytes changed with the caller's buffer", size)
		}
	}
}

func TestSlowHedgeOutlastsAFloodedNode(t *testing.T) {
	if err := putThroughFloodedNode(t, 4*time.Second); err != nil {
		t.Error(err)
	}
}

func TestSlowUploadWithMoreProgressIsKept(t *testing.T) {
	for floodedIndex := range int32(2) {
		synctest.Test(t, func(t *testing.T) {
			var uploadCount atomic.Int32
			var receivedSizes sync.Map
			network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
				return func(writer http.ResponseWriter, request *http.Request) {
					switch requestID := request.Header.Get(publicapi.RequestIDHeader); {
					case request.Method == http.MethodHead:
						size, _ := receivedSizes.Load(request.URL.Query().Get("upload"))
						writer.Header().Set(publicapi.ReceivedSizeHeader, fmt.Sprint(size))
					case request.Method != http.MethodPut || uploadCount.Add(1)-1 == floodedIndex:
						receivedSizes.Store(requestID, 1000)
						dropRequest(writer, request)
					default:
						receivedSizes.Store(requestID, 100_000)
						respondAfter(9*time.Second, sendOutcome(publicapi.OutcomeSaved))(writer, request)
					}
				}
			})
			if _, err := network.client.Put(t.Context(), "key", make([]byte, MaxValueSize)); err != nil {
				t.Errorf("the node of attempt %d is flooded: %v", floodedIndex, err)
			}
		})
	}
}

func TestVerySlowHedgeIsKeptIfProbesReportNoProgress(t *testing.T) {
	if err := putThroughFloodedNode(t, 9*time.Second); err != nil {
		t.Error(err)
	}
}

// putThroughFloodedNode starts at a node that answers probes, but never receives the whole upload.
func putThroughFloodedNode(t *testing.T, uploadDuration time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		var hasUpload atomic.Bool
		network := startFakeNetwork(t, 10, func(request receivedRequest) behaviour {
			switch {
			case request.method == http.MethodHead:
				return sendValue
			case request.method != http.MethodPut || !hasUpload.Swap(true):
				return dropRequest
			}
			return func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(uploadDuration)
				sendOutcome(publicapi.OutcomeSaved)(writer, request)
			}
		})
		_, err = network.client.Put(t.Context(), "key", make([]byte, MaxValueSize))
	})
	return err
}
