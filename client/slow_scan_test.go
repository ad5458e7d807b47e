package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// sendBody ends the response after 15 s, as a node does.
func (link sharedLink) sendBody(received receivedRequest, body []byte) behaviour {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		for packet := range slices.Chunk(body, packetSize) {
			link.transferPacket()
			if _, err := writer.Write(packet); err != nil || time.Since(received.receivedAt) > 15*time.Second {
				return
			}
		}
	}
}

// runScansOverSlowLink uses a link that carries one value in about 8 s.
func runScansOverSlowLink(t *testing.T, scanCount int) error {
	scanErrors := make([]error, scanCount)
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 11 * millisecond}
		body := ScanPage{Entries: []entrycodec.Entry{{Key: "key", Value: make([]byte, 1_000_000)}}}.Encode()
		network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
			return link.sendBody(received, body)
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

// The link carries one response with changes in about 6 s, and each of 7 parts has two.
func TestFeedWithLargeResponsesCatchesUpOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, source := sharedLink{make(chan struct{}, 1), 8 * millisecond}, &fakeFeed{changeCount: 2}
		network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
			response := httptest.NewRecorder()
			if source.respond(received.body)(response, nil); strings.Contains(response.Body.String(), `"key"`) {
				response.Body.WriteString(strings.Repeat(" ", MaxValueSize))
			}
			return link.sendBody(received, response.Body.Bytes())
		})
		feed, err := network.client.OpenFeed(FeedOptions{})
		if err != nil {
			t.Fatal(err)
		}
		defer feed.Close()
		consumer, startedAt := &feedConsumer{T: t, feed: feed, versions: map[string]uint64{}}, time.Now()
		if err := consumer.readUntilCaughtUp(); err != nil || len(consumer.versions) != feedShardCount {
			t.Errorf("got %d keys and the error %v, expected %d keys", len(consumer.versions), err, feedShardCount)
		}
		t.Logf("the feed caught up in %v", time.Since(startedAt))
	})
}
