package client

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchTraces(t *testing.T) {
	content, err := os.ReadFile("testdata/watch_traces.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, trace := range strings.Split(strings.TrimSpace(string(content)), "\n\n")[1:] {
		lines := strings.Split(trace, "\n")
		t.Run(lines[0], func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runWatchTrace(t, lines[1:]) }) })
	}
}

func parseTraceKey(text string) (key string, version int) {
	key, digits, _ := strings.Cut(text, "=")
	version, _ = strconv.Atoi(digits)
	return key, version
}

// tracedStream queues the writes of a trace for the handler's goroutine, which owns the response.
type tracedStream struct {
	query  string
	writes chan func(scriptedStream)
}

func runWatchTrace(t *testing.T, steps []string) {
	streams := make(chan tracedStream, len(steps))
	watch := startStreams(t, 2, func(stream scriptedStream) {
		writes := make(chan func(scriptedStream), len(steps))
		streams <- tracedStream{stream.request.URL.RawQuery, writes}
		for {
			select {
			case write := <-writes:
				write(stream)
			case <-stream.request.Context().Done():
				return
			}
		}
	}).startWatch(t)
	var stream tracedStream
	for _, step := range steps {
		verb, argument, _ := strings.Cut(step, " ")
		milliseconds, _ := strconv.Atoi(argument)
		actual := argument
		switch verb {
		case "keys":
			keys, versions := strings.Fields(argument), map[string]uint64{}
			for index, text := range keys {
				key, version := parseTraceKey(text)
				keys[index], versions[key] = key, uint64(version)
			}
			if err := watch.SetKeys(keys, versions); err != nil {
				t.Fatal(err)
			}
		case "accept":
			select {
			case stream = <-streams:
				actual = stream.query
			case <-time.After(maxReconnectionJitter + millisecond):
				actual = "no stream"
			}
		case "change":
			if key, version := parseTraceKey(argument); version == 0 {
				stream.writes <- func(s scriptedStream) { s.sendAbsence(key) }
			} else {
				stream.writes <- func(s scriptedStream) { s.sendValue(key, version) }
			}
		case "proof":
			stream.writes <- func(s scriptedStream) { s.sendCurrent(time.Duration(milliseconds) * millisecond) }
		case "sleep":
			stream.writes <- func(s scriptedStream) { s.sendText(":" + strings.Repeat(" ", 3*minStreamRate) + "\n\n") }
			time.Sleep(time.Duration(milliseconds) * millisecond)
		case "update":
			ctx, cancel := context.WithTimeout(t.Context(), millisecond)
			update, _ := watch.Next(ctx)
			cancel()
			actual = ""
			for _, change := range update.Changes {
				actual += fmt.Sprintf("%s=%d ", change.Key, change.Version)
			}
			actual += string(update.Status)
		case "status":
			actual = string(watch.GetStatus())
		default:
			actual = "an unknown step"
		}
		if actual != argument {
			t.Fatalf("step %q has the result %q", step, actual)
		}
		synctest.Wait()
	}
}

func TestGracePeriodEndsWithTheProofBeforeTheChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch := startStreams(t, 1, func(stream scriptedStream) {
			stream.sendValue("a", 1)
			stream.sendCurrent(0)
			stream.sleep(time.Second)
			stream.sendValue("a", 2)
			stream.sendHeartbeats(time.Hour)
		}).startWatch(t, "a")
		expectEvents(t, watch, millisecond, "a=1 current")
		time.Sleep(2*time.Second - millisecond)
		if update, _ := watch.Next(t.Context()); update.GracePeriod != maxProofAge-2*time.Second {
			t.Errorf("the update is %+v, expected a grace period of 900ms", update)
		}
	})
}
