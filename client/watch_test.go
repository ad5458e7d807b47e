package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const heartbeatInterval = 1500 * millisecond

// scriptedStream is a node's side of one watch.
type scriptedStream struct {
	writer     http.ResponseWriter
	request    *http.Request
	receivedAt time.Time
}

func sendStream(script func(scriptedStream)) behaviour {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", publicapi.WatchContentType)
		stream := scriptedStream{writer, request, time.Now()}
		stream.sendText(": a comment is no event\n\n")
		script(stream)
	}
}

func (stream scriptedStream) sendText(text string) {
	_, _ = io.WriteString(stream.writer, text)
	stream.writer.(http.Flusher).Flush()
}

func formatChange(key string, version int, value string) string {
	return fmt.Sprintf("event: change\ndata: {\"key\":%q,\"status\":200,\"version\":\"%d\",\"value\":%q}\n\n", key, version, value)
}

func (stream scriptedStream) sendValue(key string, version int) {
	stream.sendText(formatChange(key, version, fmt.Sprint("value", version)))
}

func (stream scriptedStream) sendAbsence(key string) {
	stream.sendText(fmt.Sprintf("event: change\ndata: {\"key\":%q,\"status\":404,\"problem\":%q}\n\n", key, publicapi.ErrKeyNotFound.Type))
}

func (stream scriptedStream) sendCurrent(lag time.Duration) {
	stream.sendText(fmt.Sprintf("event: current\ndata: {\"as_of_ms\":%d,\"resume\":\"r1\"}\n\n", (time.Since(stream.receivedAt) - lag).Milliseconds()))
}

// sleep reports whether the follower is still connected.
func (stream scriptedStream) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-stream.request.Context().Done():
		return false
	}
}

func (stream scriptedStream) sendHeartbeats(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		if stream.sendCurrent(0); !stream.sleep(heartbeatInterval) {
			return
		}
	}
}

// serveAllKeys gives every key version 1, forever.
func serveAllKeys(stream scriptedStream) {
	for _, key := range stream.request.URL.Query()["key"] {
		stream.sendValue(key, 1)
	}
	stream.sendHeartbeats(time.Hour)
}

// startStreams runs one script for each request, and repeats the last.
func startStreams(t *testing.T, nodeCount int, scripts ...func(scriptedStream)) *fakeNetwork {
	return startFakeNetwork(t, nodeCount, func(request receivedRequest) behaviour {
		return sendStream(scripts[min(request.index, len(scripts)-1)])
	})
}

func (network *fakeNetwork) startWatch(t *testing.T, keys ...string) *Watch {
	watch, err := network.client.Watch(keys, nil)
	if err != nil {
		t.Fatal(err)
	}
	return watch
}

// collectEvents describes the changes, and the changes of the status, during duration.
func collectEvents(watch *Watch, duration time.Duration) (events []string, cause error) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	for status := WatchStatus(""); ; {
		update, err := watch.Next(ctx)
		if err != nil {
			return events, cause
		}
		for _, change := range update.Changes {
			events = append(events, fmt.Sprintf("%s=%d", change.Key, change.Version))
		}
		if cause = update.Cause; update.Status != status {
			status, events = update.Status, append(events, string(update.Status))
		}
	}
}

func expectEvents(t *testing.T, watch *Watch, duration time.Duration, expected string) {
	t.Helper()
	events, _ := collectEvents(watch, duration)
	if actual := strings.Join(events, " "); actual != expected {
		t.Errorf("the events are %q, expected %q", actual, expected)
	}
}

func TestWatchResumesOnAnotherNodeAfterSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startStreams(t, 2, func(stream scriptedStream) {
			stream.sendValue("a", 5)
			stream.sendAbsence("b")
			stream.sendHeartbeats(time.Minute)
			stream.sleep(time.Hour)
		}, func(stream scriptedStream) {
			if query := stream.request.URL.RawQuery; query != "key=a&if_none_match=5&key=b&if_none_match=0&resume=r1" {
				t.Errorf("the query is %q", query)
			}
			stream.sleep(200 * millisecond)
			stream.sendValue("b", 9)
			stream.sleep(millisecond)
			stream.sendHeartbeats(time.Hour)
		})
		watch := network.startWatch(t, "a", "b", "a")
		// The last heartbeat is at 58.5 s.
		expectEvents(t, watch, 61300*millisecond, "a=5 b=0 current")
		expectEvents(t, watch, 1500*millisecond, "disconnected b=9 current")
		if requests := network.getRequests(); len(requests) != 2 || requests[0].node == requests[1].node {
			t.Errorf("the requests are %+v, expected one at each node", requests)
		}
	})
}

