package publichandler

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestClientUsesOnlyItsOwnCluster(t *testing.T) {
	ownID := wire.ClusterID{0xab}
	own := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ClusterID: ownID}})
	// The other cluster accepts the same token.
	other := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ClusterID: wire.ClusterID{2}}})
	other.Send(http.MethodPut, "/v1/kv/other", "value", apitest.AdminAuthorization)
	for range 20 {
		store, err := client.New(client.Config{
			Endpoints: []string{own.BaseURL, other.BaseURL}, ClusterID: fmt.Sprintf("%X", ownID), Token: fakebackend.AdminSecret,
		})
		apitest.RequireNoError(t, err)
		_, err = store.Put(t.Context(), "own", nil)
		apitest.RequireNoError(t, err)
		if item, err := store.Get(t.Context(), "other"); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("Get of the other cluster's key returned %+v and %v", item, err)
		}
		store.Close()
	}
	if status := other.Send(http.MethodGet, "/v1/kv/own", "").Status; status != http.StatusNotFound {
		t.Errorf("the other cluster answers %d for the written key, expected 404", status)
	}
	refusal := other.Send(http.MethodDelete, "/v1/kv/other", "", apitest.AdminAuthorization, fmt.Sprintf("%s: %x", publicapi.ClusterIDHeader, ownID))
	if refusal.Problem.Type != publicapi.ErrWrongCluster.Type || refusal.Problem.Outcome != publicapi.OutcomeNotAttempted {
		t.Errorf("a write for another cluster got %+v", refusal.Problem)
	}
}

func TestOnlyLeadingParametersReplaceHeaders(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		version := strings.Trim(f.Send(http.MethodPut, "/v1/kv/a", "value", apitest.AdminAuthorization).Header.Get("ETag"), `"`)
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
			result := f.Send(http.MethodGet, test.target, "")
			if id := result.Header.Get(publicapi.RequestIDHeader); result.Status != test.expectedStatus || id != test.expectedID {
				f.Errorf("got status %d and request ID %q, expected %+v", result.Status, id, test)
			}
		}
	})
}

func TestKnownVersionNeverReplacesAPrecondition(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send(http.MethodPut, "/v1/kv/a", "old", apitest.AdminAuthorization).ExpectStatus(http.StatusOK)
		f.Send(http.MethodPut, "/v1/kv?known_version=7&key=a", "new", apitest.AdminAuthorization, "If-None-Match: *").ExpectStatus(http.StatusBadRequest)
		f.Send(http.MethodPut, "/v1/kv?known_version=7&key=a", "new", apitest.AdminAuthorization, `If-None-Match: "1"`).ExpectStatus(http.StatusPreconditionFailed)
		f.Send(http.MethodGet, "/v1/kv/a", "").ExpectBody("old")
	})
}
