package client

import (
	"encoding/json"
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
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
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

// sendLargeChanges adds the size of the largest value to each response of source that has a change.
func (link sharedLink) sendLargeChanges(source *fakeFeed, received receivedRequest) behaviour {
	response := httptest.NewRecorder()
	if source.respond(received.body)(response, nil); strings.Contains(response.Body.String(), `"key"`) {
		response.Body.WriteString(strings.Repeat(" ", MaxValueSize))
	}
	return link.sendBody(received, response.Body.Bytes())
}

// runScansOverSlowLink uses a link that carries one value in about 8 s. The nodes refuse the requests from 20 s on, for outageDuration.
func runScansOverSlowLink(t *testing.T, scanCount int, outageDuration time.Duration) error {
	scanErrors := make([]error, scanCount)
	synctest.Test(t, func(t *testing.T) {
		link := sharedLink{make(chan struct{}, 1), 11 * millisecond}
		body := ScanPage{Entries: []entrycodec.Entry{{Key: "key", Value: make([]byte, 1_000_000)}}}.Encode()
		outageAt := time.Now().Add(20 * time.Second)
		network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
			if elapsed := time.Since(outageAt); elapsed >= 0 && elapsed < outageDuration {
				return sendProblem(publicapi.ErrUnavailable, "")
			}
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
		if err := runScansOverSlowLink(t, scanCount, 0); err != nil {
			t.Errorf("%d scans: %v", scanCount, err)
		}
	}
}

func TestScansOverASlowLinkOutlastAnOutageWithinTheirTimeout(t *testing.T) {
	for _, outageDuration := range []time.Duration{80 * time.Second, 95 * time.Second} {
		if err := runScansOverSlowLink(t, 8, outageDuration); err != nil {
			t.Errorf("with an outage of %v: %v", outageDuration, err)
		}
	}
	if err := runScansOverSlowLink(t, 8, time.Hour); !errors.Is(err, ErrUnavailable) {
		t.Errorf("with an outage of an hour, got %v, expected ErrUnavailable", err)
	}
}

// runScanThroughOutage has one paused node during an outage of 95 s. For 45 s after it, other downloads make each response too slow.
func runScanThroughOutage(t *testing.T, isDownloadInterrupted bool) (err error) {
	synctest.Test(t, func(t *testing.T) {
		idleLink, busyLink := sharedLink{make(chan struct{}, 1), 11 * millisecond}, sharedLink{make(chan struct{}, 1), 30 * millisecond}
		body, startedAt := ScanPage{Entries: []entrycodec.Entry{{Key: "key", Value: make([]byte, 1_000_000)}}}.Encode(), time.Now()
		network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
			switch elapsed := time.Since(startedAt); {
			case received.index == 0 && isDownloadInterrupted:
				return func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
					_, _ = writer.Write(body[:len(body)/2]) // The client may have cancelled.
				}
			case received.index == 1:
				return dropRequest
			case elapsed < 95*time.Second:
				return sendProblem(publicapi.ErrUnavailable, "")
			case elapsed < 140*time.Second:
				return busyLink.sendBody(received, body)
			default:
				return idleLink.sendBody(received, body)
			}
		})
		_, err = network.client.Scan(t.Context(), ScanRequest{Shard: 1, IncludeValues: true})
	})
	return err
}

// The timeout of the paused node's attempt follows a download, so it uses the only renewal of the scan's timeout.
func TestScanOutlastsAnOutageThatInterruptsItsDownload(t *testing.T) {
	if err := runScanThroughOutage(t, false); err != nil {
		t.Fatalf("without an interrupted download: %v", err)
	}
	knownbug.ExpectFailure(t, "bug-feed-stalls-on-slow-link", runScanThroughOutage(t, true))
}

// The link carries one response with changes in about 6 s, and each of 7 parts has two.
func TestFeedWithLargeResponsesCatchesUpOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, source := sharedLink{make(chan struct{}, 1), 8 * millisecond}, &fakeFeed{changeCount: 2}
		network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
			return link.sendLargeChanges(source, received)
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

// The window has room for one of 7 parts after its reduction. The first part's shards go down, at once or within a download.
func TestUnavailableShardsDoNotHoldTheDownloadWindow(t *testing.T) {
	for _, outageDelay := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			link, source, startedAt := sharedLink{make(chan struct{}, 1), 8 * millisecond}, &fakeFeed{changeCount: 2}, time.Now()
			network := startFakeNetwork(t, 3, func(received receivedRequest) behaviour {
				var request publicapi.ChangesRequest
				_ = json.Unmarshal(received.body, &request) // The source checks it.
				if cursor, _ := publicapi.DecodeCursor(request.Cursor); request.Cursor != "" && cursor.Shards[0].Shard == 1 && time.Since(startedAt) >= outageDelay {
					return sendProblem(publicapi.ErrUnavailable, "")
				}
				return link.sendLargeChanges(source, received)
			})
			feed, err := network.client.OpenFeed(FeedOptions{})
			if err != nil {
				t.Fatal(err)
			}
			defer feed.Close()
			consumer := &feedConsumer{T: t, feed: feed, versions: map[string]uint64{}}
			for changeCount, changedAt := 0, startedAt; changeCount < 2*(feedShardCount-3); {
				if err := consumer.readBatch(); err == nil && len(consumer.last.Changes) > 0 {
					changeCount, changedAt = changeCount+len(consumer.last.Changes), time.Now()
				}
				if gap := time.Since(changedAt); gap > time.Minute {
					t.Fatalf("with an outage after %v, no change followed the first %d for %v", outageDelay, changeCount, gap)
				}
			}
			// A caught-up part must still get its turn.
			source.update(func() { source.changeCount++ })
			for writtenAt := time.Now(); consumer.versions[strconv.Itoa(feedShardCount)] < 3; {
				if _ = consumer.readBatch(); time.Since(writtenAt) > 90*time.Second {
					t.Fatalf("with an outage after %v, a new change took over 90 s", outageDelay)
				}
			}
		})
	}
}
