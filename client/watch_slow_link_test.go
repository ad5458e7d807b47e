package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// sendSlowValue gives the stream's first key a value of size bytes, at rate bytes a second, and then serves all keys.
func sendSlowValue(stream scriptedStream, size, rate int) {
	sendValueInParts(stream, size, rate, time.Second)
}

func sendValueInParts(stream scriptedStream, size, partSize int, interval time.Duration) {
	for part := range slices.Chunk([]byte(formatChange(stream.request.URL.Query().Get("key"), 1, strings.Repeat("x", size))), partSize) {
		if stream.sendText(string(part)); !stream.sleep(interval) {
			return
		}
	}
	serveAllKeys(stream)
}

// waitForFirstKey follows enough keys for two streams, and reports whether the first one has a value within timeout.
func waitForFirstKey(t *testing.T, network *fakeNetwork, timeout time.Duration) bool {
	var keys []string
	for index := range 40 {
		keys = append(keys, fmt.Sprint(index))
	}
	watch := network.startWatch(t, keys...)
	defer watch.Close()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for ctx.Err() == nil {
		if update, _ := watch.Next(ctx); slices.ContainsFunc(update.Changes, func(change Change) bool { return change.Key == "0" }) {
			return true
		}
	}
	return false
}

func TestTwoStreamsShareALinkThatSufficesForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if !waitForFirstKey(t, startStreams(t, 3, func(stream scriptedStream) { sendSlowValue(stream, 100_000, minStreamRate*3/4) }), time.Minute) {
			t.Error("a value that needs 17 s has not arrived after a minute")
		}
	})
}

func TestStreamLeavesASlowNodeWhileAnotherIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		network := startStreams(t, 3, func(stream scriptedStream) {
			switch {
			case stream.request.URL.Query().Get("key") != "0":
				sendSlowValue(stream, MaxValueSize, 2*minStreamRate)
			case time.Since(startedAt) < time.Second:
				sendSlowValue(stream, 100_000, 1000)
			default:
				serveAllKeys(stream)
			}
		})
		if !waitForFirstKey(t, network, 10*time.Second) {
			t.Error("the value has not arrived after 10 s")
		}
	})
}

func TestWatchAcceptsWholeTLSRecordsOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var violation error
		if !waitForFirstKey(t, startStreams(t, 3, func(stream scriptedStream) { sendValueInParts(stream, 150_000, 16<<10, 5*time.Second) }), 5*time.Minute) {
			violation = errors.New("a value that needs 50 s has not arrived after 5 minutes")
		}
		knownbug.ExpectFailure(t, "bug-watch-streams-share-slow-link", violation)
	})
}
