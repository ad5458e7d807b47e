package client

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

func newEqualSizeEntries(entryCount, valueSize int) (entries []Entry, entrySize int64) {
	for index := range entryCount {
		entries = append(entries, Entry{Key: fmt.Sprintf("%04d", index), Value: make([]byte, valueSize)})
	}
	return entries, int64(len(entrycodec.Append(nil, entries[0])))
}

func TestBlockedNodeBehindALoadBalancerKeepsTheImportWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries, entrySize := newEqualSizeEntries(4000, 10_000)
		network := startFakeNetwork(t, 1, func(received receivedRequest) behaviour {
			if received.index%10 == 1 {
				return dropRequest
			}
			return respondAfter(100*millisecond, func(writer http.ResponseWriter, request *http.Request) {
				fmt.Fprintf(writer, `{"processed_count":%d}`, request.ContentLength/entrySize)
			})
		})
		startedAt := time.Now()
		if _, err := network.client.Import(t.Context(), entries, ImportOptions{RestoreGeneration: 1}); err != nil || time.Since(startedAt) > 6*bulkAttemptTimeout {
			t.Errorf("got error %v after %v, expected a success after 5 timeouts", err, time.Since(startedAt))
		}
	})
}

func TestRateLimitedImportSendsShortBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries, entrySize := newEqualSizeEntries(1000, 1000)
		var sentSize atomic.Int64
		network := startFakeNetwork(t, 3, func(receivedRequest) behaviour {
			return func(writer http.ResponseWriter, request *http.Request) {
				sentSize.Add(request.ContentLength)
				fmt.Fprintf(writer, `{"processed_count":%d}`, min(10, request.ContentLength/entrySize))
			}
		})
		if _, err := network.client.Import(t.Context(), entries, ImportOptions{RestoreGeneration: 1}); err != nil || sentSize.Load() > 4000*entrySize {
			t.Errorf("got error %v after %d bytes, expected at most %d", err, sentSize.Load(), 4000*entrySize)
		}
	})
}
