package publichandler

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

// openWatch is both ends of a stream: the test plays the node through request.Follower, and reads the response.
type openWatch struct {
	*fixture
	request   api.WatchRequest
	response  *http.Response
	reader    *bufio.Reader
	isStopped chan struct{}
}

func (f *fixture) openWatch(query string) *openWatch {
	f.Helper()
	w := &openWatch{fixture: f, isStopped: make(chan struct{})}
	if f.Transport.HTTP2 == nil {
		// The default window would take several values of the maximum size.
		f.Transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	}
	f.ConfigureBackend(func() {
		f.Backend.OnWatch = func(request api.WatchRequest) (func(), error) {
			w.request = request
			return func() { close(w.isStopped) }, nil
		}
	})
	ctx, cancel := context.WithTimeout(context.Background(), apitest.Timeout)
	f.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.BaseURL+publicapi.WatchPath+"?"+query, nil)
	apitest.RequireNoError(f, err)
	w.response, err = f.Transport.RoundTrip(request) //nolint:bodyclose // cancel closes it.
	apitest.RequireNoError(f, err)
	if w.reader = bufio.NewReader(w.response.Body); w.response.StatusCode != http.StatusOK {
		f.Fatalf("status %d, expected 200", w.response.StatusCode)
	}
	// This orders the write of request before the test's reads.
	f.ConfigureBackend(func() {})
	return w
}

func (w *openWatch) sendChange(keyIndex int, version wire.Version, value string) {
	state := &api.KeyState{Key: w.request.Keys[keyIndex].Key, Version: version, Value: []byte(value)}
	w.ConfigureBackend(func() { w.request.Follower.HandleChange(keyIndex, state) })
}

func (w *openWatch) sendProof(asOf time.Duration) {
	w.ConfigureBackend(func() {
		w.request.Follower.HandleCurrent(api.WatchProof{AsOf: asOf, Resume: []byte{0xfb, 0xff}})
	})
}

var eventPattern = regexp.MustCompile(`^(?:retry: \d+\n)?event: (\w+)\ndata: (.*)\n\n$`)

func (w *openWatch) readEvent() (name, data string) {
	w.Helper()
	var text strings.Builder
	for line := ""; line != "\n"; text.WriteString(line) {
		var err error
		line, err = w.reader.ReadString('\n')
		apitest.RequireNoError(w, err)
	}
	match := eventPattern.FindStringSubmatch(text.String())
	if match == nil {
		w.Fatalf("malformed event %.200q", text.String())
	}
	return match[1], match[2]
}

func (w *openWatch) expectEvent(expectedName, expectedData string) {
	w.Helper()
	if name, data := w.readEvent(); name != expectedName || data != expectedData {
		w.Fatalf("got the event %s with %.200s, expected %s with %.200s", name, data, expectedName, expectedData)
	}
}

func (w *openWatch) expectClose() {
	w.Helper()
	if rest, err := io.ReadAll(w.reader); len(rest) > 0 || err != nil {
		w.Fatalf("after the last event: %.200q and error %v", rest, err)
	}
	w.waitForStop()
}

func (w *openWatch) waitForStop() {
	w.Helper()
	select {
	case <-w.isStopped:
	case <-time.After(apitest.Timeout):
		w.Fatal("the node's watch was not stopped")
	}
}

// stallWatch leaves version 1 of the first key partly sent, because it exceeds the connection's buffers, and version 2 unsent.
func (w *openWatch) stallWatch() (lastVersion wire.Version) {
	w.Helper()
	value := strings.Repeat("x", wire.MaxValueSize)
	w.sendChange(0, 1, value)
	_, err := w.reader.Peek(1)
	apitest.RequireNoError(w, err)
	w.sendChange(0, 2, value)
	return 2
}

