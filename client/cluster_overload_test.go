package client

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestReadWaitsForTheRetryAfterOfAnOverloadedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refuseRead := func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Del(publicapi.RequestIDHeader)
			writer.Header().Set(publicapi.OverloadHeader, publicapi.ClusterOverload)
			sendProblem(publicapi.ErrOverloaded, "")(writer, request)
		}
		script := []behaviour{refuseRead, refuseRead, sendValue}
		network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour { return script[request.index] })
		startedAt := time.Now()
		if _, err := network.client.Get(t.Context(), "key"); err != nil || time.Since(startedAt) != 2*time.Second {
			t.Errorf("got %v after %v, expected a value after 2s", err, time.Since(startedAt))
		}
	})
}
