package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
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