func TestWatchRejectsOlderValues(t *testing.T) {
	for name, deliverState := range map[string]func(scriptedStream){
		"a=6": func(stream scriptedStream) { stream.sendValue("a", 6) },
		"a=0": func(stream scriptedStream) { stream.sendAbsence("a") },
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startStreams(t, 3, func(stream scriptedStream) {
				stream.sendValue("a", 5)
				stream.sendCurrent(0)
				stream.sleep(millisecond)
				deliverState(stream)
			}, func(stream scriptedStream) {
				stream.sendValue("a", 5)
				stream.sendHeartbeats(time.Hour)
			}, func(stream scriptedStream) {
				stream.sendValue("a", 7)
				stream.sleep(millisecond)
				stream.sendHeartbeats(time.Hour)
			})
			watch := network.startWatch(t, "a")
			events, cause := collectEvents(watch, 2950*millisecond)
			if strings.Join(events, " ") != "a=5 current "+name+" disconnected" || !strings.Contains(fmt.Sprint(cause), "version 5") {
				t.Errorf("the events are %v with the cause %v, expected %s and the outdated version", events, cause, name)
			}
			expectEvents(t, watch, 10*time.Second, "a=7 disconnected current")
		})
	}
}

func TestWatchIsNotCurrentWithoutValidProof(t *testing.T) {
	for name, script := range map[string]func(scriptedStream){
		"a proxy delays every event by 3 s": func(stream scriptedStream) {
			for stream.sleep(3 * time.Second); stream.sleep(100 * millisecond); {
				stream.sendValue("a", 1)
				stream.sendCurrent(3 * time.Second)
			}
		},
		"current overtakes the first result": func(stream scriptedStream) { stream.sendHeartbeats(time.Hour) },
		"current has no time": func(stream scriptedStream) {
			stream.sendValue("a", 1)
			stream.sendText("event: current\ndata: {}\n\n")
		},
		"a proxy repeats a response": func(stream scriptedStream) { serveAllKeys(stream) },
		"another cluster answers":    func(stream scriptedStream) { serveAllKeys(stream) },
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 1, func(receivedRequest) behaviour {
				return func(writer http.ResponseWriter, request *http.Request) {
					header := map[string]string{"a proxy repeats a response": publicapi.RequestIDHeader, "another cluster answers": publicapi.ClusterIDHeader}[name]
					writer.Header().Set(header, strings.Repeat("f", 32))
					sendStream(script)(writer, request)
				}
			})
			events, cause := collectEvents(network.startWatch(t, "a"), time.Minute)
			if slices.Contains(events, "current") || cause == nil {
				t.Errorf("%s: the events are %v with the cause %v", name, events, cause)
			}
		})
	}
}

func TestWatchDiscardsTruncatedEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startStreams(t, 2, func(stream scriptedStream) { stream.sendText(formatChange("a", 9, "value")[:60]) }, serveAllKeys)
		expectEvents(t, network.startWatch(t, "a"), 5*time.Second, "a=1 current")
	})
}

func TestWatchGivesSlowConsumerTheNewestValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startStreams(t, 2, func(stream scriptedStream) {
			for version := 1; version <= 100; version++ {
				stream.sendValue("a", version)
				stream.sendCurrent(0)
				stream.sleep(100 * millisecond)
			}
			stream.sendHeartbeats(time.Hour)
		})
		watch := network.startWatch(t, "a")
		expectEvents(t, watch, 50*millisecond, "a=1 current")
		for _, expected := range []WatchStatus{StatusCurrent, StatusDisconnected, StatusDisconnected, StatusDisconnected, StatusDisconnected, StatusDisconnected} {
			if time.Sleep(2 * time.Second); watch.GetStatus() != expected {
				t.Errorf("the status is not %s", expected)
			}
		}
		expectEvents(t, watch, millisecond, "a=100 current")
		if count := len(network.getRequests()); count != 1 || watch.GetStatus() != StatusCurrent {
			t.Errorf("%d requests, and the status %s", count, watch.GetStatus())
		}
	})
}

func TestWatchExpiresDuringSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch := startStreams(t, 2, serveAllKeys).startWatch(t, "a")
		expectEvents(t, watch, time.Minute, "a=1 current")
		// The wall clock is now 1 h further ahead of the monotonic clock than at its last step.
		watch.clock.mutex.Lock()
		watch.clock.wallOffset -= time.Hour
		watch.clock.mutex.Unlock()
		if watch.GetStatus() != StatusDisconnected {
			t.Error("the watch is current after the suspension")
		}
		// The heartbeats of the old stream may be an hour old.
		expectEvents(t, watch, time.Second, "disconnected")
		if events, _ := collectEvents(watch, 5*time.Second); !slices.Contains(events, "current") {
			t.Errorf("the events are %v, expected a recovery", events)
		}
	})
}

func TestSuspensionClockIgnoresBackwardSteps(t *testing.T) {
	var clock suspensionClock
	for _, step := range [][3]int{{1, 1, 1}, {2, -100, 2}, {3, -89, 13}, {4, -88, 14}} {
		if actual := clock.combineTimes(time.Duration(step[0])*time.Second, time.Duration(step[1])*time.Second); actual != time.Duration(step[2])*time.Second {
			t.Errorf("the time is %v after %v", actual, step)
		}
	}
}

func TestWatchKeepsStreamDuringSlowDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startStreams(t, 20, func(stream scriptedStream) {
			for part := range slices.Chunk([]byte(formatChange("a", 1, strings.Repeat("x", MaxValueSize))), 16<<10) {
				stream.sendText(string(part))
				stream.sleep(time.Second)
			}
			stream.sendHeartbeats(time.Hour)
		})
		expectEvents(t, network.startWatch(t, "a"), 2*time.Minute, "disconnected a=1 current")
		if count := len(network.getRequests()); count != 1 {
			t.Errorf("%d requests, expected 1", count)
		}
	})
}

func TestWatchPassesFiveBlockedNodesWithinTenSeconds(t *testing.T) {
	for name, blockRequest := range map[string]behaviour{
		"all packets":                   dropRequest,
		"the packets after the headers": sendStream(func(stream scriptedStream) { stream.sleep(time.Hour) }),
		"the peers' packets": sendStream(func(stream scriptedStream) {
			stream.sleep(2 * time.Second)
			stream.sendText("event: end\ndata: {\"problem\":\"unavailable\"}\n\n")
		}),
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour {
				if request.index%5 != 0 {
					return blockRequest
				}
				return sendStream(func(stream scriptedStream) {
					stream.sendValue("a", 1+request.index)
					stream.sendHeartbeats(10 * time.Second)
					stream.sleep(time.Hour)
				})
			})
			// The last heartbeat is at 9 s.
			if events, _ := collectEvents(network.startWatch(t, "a"), 17100*millisecond); !slices.Contains(events, "a=6") {
				t.Errorf("%s: the events are %v, expected a=6", name, events)
			}
		})
	}
}

func TestWatchWaitsForSlowNodeThatHasAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startStreams(t, 20, func(stream scriptedStream) {
			stream.sleep(900 * millisecond)
			serveAllKeys(stream)
		})
		expectEvents(t, network.startWatch(t, "a"), 5*time.Second, "a=1 current")
		if count := len(network.getRequests()); count != 1 {
			t.Errorf("%d requests, expected 1", count)
		}
	})
}

