package httpapi

import (
	"net/http"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

func TestCongestedNodeDeclinesOnlyHedgesOfReads(t *testing.T) {
	const hedgeHeader = publicapi.AttemptHeader + ": hedge"
	runOnEveryAdapter(t, func(f *fixture) {
		f.send(http.MethodGet, "/v1/kv?attempt=hedge&key=a", "").expectStatus(http.StatusNotFound)
		f.configureBackend(func() { f.backend.IsCongested = true })
		f.send(http.MethodPut, "/v1/kv/a", "value", adminAuthorization, hedgeHeader)
		f.send(http.MethodGet, "/v1/kv?key=a", "").expectStatus(http.StatusOK)
		f.send(http.MethodGet, "/v1/kv?request_id=x&attempt=retry&known_version=99&key=a", "").expectStatus(http.StatusOK)
		f.send(http.MethodGet, "/v1/kv/a", "", hedgeHeader).expectStatus(http.StatusServiceUnavailable)
		for _, path := range []string{publicapi.KeyValuePath, publicapi.BatchPath} {
			result := f.send(http.MethodGet, path+"?request_id=x&attempt=hedge&key=a", "")
			if result.problem.Type != publicapi.ErrHedgeDeclined.Type || result.header.Get(publicapi.RequestIDHeader) != "x" {
				f.Errorf("a hedge of %s got %+v with the headers %v", path, result.problem, result.header)
			}
		}
	})
}
