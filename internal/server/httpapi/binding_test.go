package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestClientUsesOnlyItsOwnCluster(t *testing.T) {
	ownID := wire.ClusterID{0xab}
	own := startFixture(t, Config{Genesis: wire.Genesis{ClusterID: ownID}})
	// The other cluster accepts the same token.
	other := startFixture(t, Config{Genesis: wire.Genesis{ClusterID: wire.ClusterID{2}}})
	other.send(http.MethodPut, "/v1/kv/other", "value", adminAuthorization)
	for range 20 {
		store, err := client.New(client.Config{
			Endpoints: []string{own.baseURL, other.baseURL}, ClusterID: fmt.Sprintf("%X", ownID), Token: fakebackend.AdminSecret,
		})
		requireNoError(t, err)
		_, err = store.Put(t.Context(), "own", nil)
		requireNoError(t, err)
		if item, err := store.Get(t.Context(), "other"); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("Get of the other cluster's key returned %+v and %v", item, err)
		}
		store.Close()
	}
	if status := other.send(http.MethodGet, "/v1/kv/own", "").status; status != http.StatusNotFound {
		t.Errorf("the other cluster answers %d for the written key, expected 404", status)
	}
	refusal := other.send(http.MethodDelete, "/v1/kv/other", "", adminAuthorization, fmt.Sprintf("%s: %x", publicapi.ClusterIDHeader, ownID))
	if refusal.problem.Type != publicapi.ErrWrongCluster.Type || refusal.problem.Outcome != publicapi.OutcomeNotAttempted {
		t.Errorf("a write for another cluster got %+v", refusal.problem)
	}
}

func TestOnlyLeadingParametersReplaceHeaders(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		version := strings.Trim(f.send(http.MethodPut, "/v1/kv/a", "value", adminAuthorization).header.Get("ETag"), `"`)
		for _, test := range []struct {
			target, expectedID string
			expectedStatus     int
		}{
			{"/v1/kv?request_id=x-1&key=a", "x-1", http.StatusOK},
			{"/v1/kv?request_id=x-1&known_version=" + version + "&key=a", "x-1", http.StatusNotModified},
			{"/v1/kv?known_version=9" + version + "&key=a", "", http.StatusOK},
			{"/livez?request_id=x-1", "x-1", http.StatusOK},
			{"/v1/kv?key=a&request_id=x-1", "", http.StatusBadRequest},
			{"/v1/kv/a?request_id=x-1", "", http.StatusBadRequest},
			{"/v1/kv?request_id=x%0D%0A&key=a", "", http.StatusBadRequest},
		} {
			result := f.send(http.MethodGet, test.target, "")
			if id := result.header.Get(publicapi.RequestIDHeader); result.status != test.expectedStatus || id != test.expectedID {
				f.Errorf("got status %d and request ID %q, expected %+v", result.status, id, test)
			}
		}
	})
}

func TestKnownVersionNeverReplacesAPrecondition(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.send(http.MethodPut, "/v1/kv/a", "old", adminAuthorization).expectStatus(http.StatusOK)
		f.send(http.MethodPut, "/v1/kv?known_version=7&key=a", "new", adminAuthorization, "If-None-Match: *").expectStatus(http.StatusBadRequest)
		f.send(http.MethodPut, "/v1/kv?known_version=7&key=a", "new", adminAuthorization, `If-None-Match: "1"`).expectStatus(http.StatusPreconditionFailed)
		f.send(http.MethodGet, "/v1/kv/a", "").expectBody("old")
	})
}
