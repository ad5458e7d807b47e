package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestGetManyRetriesOnlyTheKeysWithoutResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 20, func(request receivedRequest) behaviour {
			return func(writer http.ResponseWriter, httpRequest *http.Request) {
				var response publicapi.BatchResponse
				for _, key := range httpRequest.URL.Query()["key"] {
					result := publicapi.BatchResult{Status: http.StatusOK, Version: 7, JSONValue: publicapi.JSONValue{ValueText: &key}}
					if key == "lost" || key == "late" && request.index == 0 {
						result = publicapi.BatchResult{Status: http.StatusServiceUnavailable, Problem: publicapi.ErrUnavailable.Type}
					} else if key == "prompt" && request.index > 0 {
						t.Error("a key that had a result was requested again")
					}
					result.JSONKey = publicapi.NewJSONKey(key)
					response.Results = append(response.Results, result)
				}
				_ = json.NewEncoder(writer).Encode(response)
			}
		})
		results := network.client.GetMany(t.Context(), []string{"late", "lost", "", "prompt"})
		if string(results[0].Value) != "late" || !errors.Is(results[1].Err, ErrUnavailable) || !errors.Is(results[2].Err, ErrInvalidKey) || string(results[3].Value) != "prompt" {
			t.Errorf("unexpected results %+v", results)
		}
	})
}
