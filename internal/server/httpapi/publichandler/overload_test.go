package publichandler

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

const directShardCount = 16

// directFixture calls the public handler with no socket, so it runs in virtual time and with any number of addresses.
type directFixture struct {
	*testing.T
	backend *fakebackend.Backend
	handler *Handler
	table   *listener.ConnectionTable
	flood   sync.WaitGroup
}

func runDirect(t *testing.T, test func(*directFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &directFixture{T: t, backend: fakebackend.New(), table: listener.NewConnectionTable(10000)}
		node := nodeaccess.New(t.Context(), f.backend, wire.Genesis{ShardCount: directShardCount}, true)
		f.handler = New(node, Config{}, listener.NewRequestMetrics())
		for key, size := range map[string]int{"small": 10_000, "medium": 100_000, "large": wire.MaxValueSize} {
			_, err := f.backend.WriteNow(api.WriteRequest{Key: key, Value: make([]byte, size)})
			apitest.RequireNoError(t, err)
		}
		test(f)
		f.flood.Wait()
	})
}

func (f *directFixture) newRequest(client int, method, key string, headers ...string) *listener.Request {
	connection := f.table.Add(&apitest.FakeSocket{Remote: fmt.Sprintf("10.0.%d.%d", client/256, client%256)}, time.Now())
	fields := http.Header{"Content-Length": {"0"}}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		fields.Add(name, value)
	}
	return &listener.Request{Origin: listener.Origin{Connection: connection, ArrivedAt: time.Now()}, Method: method, Target: []byte("/v1/kv/" + key), Headers: listener.NetHTTPHeaders(fields), Body: http.NoBody}
}

// ServeRequest returns the status, once a client that takes receiveDuration has received the response.
func (f *directFixture) serveRequest(request *listener.Request, receiveDuration time.Duration) int {
	result := f.handler.ServeRequest(request)
	if time.Sleep(receiveDuration); result.OnSent != nil {
		result.OnSent()
	}
	return result.Status
}

// startFlood returns once each of count requests is blocked or complete.
func (f *directFixture) startFlood(count int, receiveDuration time.Duration, newRequest func(index int) *listener.Request) {
	for index := range count {
		f.flood.Go(func() { f.serveRequest(newRequest(index), receiveDuration) })
	}
	synctest.Wait()
}

func (f *directFixture) expectImmediateStatus(request *listener.Request, expected int) {
	f.Helper()
	startedAt := time.Now()
	if status := f.serveRequest(request, 0); status != expected || time.Since(startedAt) > 0 {
		f.Errorf("%s %s: expected status %d at once, got %d after %v", request.Method, request.Target, expected, status, time.Since(startedAt))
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
		f.startFlood(600, 8*time.Second, func(index int) *listener.Request { return f.newRequest(index, "GET", "large") })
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
			f.startFlood(requestCount, 8*time.Second, func(index int) *listener.Request { return f.newRequest(index%clientCount, "GET", "large") })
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
		newUnknownRequest := func(index int) *listener.Request {
			return f.newRequest(index, "PUT", "a", fmt.Sprint("Authorization: Bearer x", index))
		}
		f.startFlood(300, 0, newUnknownRequest)
		f.expectImmediateStatus(newUnknownRequest(300), 503)
		f.expectImmediateStatus(f.newRequest(0, "PUT", "a", apitest.AdminAuthorization), 200)
	})
}

func TestShardThatIsDownDelaysNoOtherShard(t *testing.T) {
	for _, clientCount := range []int{1, 2500} {
		runDirect(t, func(f *directFixture) {
			f.backend.OnRead = func(_ api.ReadRequest, done func(api.ReadResult, error)) {
				time.AfterFunc(api.ReadTimeout, func() { f.backend.Submit(func(api.Operations) { done(api.ReadResult{}, api.ErrUnavailable) }) })
			}
			f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
				time.AfterFunc(api.WriteTimeout, func() { done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrUnavailable) })
			}
			f.startFlood(2500, 0, func(index int) *listener.Request { return f.newRequest(index%clientCount, "GET", "down") })
			f.startFlood(1200, 0, func(index int) *listener.Request {
				return f.newRequest(index%clientCount, "PUT", "down", apitest.AdminAuthorization)
			})
			f.backend.Submit(func(api.Operations) { f.backend.OnRead, f.backend.OnWrite = nil, nil })
			f.expectImmediateStatus(f.newRequest(0, "GET", "small"), 200)
			f.expectImmediateStatus(f.newRequest(0, "PUT", "small", apitest.AdminAuthorization), 200)
		})
	}
}

func TestTokenAtItsLimitDelaysNoOtherTokenAndNoSmallWrite(t *testing.T) {
	runDirect(t, func(f *directFixture) {
		newLargePut := func(secret string) *listener.Request {
			request := f.newRequest(0, "PUT", "newsroom/a", "Authorization: Bearer "+secret)
			request.ContentLength, request.Body = wire.MaxValueSize, strings.NewReader(strings.Repeat("v", wire.MaxValueSize))
			return request
		}
		f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			time.AfterFunc(api.WriteTimeout, func() { done(api.WriteResult{Outcome: api.OutcomeSaved, Version: 1}, nil) })
		}
		f.startFlood(40, 0, func(int) *listener.Request { return newLargePut(fakebackend.AdminSecret) })
		f.backend.Submit(func(api.Operations) { f.backend.OnWrite = nil })
		f.expectImmediateStatus(newLargePut(fakebackend.NewsroomSecret), 200)
		f.expectImmediateStatus(f.newRequest(0, "PUT", "newsroom/a", apitest.AdminAuthorization), 200)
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
		}{{1, 200, "GET", listener.MaxReadAge - 1}, {1, 503, "GET", listener.MaxReadAge}, {1, 200, "PUT", listener.MaxWriteAge - 1}, {1, 503, "PUT", listener.MaxWriteAge}, {2, 200, "GET", 0}} {
			request := f.newRequest(test.client, test.method, "small", apitest.AdminAuthorization)
			time.Sleep(test.age)
			f.expectImmediateStatus(request, test.status)
		}
		if len(origins) != 3 || origins[0].Age != listener.MaxReadAge-1 || origins[1].Age != listener.MaxWriteAge-1 ||
			origins[0].Client != origins[1].Client || origins[0].Client == origins[2].Client {
			f.Errorf("the backend received %+v", origins)
		}
	})
}

func TestOverloadIsRefusedWithRetryAfter(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	held := f.HoldReads()
	for range newMemoryLimits(0).readCount/3 + 1 {
		f.DialRaw().Write(apitest.RawGet)
		defer (<-held)()
	}
	f.DialRaw().Write(apitest.RawGet).ReadResponse().ExpectProblem(publicapi.ErrOverloaded, "").ExpectHeader("Retry-After", "1")
}
