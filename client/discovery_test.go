package client

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestClientWithoutClusterIDIgnoresAReusedAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Node 0 belongs to another cluster, and answers first.
		network := startFakeNetwork(t, 3, func(request receivedRequest) behaviour {
			if request.node > 0 {
				return respondAfter(10*millisecond, sendValue)
			}
			return func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set(publicapi.ClusterIDHeader, strings.Repeat("f", 32))
				sendProblem(publicapi.ErrKeyNotFound, "")(writer, request)
			}
		})
		for endpointCount, expected := range map[int]error{2: ErrUnavailable, 3: nil} {
			for range 30 {
				reader, err := New(Config{Endpoints: network.client.GetEndpoints()[:endpointCount], DialContext: network.dial})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(reader.Close)
				if _, err := reader.Get(t.Context(), "key"); !errors.Is(err, expected) {
					t.Fatalf("with %d endpoints, got %v, expected %v", endpointCount, err, expected)
				}
			}
		}
	})
}

func TestDiscoveryAsksFurtherEndpointsIfMostOfItsSampleIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int32
		network := startFakeNetwork(t, 50, func(receivedRequest) behaviour {
			if requestCount.Add(1) <= 5 {
				return func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
			}
			return sendValue
		})
		reader, err := New(Config{Endpoints: network.client.GetEndpoints(), DialContext: network.dial})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(reader.Close)
		ctx, cancel := context.WithTimeout(t.Context(), 2000*millisecond)
		defer cancel()
		if _, err := reader.Get(ctx, "key"); err != nil {
			t.Fatal(err)
		}
	})
}
