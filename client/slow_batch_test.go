package client

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The link carries under 1 MiB within the transfer timeout.
func TestGetManyDividesABatchOfMediumValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 10, func(receivedRequest) behaviour {
			return func(writer http.ResponseWriter, request *http.Request) {
				sendAtRate(encodeBatchResponse(request, strings.Repeat("v", 30_000)), 50_000)(writer, request)
			}
		})
		keys := make([]string, 32)
		for index := range keys {
			keys[index] = strconv.Itoa(index)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for index, result := range network.client.GetMany(ctx, keys) {
			if result.Err != nil || len(result.Value) != 30_000 {
				t.Fatalf("key %q got %d bytes and error %v", keys[index], len(result.Value), result.Err)
			}
		}
	})
}

func TestBriefOutageDoesNotDivideABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 10, func(received receivedRequest) behaviour {
			return func(writer http.ResponseWriter, request *http.Request) {
				body := encodeBatchResponse(request, strings.Repeat("v", 4000))
				if received.index == 0 {
					_, _ = writer.Write(body[:len(body)/2])
				}
				if received.index < 5 {
					dropConnection(writer, request)
				}
				sendAtRate(body, 10_000_000)(writer, request)
			}
		})
		keys := make([]string, 32)
		for index := range keys {
			keys[index] = strconv.Itoa(index)
		}
		for index, result := range network.client.GetMany(t.Context(), keys) {
			if result.Err != nil {
				t.Fatalf("key %q got %v", keys[index], result.Err)
			}
		}
	})
}
