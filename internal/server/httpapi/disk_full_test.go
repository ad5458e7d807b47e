package httpapi

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

func TestFullDisksAreNamedAfterARefusedProposal(t *testing.T) {
	f := startFixture(t, Config{})
	f.configureBackend(func() {
		f.backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrDiskFull)
		}
	})
	f.send("PUT", "/v1/kv/a", "v", adminAuthorization).expectProblem(publicapi.ErrDiskFull, api.OutcomeUnknown)
}
