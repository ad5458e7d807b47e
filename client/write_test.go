package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestWriteOutcomes(t *testing.T) {
	saved, failed := sendOutcome(publicapi.OutcomeSaved), sendOutcome(publicapi.OutcomeFailed)
	unauthenticated := sendProblem(publicapi.ErrUnauthenticated, publicapi.OutcomeNotAttempted)
	unavailable := sendProblem(publicapi.ErrUnavailable, publicapi.OutcomeNotAttempted)
	unknown := sendProblem(publicapi.ErrOutcomeUnknown, publicapi.OutcomeUnknown)
	conflict := sendProblem(publicapi.ErrPreconditionFailed, publicapi.OutcomeFailed)
	tests := []struct {
		name string
		// The first PUT gets first, every later one gets later, and every POST gets resolve.
		first, later, resolve behaviour
		isIDReused            bool
		dialError             error
		outcome               Outcome
		err                   error
	}{
		{name: "saved", first: saved, outcome: OutcomeSaved},
		{name: "lost reply, then saved", first: dropConnection, later: saved, outcome: OutcomeSaved},
		{name: "unresponsive node, then saved", first: dropRequest, later: saved, outcome: OutcomeSaved},
		{name: "lost reply, then conflict", first: dropConnection, later: conflict, outcome: OutcomeFailed, err: ErrConflict},
		{name: "rejection may hide a resend", first: unauthenticated, resolve: unauthenticated, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "not attempted may hide a resend", first: unavailable, later: unavailable, resolve: unknown, outcome: OutcomeUnknown, err: ErrUnavailable},
		{name: "not attempted, resolved as failed", first: unavailable, later: unavailable, resolve: failed, outcome: OutcomeFailed, err: ErrUnavailable},
		{name: "never connected", dialError: errRefused, outcome: OutcomeFailed, err: errRefused},
		{name: "lost reply, then rejected", first: dropConnection, later: unauthenticated, resolve: unauthenticated, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "unresponsive node, then rejected", first: dropRequest, later: unauthenticated, resolve: unauthenticated, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "proxy error, then rejected", first: sendStatus(502), later: unauthenticated, resolve: unauthenticated, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "slow success, then rejected", first: respondAfter(time.Second, saved), later: unauthenticated, resolve: unauthenticated, outcome: OutcomeSaved},
		{name: "slow rejection, then rejected", first: respondAfter(time.Second, unauthenticated), later: unauthenticated, resolve: unauthenticated, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "lost reply, never attempted again, resolved as saved", first: dropConnection, later: unavailable, resolve: saved, outcome: OutcomeSaved},
		{name: "lost reply, never attempted again", first: dropConnection, later: unavailable, resolve: unknown, outcome: OutcomeUnknown, err: ErrUnavailable},
		{name: "timeouts, resolved as failed", first: unknown, later: unknown, resolve: failed, outcome: OutcomeFailed, err: ErrUnavailable},
		{name: "all unresponsive", first: dropRequest, later: dropRequest, resolve: dropRequest, outcome: OutcomeUnknown, err: ErrUnavailable},
		{name: "expired", first: sendProblem(publicapi.ErrWriteIDExpired, publicapi.OutcomeExpired), outcome: OutcomeUnknown, err: ErrWriteIDExpired},
		{name: "caller's ID, rejected", isIDReused: true, first: unauthenticated, resolve: unauthenticated, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "caller's ID, saved by an unknown request", isIDReused: true, first: unauthenticated, later: unauthenticated, resolve: saved, outcome: OutcomeUnknown, err: ErrUnauthenticated},
		{name: "caller's ID, saved by this request", isIDReused: true, first: unauthenticated, later: saved, resolve: saved, outcome: OutcomeSaved},
		{name: "caller's ID, saved by another request", isIDReused: true, first: unauthenticated, later: sendProblem(publicapi.ErrWriteIDReused, publicapi.OutcomeFailed), resolve: saved, outcome: OutcomeUnknown, err: ErrWriteIDReused},
		{name: "caller's ID, never connected", isIDReused: true, dialError: errRefused, outcome: OutcomeUnknown, err: errRefused},
		{name: "caller's ID of another request", isIDReused: true, first: sendProblem(publicapi.ErrWriteIDReused, publicapi.OutcomeNotAttempted), resolve: saved, outcome: OutcomeUnknown, err: ErrWriteIDReused},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour {
					switch {
					case request.method == http.MethodPost:
						return test.resolve
					case request.index == 0:
						return test.first
					default:
						return test.later
					}
				})
				network.dialError = test.dialError
				var options []WriteOption
				if test.isIDReused {
					options = append(options, WithWriteID(NewWriteID()))
				}
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				startedAt := time.Now()
				result, err := network.client.Put(ctx, "key", []byte("value"), options...)
				if result.Outcome != test.outcome || !errors.Is(err, test.err) || (result.Version == 7) != (err == nil) || time.Since(startedAt) > 5*time.Second {
					t.Errorf("expected %s and %v, got %+v and %v after %s", test.outcome, test.err, result, err, time.Since(startedAt))
				}
				requests := network.getRequests()
				for _, request := range requests {
					if request.method == http.MethodPut && request.writeID != result.WriteID {
						t.Errorf("an attempt had write ID %q, and the result %q", request.writeID, result.WriteID)
					}
				}
				if attempts := network.client.GetCounters().Attempts; uint64(len(requests)) > attempts {
					t.Errorf("%d attempts sent %d requests", attempts, len(requests))
				}
			})
		})
	}
}

func TestFullShardDelaysOnlyItsOwnWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		script := []behaviour{sendProblem(publicapi.ErrShardFull, publicapi.OutcomeNotAttempted), sendOutcome(publicapi.OutcomeSaved)}
		network := startFakeNetwork(t, 5, func(request receivedRequest) behaviour { return script[request.index] })
		startedAt := time.Now()
		if _, err := network.client.Delete(t.Context(), "key"); err != nil || time.Since(startedAt) != time.Second {
			t.Errorf("got %v after %s", err, time.Since(startedAt))
		}
	})
}

func TestConcurrentLargeWritesSpreadOutAndDoNotHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 12
		network := startFakeNetwork(t, 20, func(receivedRequest) behaviour {
			return respondAfter(5500*millisecond, sendOutcome(publicapi.OutcomeSaved))
		})
		errs := make(chan error)
		for range writeCount {
			go func() {
				_, err := network.client.Put(t.Context(), "key", make([]byte, MaxValueSize))
				errs <- err
			}()
		}
		for range writeCount {
			if err := <-errs; err != nil {
				t.Error(err)
			}
		}
		requests := network.getRequests()
		if len(requests) != writeCount || !slices.ContainsFunc(requests, func(request receivedRequest) bool { return request.node != requests[0].node }) {
			t.Errorf("expected %d requests to more than one node, got %+v", writeCount, requests)
		}
	})
}

func TestProxyRemovesWriteID(t *testing.T) {
	for expected, removesParameter := range map[Outcome]bool{OutcomeSaved: false, OutcomeUnknown: true} {
		client := startProxiedClient(t, func(request *http.Request) {
			removeWriteIDHeaders(request)
			if query := request.URL.Query(); removesParameter {
				query.Del("write_id")
				request.URL.RawQuery = query.Encode()
			}
		}, nil)
		result, err := client.Put(t.Context(), "key", nil)
		if err == nil {
			result, err = client.Resolve(t.Context(), "key", result.WriteID)
		}
		if result.Outcome != expected {
			t.Errorf("removesParameter=%t: got %+v and %v, expected %s", removesParameter, result, err, expected)
		}
	}
}

func TestProxyRemovesWriteIDHeadersAndLosesTheResponses(t *testing.T) {
	client := startProxiedClient(t, removeWriteIDHeaders, func(response *http.Response) error {
		if response.Request.Method == http.MethodPut {
			response.StatusCode, response.Header, response.Body = http.StatusBadGateway, http.Header{}, http.NoBody
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	result, err := client.Put(ctx, "key", []byte("value"))
	if result.Outcome == OutcomeUnknown {
		result, err = client.Resolve(t.Context(), "key", result.WriteID)
	}
	if result.Outcome != OutcomeSaved {
		t.Errorf("got %+v and %v, expected %s", result, err, OutcomeSaved)
	}
}

func removeWriteIDHeaders(request *http.Request) {
	request.Header.Del(publicapi.WriteIDHeader)
	request.Header.Del(publicapi.WriteIDCopyHeader)
}
