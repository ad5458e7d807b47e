package publichandler

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestFullDisksAreNamedAfterARefusedProposal(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.ConfigureBackend(func() {
		f.Backend.OnWrite = func(_ api.WriteRequest, done func(api.WriteResult, error)) {
			done(api.WriteResult{Outcome: api.OutcomeUnknown}, api.ErrDiskFull)
		}
	})
	f.Send("PUT", "/v1/kv/a", "v", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrDiskFull, api.OutcomeUnknown)
}
