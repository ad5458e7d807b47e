package client

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// runScansOverSlowLink uses a link that carries one value in about 8 s.
func runScansOverSlowLink(t *testing.T, scanCount int) error {
	scanErrors := make([]error, scanCount)
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 11 * millisecond}
		body := ScanPage{Entries: []entrycodec.Entry{{Key: "key", Value: make([]byte, 1_000_000)}}}.Encode()
		network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
			return func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
				for packet := range slices.Chunk(body, packetSize) {
					link.transferPacket()
					if _, err := writer.Write(packet); err != nil || time.Since(received.receivedAt) > 15*time.Second {
						return
					}
				}
			}
		})
		var scans sync.WaitGroup
		for index := range scanErrors {
			scans.Go(func() {
				_, scanErrors[index] = network.client.Scan(t.Context(), ScanRequest{Shard: index + 1, IncludeValues: true})
			})
		}
		scans.Wait()
	})
	return errors.Join(scanErrors...)
}

func TestParallelScansOfLargeValuesCompleteOverASlowLink(t *testing.T) {
	for _, scanCount := range []int{1, 3, 20} {
		if err := runScansOverSlowLink(t, scanCount); err != nil {
			t.Errorf("%d scans: %v", scanCount, err)
		}
	}
}