func TestWatchSendsEvents(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		w := f.openWatch("request_id=r1&key=a%26b&if_none_match=7&key=%FF&key=a%26b&if_none_match=8&key=c&if_none_match=0&resume=AQI")
		expectedKeys := []api.WatchedKey{{Key: "a&b", KnownVersion: 7, HasKnownVersion: true}, {Key: "\xff"}, {Key: "c", HasKnownVersion: true}}
		if !reflect.DeepEqual(w.request.Keys, expectedKeys) || string(w.request.Resume) != "\x01\x02" {
			f.Errorf("the node got %+v", w.request)
		}
		for name, expected := range map[string]string{
			"Content-Type": "text/event-stream", "X-Accel-Buffering": "no", "Access-Control-Allow-Origin": "*",
			publicapi.RequestIDHeader: "r1", "Content-Length": "", publicapi.SizeHeader: "",
		} {
			if value := w.response.Header.Get(name); value != expected {
				f.Errorf("%s: %q, expected %q", name, value, expected)
			}
		}
		w.sendChange(0, 9, "two\r\n\nevent: current\n")
		w.expectEvent("change", `{"key":"a&b","status":200,"version":"9","value":"two\r\n\nevent: current\n"}`)
		w.sendChange(1, 0, "")
		w.expectEvent("change", `{"key_base64":"/w==","status":404,"problem":"urn:shiftkv:problem:not-found"}`)
		w.sendProof(time.Minute + 1999*time.Microsecond)
		w.expectEvent("current", `{"as_of_ms":60001,"resume":"-_8"}`)
		for version, size := range []int{0, maxCopiedEventBytes - 100, maxCopiedEventBytes, 2 * listener.EventBufferSize, wire.MaxValueSize} {
			value := strings.Repeat("v", size)
			w.sendChange(2, wire.Version(version+1), value)
			w.sendProof(time.Minute)
			w.expectEvent("change", fmt.Sprintf(`{"key":"c","status":200,"version":"%d","value":%q}`, version+1, value))
			w.expectEvent("current", `{"as_of_ms":60000,"resume":"-_8"}`)
		}
		f.ConfigureBackend(func() { w.request.Follower.HandleEnd(api.ErrUnavailable, 2) })
		w.expectEvent("end", `{"problem":"urn:shiftkv:problem:unavailable","shard":2}`)
		w.expectClose()
	})
}

func TestWatchRefusals(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for _, query := range []string{
		"", "?", "?resume=AQI", "?key=a&b", "?key=a&if_none_match=x", "?key=a&resume=AQI&key=b",
		"?key=a&resume=" + strings.Repeat("A", publicapi.MaxWatchResumeSize+1), "?key=a" + strings.Repeat("&key=a", publicapi.MaxBatchKeys),
	} {
		f.Send("GET", publicapi.WatchPath+query, "").ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	f.Send("GET", "/v1/watch?key=", "").ExpectProblem(publicapi.ErrInvalidKey, "")
	f.Send("POST", "/v1/watch?key=a", "").ExpectProblem(publicapi.ErrMethodNotAllowed, "")
	f.Send("GET", "/v1/watch?key=a&resume=%%%", "").ExpectStatus(http.StatusOK)
	f.ConfigureBackend(func() {
		f.Backend.OnWatch = func(api.WatchRequest) (func(), error) { return nil, api.ErrOverloaded }
	})
	f.Send("GET", "/v1/watch?key=a", "").ExpectProblem(publicapi.ErrOverloaded, "").ExpectHeader("Retry-After", "1")
}

func TestWatchStopsWhenTheFollowerLeaves(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		w := f.openWatch("key=a")
		apitest.RequireNoError(f, w.response.Body.Close())
		w.waitForStop()
	})
}

// A proof must not overtake a change, and a slow follower must not lose the last change.
func TestSlowFollowerGetsTheNewestStatesBeforeAProof(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		w := f.openWatch("key=a&key=b")
		stalledVersion := w.stallWatch()
		const lastVersion = 1000
		for version := stalledVersion + 1; version <= lastVersion; version++ {
			w.sendChange(0, version, "a")
			w.sendChange(1, version, "b")
			w.sendProof(time.Duration(version) * time.Second)
		}
		versions, eventCount := map[string]uint64{}, 0
		name, data := w.readEvent()
		for ; name == "change"; name, data = w.readEvent() {
			var result publicapi.BatchResult
			apitest.RequireNoError(f, json.Unmarshal([]byte(data), &result))
			versions[result.Text], eventCount = result.Version, eventCount+1
		}
		if versions["a"] != lastVersion || versions["b"] != lastVersion || !strings.Contains(data, `"as_of_ms":1000000,`) || eventCount > int(stalledVersion)+1 {
			f.Errorf("the proof %s followed %d changes up to %v, after a stall at version %d", data, eventCount, versions, stalledVersion)
		}
	})
}

func TestExpiredProofIsNotSent(t *testing.T) {
	stream := newWatchStream(nil, nil, 1)
	stream.startedAt = time.Now().Add(-time.Minute - api.MaxProofAge)
	stream.HandleCurrent(api.WatchProof{AsOf: time.Minute})
	if data, _ := stream.TakeBytes(nil); len(data) > 0 {
		t.Errorf("the stream sent %q", data)
	}
}

func TestChangeIsEncodedOnce(t *testing.T) {
	state, buffer := &api.KeyState{Key: "a", Version: 1, Value: []byte("value")}, make([]byte, 0, listener.EventBufferSize)
	stream := newWatchStream(nil, nil, 1)
	stream.startedAt = time.Now()
	allocationCount := testing.AllocsPerRun(100, func() {
		stream.HandleChange(0, state)
		stream.HandleCurrent(api.WatchProof{AsOf: time.Minute, Resume: buffer[:40]})
		if data, _ := stream.TakeBytes(buffer); bytes.Count(data, []byte("event: ")) != 2 {
			t.Fatalf("one write has %q, expected the change and the proof", data)
		}
	})
	if allocationCount > 0 || state.Value != nil {
		t.Errorf("%v allocations for a delivery, and the value %q remains", allocationCount, state.Value)
	}
}

