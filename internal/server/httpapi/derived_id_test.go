package httpapi

import (
	"net/http"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

func TestCollidingDerivedIDIsReplaced(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		var first *api.WriteRequest
		f.configureBackend(func() {
			f.backend.OnWrite = func(request api.WriteRequest, done func(api.WriteResult, error)) {
				if first == nil {
					first = &request
				}
				if request.IDSalt == first.IDSalt || request.ID == first.ID {
					done(api.WriteResult{Outcome: api.OutcomeNotAttempted}, api.ErrWriteIDReused)
				} else {
					done(f.backend.WriteNow(request))
				}
			}
		})
		f.send(http.MethodPut, "/v1/kv/key", "value", "Authorization: Bearer "+fakebackend.AdminSecret).expectStatus(http.StatusOK)
	})
}
