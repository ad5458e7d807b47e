package httpapi

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/admission"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

const directShardCount = 16

// directFixture calls the public handler with no socket, so it runs in virtual time and with any number of addresses.
type directFixture struct {
	*testing.T
	backend *fakebackend.Backend
	handler *publicHandler
	table   *connectionTable
	flood   sync.WaitGroup
}

func runDirect(t *testing.T, test func(*directFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &directFixture{T: t, backend: fakebackend.New(), table: newConnectionTable(10000)}
		config := Config{Genesis: wire.Genesis{ShardCount: directShardCount}}
		f.handler = newPublicHandler(&nodeAccess{lifetime: t.Context(), backend: f.backend, allowPlaintextTokens: true}, config, newRequestMetrics())
		for key, size := range map[string]int{"small": 10_000, "medium": 100_000, "large": wire.MaxValueSize} {
			_, err := f.backend.WriteNow(api.WriteRequest{Key: key, Value: make([]byte, size)})
			requireNoError(t, err)
		}
		test(f)
		f.flood.Wait()
	})
}

func (f *directFixture) newRequest(client int, method, key string, headers ...string) *request {
	connection := f.table.add(&fakeSocket{remote: fmt.Sprintf("10.0.%d.%d", client/256, client%256)}, time.Now())
	fields := http.Header{}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		fields.Add(name, value)
	}
	return &request{origin: origin{connection: connection, arrivedAt: time.Now()}, method: method, target: []byte("/v1/kv/" + key), headers: netHTTPHeaders(fields), body: http.NoBody}
}

// serveRequest returns the status, once a client that takes receiveDuration has received the response.
func (f *directFixture) serveRequest(request *request, receiveDuration time.Duration) int {
	result := f.handler.serveRequest(request)
	if time.Sleep(receiveDuration); result.onSent != nil {
		result.onSent()
	}
	return result.status
}

// startFlood returns once each of count requests is blocked or complete.
func (f *directFixture) startFlood(count int, receiveDuration time.Duration, newRequest func(index int) *request) {
	for index := range count {
		f.flood.Go(func() { f.serveRequest(newRequest(index), receiveDuration) })
	}
	synctest.Wait()
}

func (f *directFixture) expectImmediateStatus(request *request, expected int) {
	f.Helper()
	startedAt := time.Now()
	if status := f.serveRequest(request, 0); status != expected || time.Since(startedAt) > 0 {
		f.Errorf("%s %s: expected status %d at once, got %d after %v", request.method, request.target, expected, status, time.Since(startedAt))
	}
}

func TestLargeValuesAreFetchedOnlyWithinTheirBudgets(t *testing.T) {
	runDirect(t, func(f *directFixture) {
		var fetchingCount, fetchCount atomic.Int64
		f.backend.OnRead = func(request api.ReadRequest, done func(api.ReadResult, error)) {
			result := f.backend.ReadNow(request)
			if request.Key == "large" {
				result.FetchValue = func(_ time.Duration, done func(api.ReadResult, error)) {
					if fetchCount.Add(1); fetchingCount.Add(1) > 10 {
						f.Error("more than 10 MiB are on their way")
					}
					time.AfterFunc(10*time.Millisecond, func() {
						fetchingCount.Add(-1)
						done(api.ReadResult{Version: 1}, nil)
					})
				}
			}
			done(result, nil)
		}
		f.startFlood(600, 8*time.Second, func(index int) *request { return f.newRequest(index, "GET", "large") })
		f.expectImmediateStatus(f.newRequest(0, "GET", "small"), 200)
		f.expectImmediateStatus(f.newRequest(0, "GET", "medium"), 200)
		if f.flood.Wait(); fetchCount.Load() != 32 {
			f.Errorf("expected 32 MiB to be fetched for 600 slow readers, got %d", fetchCount.Load())
		}
		if status := f.serveRequest(f.newRequest(0, "GET", "large"), 0); status != 200 {
			f.Errorf("status %d after the flood", status)
		}
	})
}

func TestSlowDownloadersDelayNoOtherClient(t *testing.T) {
	for requestCount, clientCount := range map[int]int{12: 12, 600: 1} {
		runDirect(t, func(f *directFixture) {
			f.startFlood(requestCount, 8*time.Second, func(index int) *request { return f.newRequest(index%clientCount, "GET", "large") })
			for _, key := range []string{"small", "medium", "large"} {
				f.expectImmediateStatus(f.newRequest(clientCount, "GET", key), 200)
			}
		})
	}
}

func TestResponseWithoutAValueFetchesNone(t *testing.T) {
	runDirect(t, func(f *directFixture) {
		f.expectImmediateStatus(f.newRequest(0, "GET", "large", `If-Match: "99"`), 412)
		f.expectImmediateStatus(f.newRequest(0, "GET", "large", `If-None-Match: "1", "2", "3", "99"`), 304)
		f.expectImmediateStatus(f.newRequest(0, "HEAD", "large"), 200)
		f.expectImmediateStatus(f.newRequest(0, "GET", "large", "If-Match: *"), 200)
		if f.backend.FetchCount != 1 {
			f.Errorf("expected one fetch, got %d", f.backend.FetchCount)
		}
	})
}

