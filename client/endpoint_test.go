package client

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestOnlyACompleteExchangeKeepsItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		respond       behaviour
		expectedCount int
	}{
		"complete response": {respond: sendValue, expectedCount: 1},
		"late response":     {respond: respondAfter(2*time.Second, sendValue)},
		"Connection: close": {respond: func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Connection", "close")
			sendValue(writer, request)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 1, func(receivedRequest) behaviour { return test.respond })
			reader := network.client.newCall(t.Context())
			defer reader.stop()
			endpoint := network.client.getEndpoint("http://node0")
			endpoint.send(reader, &reply{request: &request{method: http.MethodGet, target: formatKeyTarget("key")}}, time.Second)
			if count := len(endpoint.pool.idle); count != test.expectedCount {
				t.Errorf("%s: %d connections remain, expected %d", name, count, test.expectedCount)
			}
		})
	}
}

func TestResponseWithoutTheRequestIDIsNoAnswer(t *testing.T) {
	for name, respond := range map[string]behaviour{
		"value":         sendValue,
		"absence":       sendProblem(publicapi.ErrKeyNotFound, ""),
		"saved write":   sendOutcome(publicapi.OutcomeSaved),
		"failed write":  sendProblem(publicapi.ErrPreconditionFailed, publicapi.OutcomeFailed),
		"refused write": sendProblem(publicapi.ErrOverloaded, publicapi.OutcomeNotAttempted),
	} {
		for _, requestIDs := range [][]string{nil, {"other"}} {
			synctest.Test(t, func(t *testing.T) {
				network := startFakeNetwork(t, 1, func(receivedRequest) behaviour {
					return func(writer http.ResponseWriter, request *http.Request) {
						writer.Header()[publicapi.RequestIDHeader] = requestIDs
						respond(writer, request)
					}
				})
				_, err := network.client.Get(t.Context(), "key")
				if result, _ := network.client.Put(t.Context(), "key", nil); !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotFound) || result.Outcome != OutcomeUnknown {
					t.Errorf("%s with the IDs %q: Get returned %v, and Put %q", name, requestIDs, err, result.Outcome)
				}
			})
		}
	}
}

// A node fails a read of a shard that is down at once, or after its timeout of 1.5 s.
func TestErrorsOfALostShardCloseNoConnection(t *testing.T) {
	for _, delay := range []time.Duration{0, 1500 * millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const nodeCount, readCount = 4, 20
			network := startFakeNetwork(t, nodeCount, func(receivedRequest) behaviour {
				return respondAfter(delay, sendProblem(publicapi.ErrUnavailable, ""))
			})
			network.runReads(readCount, 5*time.Second)
			idleCount := 0
			for _, endpoint := range network.client.endpoints {
				endpoint.pool.mutex.Lock()
				idleCount += len(endpoint.pool.idle)
				endpoint.pool.mutex.Unlock()
			}
			// Some rarely used connections expire.
			if network.dialCount > 2*idleCount {
				t.Errorf("with errors after %v, %d reads opened %d connections, of which %d remain", delay, readCount, network.dialCount, idleCount)
			}
		})
	}
}

// The first connection to the only URL leads to a node that refuses every request.
func TestBulkRequestLeavesAFaultyNodeBehindALoadBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network *fakeNetwork
		network = startFakeNetwork(t, 1, func(receivedRequest) behaviour {
			network.mutex.Lock()
			defer network.mutex.Unlock()
			if network.dialCount == 1 {
				return sendProblem(publicapi.ErrFormatMismatch, "")
			}
			return func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(`{"keys":[]}`)) }
		})
		if _, err := network.client.List(t.Context(), ListRequest{}); err != nil {
			t.Error(err)
		}
	})
}

func TestKnownVersionIsUnchangedIfAProxyRemovesTheCondition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 1, func(receivedRequest) behaviour { return sendValue })
		if item, err := network.client.GetIfChanged(t.Context(), "key", 7); !errors.Is(err, ErrNotModified) || item.Value != nil {
			t.Errorf("got %+v and the error %v, expected ErrNotModified", item, err)
		}
	})
}
