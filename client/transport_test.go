package client

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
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
			endpoint := (*network.client.endpoints.Load())[0]
			endpoint.send(&reply{request: &request{method: http.MethodGet, target: formatKeyTarget("key")}}, time.Second)
			if count := endpoint.pool.ConnsCount(); count != test.expectedCount {
				t.Errorf("%s: %d connections remain, expected %d", name, count, test.expectedCount)
			}
		})
	}
}

func TestResponseToAnotherRequestIsNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firstID atomic.Pointer[string]
		network := startFakeNetwork(t, 1, func(receivedRequest) behaviour {
			return func(writer http.ResponseWriter, request *http.Request) {
				firstID.CompareAndSwap(nil, new(request.Header.Get(protocol.RequestIDHeader)))
				writer.Header().Set(protocol.RequestIDHeader, *firstID.Load())
				writer.Header().Set("ETag", `"7"`)
				sendOutcome(protocol.OutcomeSaved)(writer, request)
			}
		})
		if _, err := network.client.Get(t.Context(), "first"); err != nil {
			t.Fatal(err)
		}
		if _, err := network.client.Get(t.Context(), "second"); !errors.Is(err, errMismatchedResponse) {
			t.Errorf("Get returned %v, expected %v", err, errMismatchedResponse)
		}
		if result, _ := network.client.Put(t.Context(), "third", nil); result.Outcome != OutcomeUnknown {
			t.Errorf("Put returned %q, expected %q", result.Outcome, OutcomeUnknown)
		}
	})
}
