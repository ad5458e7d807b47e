package publichandler

import (
	"net/http"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestCongestedNodeDeclinesOnlyHedgesOfReads(t *testing.T) {
	const hedgeHeader = publicapi.AttemptHeader + ": hedge"
	runOnEveryAdapter(t, func(f *fixture) {
		f.Send(http.MethodGet, "/v1/kv?attempt=hedge&key=a", "").ExpectStatus(http.StatusNotFound)
		f.ConfigureBackend(func() { f.Backend.IsCongested = true })
		f.Send(http.MethodPut, "/v1/kv/a", "value", apitest.AdminAuthorization, hedgeHeader)
		f.Send(http.MethodGet, "/v1/kv?key=a", "").ExpectStatus(http.StatusOK)
		f.Send(http.MethodGet, "/v1/kv?request_id=x&attempt=retry&known_version=99&key=a", "").ExpectStatus(http.StatusOK)
		f.Send(http.MethodGet, "/v1/kv/a", "", hedgeHeader).ExpectStatus(http.StatusServiceUnavailable)
		for _, path := range []string{publicapi.KeyValuePath, publicapi.BatchPath} {
			result := f.Send(http.MethodGet, path+"?request_id=x&attempt=hedge&key=a", "")
			if result.Problem.Type != publicapi.ErrHedgeDeclined.Type || result.Header.Get(publicapi.RequestIDHeader) != "x" {
				f.Errorf("a hedge of %s got %+v with the headers %v", path, result.Problem, result.Header)
			}
		}
	})
}