func TestWatchSpreadsAndSlowsReconnections(t *testing.T) {
	const followerCount = 100
	for name, failAttempt := range map[string]behaviour{
		"refusal":     sendProblem(publicapi.ErrOverloaded, ""),
		"silence":     dropRequest,
		"short proof": sendStream(func(stream scriptedStream) { stream.sendCurrent(0) }),
	} {
		synctest.Test(t, func(t *testing.T) {
			var isDown atomic.Bool
			outage := time.Now().Add(9 * time.Second)
			network := startFakeNetwork(t, 50, func(receivedRequest) behaviour {
				if isDown.Load() {
					return failAttempt
				}
				return sendStream(func(stream scriptedStream) {
					stream.sendValue("a", 1)
					stream.sendHeartbeats(max(time.Until(outage), time.Millisecond))
				})
			})
			for range followerCount {
				network.startWatch(t, "a")
			}
			time.Sleep(time.Second)
			isDown.Store(true)
			time.Sleep(2 * time.Minute)
			counts, lateCount := map[time.Duration]int{}, 0
			for _, request := range network.getRequests()[followerCount:] {
				offset := request.receivedAt.Sub(outage)
				if counts[offset.Truncate(100*millisecond)]++; offset > time.Minute {
					lateCount++
				}
			}
			for offset, count := range counts {
				if count > followerCount/2 {
					t.Errorf("%s: %d attempts in the 100 ms from %v", name, count, offset)
				}
			}
			if rate := float64(lateCount) / followerCount / 52; rate < 0.15 || rate > 0.25 {
				t.Errorf("%s: each follower makes %.2f attempts a second, expected about 0.2", name, rate)
			}
		})
	}
}

func TestWatchWaitsForRetryAfter(t *testing.T) {
	for nodeCount, overload := range map[int]string{1: "", 20: publicapi.ClusterOverload} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, nodeCount, func(receivedRequest) behaviour {
				return func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Retry-After", "4")
					writer.Header().Set(publicapi.OverloadHeader, overload)
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
			})
			expectEvents(t, network.startWatch(t, "a"), 3900*millisecond, "disconnected")
			if count := len(network.getRequests()); count != 1 {
				t.Errorf("%d requests at %d nodes, expected 1", count, nodeCount)
			}
		})
	}
}

func TestWatchStaysCurrentAcrossStreamExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startStreams(t, 5, func(stream scriptedStream) {
			stream.sendValue("a", 1)
			stream.sendHeartbeats(30 * time.Minute)
			stream.sendText("event: future\ndata: {}\n\nevent: end\ndata: {}\n\n")
		})
		expectEvents(t, network.startWatch(t, "a"), 2*time.Hour, "a=1 current")
	})
}

func TestWatchDividesAndReplacesKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var openKeys sync.Map
		network := startStreams(t, 20, func(stream scriptedStream) {
			keys := stream.request.URL.Query()["key"]
			if len(keys) > publicapi.MaxBatchKeys || len(stream.request.URL.RawQuery) > publicapi.MaxBatchQuerySize {
				t.Errorf("the query has %d keys in %d bytes", len(keys), len(stream.request.URL.RawQuery))
			}
			openKeys.Store(stream.request, len(keys))
			defer openKeys.Delete(stream.request)
			stream.sleep(100 * millisecond)
			serveAllKeys(stream)
		})
		keys := []string{strings.Repeat("/", MaxKeySize), strings.Repeat("?", MaxKeySize)}
		for index := range 68 {
			keys = append(keys, fmt.Sprint("key", index))
		}
		watch := network.startWatch(t, keys...)
		if events, _ := collectEvents(watch, time.Second); len(events) != 71 || events[70] != "current" {
			t.Errorf("the events are %v, expected 70 changes and the status", events)
		}
		replaceKeys := func(keys []string, expectedEvents string, expectedRequestCount int) {
			requestCount, openCount := len(network.getRequests()), 0
			if err := watch.SetKeys(keys, map[string]uint64{"known": 1}); err != nil {
				t.Fatal(err)
			}
			events, _ := collectEvents(watch, 5*time.Second)
			openKeys.Range(func(_, count any) bool { openCount += count.(int); return true })
			if requestCount = len(network.getRequests()) - requestCount; strings.Join(events, " ") != expectedEvents || requestCount != expectedRequestCount || openCount != len(keys) {
				t.Errorf("%d keys: the events are %v, after %d requests, with %d open keys", len(keys), events, requestCount, openCount)
			}
		}
		replaceKeys(keys[:69], "", 1)
		replaceKeys(append(keys[:69], "known", "new"), "disconnected new=1 current", 1)
		if err := watch.SetKeys([]string{""}, nil); !errors.Is(err, ErrInvalidKey) {
			t.Errorf("an empty key gives %v", err)
		}
		replaceKeys(nil, "", 0)
		network.client.Close()
		if _, err := watch.Next(t.Context()); !errors.Is(err, ErrClosed) || watch.GetStatus() != StatusDisconnected {
			t.Errorf("after Close, the error is %v and the status %s", err, watch.GetStatus())
		}
	})
}