func TestUnknownTokensDelayNoKnownToken(t *testing.T) {
	runDirect(t, func(f *directFixture) {
		f.backend.OnUnknownToken = func(done func(wire.Token, error)) {
			time.AfterFunc(time.Second, func() { done(wire.Token{}, api.ErrUnauthenticated) })
		}
		newUnknownRequest := func(index int) *request {
			return f.newRequest(index, "PUT", "a", fmt.Sprint("Authorization: Bearer x", index))
		}
		f.startFlood(300, 0, newUnknownRequest)
		f.expectImmediateStatus(newUnknownRequest(300), 503)
		f.expectImmediateStatus(f.newRequest(0, "PUT", "a", adminAuthorization), 200)
	})
}

func TestShardThatIsDownDelaysNoOtherShard(t *testing.T) {
	for _, clientCount := range []int{1, 2500} {
		runDirect(t, func(f *directFixture) {
			f.backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
				time.AfterFunc(api.ReadTimeout, func() { done(api.ReadResult{}, api.ErrUnavailable) })
			}
			f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
				time.AfterFunc(api.WriteTimeout, func() { done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrUnavailable) })
			}
			f.startFlood(2500, 0, func(index int) *request { return f.newRequest(index%clientCount, "GET", "down") })
			f.startFlood(1200, 0, func(index int) *request { return f.newRequest(index%clientCount, "PUT", "down", adminAuthorization) })
			f.backend.Submit(func(api.Operations) { f.backend.OnRead, f.backend.OnWrite = nil, nil })
			f.expectImmediateStatus(f.newRequest(0, "GET", "small"), 200)
			f.expectImmediateStatus(f.newRequest(0, "PUT", "small", adminAuthorization), 200)
		})
	}
}

func TestTokenAtItsLimitDelaysNoOtherTokenAndNoSmallWrite(t *testing.T) {
	runDirect(t, func(f *directFixture) {
		newLargePut := func(secret string) *request {
			request := f.newRequest(0, "PUT", "newsroom/a", "Authorization: Bearer "+secret)
			request.contentLength, request.body = wire.MaxValueSize, strings.NewReader(strings.Repeat("v", wire.MaxValueSize))
			return request
		}
		f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			time.AfterFunc(api.WriteTimeout, func() { done(api.WriteResult{Outcome: api.OutcomeSaved, Version: 1}, nil) })
		}
		f.startFlood(40, 0, func(int) *request { return newLargePut(fakebackend.AdminSecret) })
		f.backend.Submit(func(api.Operations) { f.backend.OnWrite = nil })
		f.expectImmediateStatus(newLargePut(fakebackend.NewsroomSecret), 200)
		f.expectImmediateStatus(f.newRequest(0, "PUT", "newsroom/a", adminAuthorization), 200)
	})
}

func TestRequestCarriesItsOriginOrExpires(t *testing.T) {
	runDirect(t, func(f *directFixture) {
		var origins []api.Origin
		f.backend.OnRead = func(request api.ReadRequest, done func(api.ReadResult, error)) {
			origins = append(origins, request.Origin)
			done(f.backend.ReadNow(request), nil)
		}
		f.backend.OnWrite = func(request api.WriteRequest, done func(api.WriteResult, error)) {
			origins = append(origins, request.Origin)
			done(f.backend.WriteNow(request))
		}
		for _, test := range []struct {
			client, status int
			method         string
			age            time.Duration
		}{{1, 200, "GET", maxReadAge - 1}, {1, 503, "GET", maxReadAge}, {1, 200, "PUT", maxWriteAge - 1}, {1, 503, "PUT", maxWriteAge}, {2, 200, "GET", 0}} {
			request := f.newRequest(test.client, test.method, "small", adminAuthorization)
			time.Sleep(test.age)
			f.expectImmediateStatus(request, test.status)
		}
		if len(origins) != 3 || origins[0].Age != maxReadAge-1 || origins[1].Age != maxWriteAge-1 ||
			origins[0].Client != origins[1].Client || origins[0].Client == origins[2].Client {
			f.Errorf("the backend received %+v", origins)
		}
	})
}

func TestClientsThatNeverReadLoseTheirConnectionsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(800)
		for index := range 800 {
			clientSocket, serverSocket := net.Pipe()
			defer func() { _ = clientSocket.Close() }()
			connection := table.add(&fakeSocket{Conn: serverSocket, remote: fmt.Sprintf("2001:db8:%x::1", index)}, time.Now())
			connection.startRequest()
			go func() { _, _ = connection.Write([]byte("response")) }()
		}
		if table.add(&fakeSocket{remote: "192.0.2.1"}, time.Now()) != nil {
			t.Error("a connection was evicted before it had stalled")
		}
		time.Sleep(evictableDuration)
		if table.add(&fakeSocket{remote: "192.0.2.1"}, time.Now()) == nil {
			t.Error("stalled connections exclude a new client")
		}
		if table.evictStalled(time.Now()); table.getCount() != 1 {
			t.Errorf("expected only the new connection to remain, got %d", table.getCount())
		}
	})
}

