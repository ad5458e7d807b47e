package publichandler

import (
	"net/http"
	"net/http/httptrace"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestErrorEndsItsConnectionOnlyAfterAFailedHealthCheck(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.ConfigureBackend(func() {
			f.Backend.Status.IsReady = false
			f.Backend.OnRead = func(request api.ReadRequest, done func(api.ReadResult, error)) {
				if request.Key == "unavailable" {
					done(api.ReadResult{}, api.ErrUnavailable)
				} else {
					done(f.Backend.ReadNow(request), nil)
				}
			}
		})
		requireReuse := func(key string, status int, isExpected bool) {
			f.Helper()
			isReused := false
			ctx := httptrace.WithClientTrace(f.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
			for range 2 {
				request, err := http.NewRequestWithContext(ctx, http.MethodGet, f.BaseURL+"/v1/kv/"+key, nil)
				apitest.RequireNoError(f, err)
				response, err := f.Transport.RoundTrip(request)
				apitest.RequireNoError(f, err)
				apitest.DecodeResponse(f, response).ExpectStatus(status)
				apitest.RequireNoError(f, response.Body.Close())
			}
			if isReused != isExpected {
				f.Errorf("after the status %d, isReused = %t, expected %t", status, isReused, isExpected)
			}
		}
		requireReuse("unavailable", 503, true)
		f.Send("GET", "/readyz", "").ExpectStatus(503)
		requireReuse("absent", 404, true)
		requireReuse("unavailable", 503, false)
	})
}