func TestSlowFollowersShareABudgetForLargeEvents(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.handler.largeEvents = newEventBudget(3 * wire.MaxValueSize)
	stalled, refused := f.openWatch("key=a"), f.openWatch("key=a")
	stalled.stallWatch()
	refused.sendChange(0, 1, strings.Repeat("x", wire.MaxValueSize))
	refused.expectEvent("end", `{"problem":"urn:shiftkv:problem:overloaded"}`)
	apitest.RequireNoError(f, stalled.response.Body.Close())
	stalled.waitForStop()
	admitted := f.openWatch("key=a")
	admitted.sendChange(0, 1, strings.Repeat("x", wire.MaxValueSize))
	if name, _ := admitted.readEvent(); name != "change" {
		t.Errorf("got the event %s after the stalled follower left", name)
	}
}

func TestFastFollowerDoesNotPayForSlowOnesOfAnotherClient(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a second loopback address")
	}
	f := startFixture(t, fixtureConfig{})
	// One client can pay for two of these events.
	f.handler.largeEvents = newEventBudget(5 * wire.MaxValueSize)
	// A buffer that has grown would take a whole event before the stalled follower has started it.
	f.Transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(128 << 10)
	}
	fast := f.openWatch("key=a")
	f.Transport = f.Transport.Clone()
	f.Transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext
	var stalled *openWatch
	for version := range wire.Version(3) {
		stalled = f.openWatch("key=a")
		state := &api.KeyState{Key: "a", Version: 1 + version, Value: bytes.Repeat([]byte("x"), wire.MaxValueSize)}
		for _, w := range []*openWatch{fast, stalled} {
			f.ConfigureBackend(func() { w.request.Follower.HandleChange(0, state) })
			if prefix, err := w.reader.Peek(len("event: change")); string(prefix) != "event: change" {
				t.Fatalf("version %d starts with %q: %v", state.Version, prefix, err)
			}
		}
		fast.readEvent()
	}
	stalled.waitForStop()
}

func TestStopEndsWatchesAtOnce(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		idle := f.openWatch("key=a")
		f.Transport = f.Transport.Clone()
		stalled := f.openWatch("key=a")
		stalled.stallWatch()
		// That is less than the timeout of a write.
		ctx, cancel := context.WithTimeout(f.Context(), 10*time.Second)
		defer cancel()
		apitest.RequireNoError(f, f.listener.Shutdown(ctx))
		idle.expectEvent("end", `{"problem":"urn:shiftkv:problem:not-ready"}`)
		idle.expectClose()
		stalled.waitForStop()
	})
}

func TestIdleWatchHasNoGoroutine(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the poller")
	}
	const watchCount = 200
	f := startFixture(t, fixtureConfig{})
	f.ConfigureBackend(func() {
		f.Backend.OnWatch = func(request api.WatchRequest) (func(), error) {
			request.Follower.HandleCurrent(api.WatchProof{AsOf: time.Minute})
			return func() {}, nil
		}
	})
	startCount := runtime.NumGoroutine()
	for range watchCount {
		_, err := f.DialRaw().Write("GET /v1/watch?key=a HTTP/1.1\r\nHost: test\r\n\r\n").Reader.ReadString('}')
		apitest.RequireNoError(t, err)
	}
	if addedCount := runtime.NumGoroutine() - startCount; addedCount > watchCount/4 {
		t.Errorf("%d watches added %d goroutines", watchCount, addedCount)
	}
}

func TestHTTP2ConnectionThatIsFullOfWatchesRedirectsOtherRequests(t *testing.T) {
	const streamLimit = 32
	f := startFixture(t, fixtureConfig{TLS: apitest.WriteCertificate(t, t.TempDir())})
	// Like a browser, this transport waits for a free stream instead of opening another connection.
	f.Transport.HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true}
	isReadOnNewConnection := func() (isNew bool) {
		ctx, cancel := context.WithTimeout(t.Context(), apitest.Timeout)
		defer cancel()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isNew = !info.Reused }})
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.BaseURL+"/v1/kv/a", nil)
		apitest.RequireNoError(t, err)
		response, err := f.Transport.RoundTrip(request)
		apitest.RequireNoError(t, err)
		apitest.RequireNoError(t, response.Body.Close())
		return isNew
	}
	firstWatch := f.openWatch("key=a")
	for range streamLimit - 2 {
		f.openWatch("key=a")
	}
	if isReadOnNewConnection() {
		t.Error("a read needed a second connection although the first had a free stream")
	}
	f.openWatch("key=a")
	if !isReadOnNewConnection() {
		t.Errorf("a read shared a connection with %d watches", streamLimit)
	}
	firstWatch.sendChange(0, 7, "value")
	if name, _ := firstWatch.readEvent(); name != "change" {
		t.Errorf("the first watch got the event %s, expected change", name)
	}
}