func TestConnectionsFollowTheMemoryInUse(t *testing.T) {
	table, now := newConnectionTable(1600), time.Now()
	var collectionCount uint64
	for _, test := range []struct{ connectionSize, minCount, maxCount int }{{200 << 10, 350, 450}, {1 << 30, 100, 100}, {10 << 10, 1600, 1600}} {
		table.guard.readMemory = func() memoryUsage {
			collectionCount++
			return memoryUsage{liveSize: uint64(len(table.connections) * test.connectionSize), limit: 100 << 20, collectionCount: collectionCount}
		}
		for range 2000 {
			now = now.Add(evictableDuration)
			table.add(&fakeSocket{remote: "192.0.2.1"}, now)
		}
		if count := table.getCount(); count < test.minCount || count > test.maxCount {
			t.Errorf("%+v: the table has %d connections", test, count)
		}
	}
}

func TestHTTP2StreamsWithAZeroWindowCountAgainstTheLimit(t *testing.T) {
	f := startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())}, func(server *Server) {
		server.public.netHTTP.streams = admission.NewPool[clientAddress, *connection](9)
	})
	connection := f.dialRawHTTP2(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	counts := make(map[http2.FrameType]int)
	for index := range maxStreamsPerConnection {
		connection.sendHeaders(uint32(2*index+1), "GET", "/v1/kv/a", true)
		for counts[http2.FrameHeaders]+counts[http2.FrameRSTStream] <= index {
			frame, err := connection.ReadFrame()
			requireNoError(t, err)
			counts[frame.Header().Type]++
		}
	}
	if counts[http2.FrameHeaders] != 4 {
		t.Errorf("expected the first stream and a third of the limit to be served, got %v", counts)
	}
	f.send("GET", "/v1/kv/a", "").expectStatus(404)
}

// With a round trip of 100 ms, the windows must let 12 of the largest values through in a second.
func TestHTTP2WindowsSuitConcurrentUploads(t *testing.T) {
	connection := startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())}).dialRawHTTP2()
	var streamWindow, connectionWindow uint32
	for streamWindow == 0 || connectionWindow == 0 {
		frame, err := connection.ReadFrame()
		requireNoError(t, err)
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			value, _ := frame.Value(http2.SettingInitialWindowSize)
			streamWindow += value
		case *http2.WindowUpdateFrame:
			connectionWindow = frame.Increment
		}
	}
	if 10*streamWindow < wire.MaxValueSize || connectionWindow < 12*streamWindow {
		t.Errorf("the windows are %d bytes for a stream and %d for the connection", streamWindow, connectionWindow)
	}
}

// useTestPacers installs pacers that admit all work until saturatePacer, and then refuse it at once.
func useTestPacers(t testing.TB) func(*Server) {
	newPacer := func() *admission.Pacer[clientAddress] {
		return admission.NewPacer[clientAddress](admission.PacerConfig{Quantum: 1000, MaxRefusals: 1, Yield: func() {
			if runtime.Gosched(); t.Context().Err() != nil {
				runtime.Goexit()
			}
		}})
	}
	return func(server *Server) {
		server.public.connections.pacers = &pacers{newPacer(), newPacer(), newPacer(), newPacer()}
	}
}

func saturatePacer(pacer *admission.Pacer[clientAddress]) { pacer.Admit(clientAddress{}, 1<<60) }

func TestHandshakeOverloadLeavesOpenConnectionsServed(t *testing.T) {
	f := startFixture(t, Config{PublicTLS: writeCertificate(t, t.TempDir())}, useTestPacers(t))
	f.send("GET", "/v1/kv/a", "").expectStatus(404)
	table := f.server.public.connections
	saturatePacer(table.pacers.handshakes)
	_, err := (&tls.Dialer{Config: f.transport.TLSClientConfig}).DialContext(t.Context(), "tcp", f.server.GetPublicAddress())
	if err == nil || table.refusedHandshakeCount.Load() != 1 {
		t.Errorf("expected one refused handshake, got %d and error %v", table.refusedHandshakeCount.Load(), err)
	}
	f.send("GET", "/v1/kv/a", "").expectStatus(404)
}

func TestReadOverloadLeavesWritesAndHealthChecksServed(t *testing.T) {
	f := startFixture(t, Config{}, useTestPacers(t))
	saturatePacer(f.server.public.connections.pacers.anonymousRequests)
	for _, target := range []string{"/v1/kv/a", "/v1/batch?key=a", publicapi.EndpointsPath} {
		f.send("GET", target, "").expectProblem(publicapi.ErrOverloaded, "").expectHeader("Retry-After", "1")
	}
	f.send("GET", "/livez", "").expectStatus(200)
	f.send("PUT", "/v1/kv/a", "v", adminAuthorization).expectStatus(200)
	saturatePacer(f.server.public.connections.pacers.tokenRequests)
	f.send("PUT", "/v1/kv/a", "w", adminAuthorization, newWriteIDHeader()).expectProblem(publicapi.ErrOverloaded, api.OutcomeNotAttempted)
}
