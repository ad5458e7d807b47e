package httpapi

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// expectNoRevocation relies on the floors that every revocation raises.
func (f *fixture) expectNoRevocation() {
	f.configureBackend(func() {
		if len(f.backend.RaisedFloors) > 0 {
			f.Error("the action has run")
		}
	})
}

func TestActionDoesNotRunUnlessItsAuditEntryIsReplicated(t *testing.T) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	f.baseURL = "http://" + f.server.GetAdminAddress()
	f.configureBackend(func() { f.backend.UpdateError = api.ErrUnavailable })
	f.send("GET", "/v1/layout?shard=1", "", adminAuthorization).expectProblem(publicapi.ErrUnavailable, "")
	f.send("POST", adminapi.RevokeTokens.Path, "{}", adminAuthorization).expectProblem(publicapi.ErrUnavailable, "")
	f.expectNoRevocation()
}

func TestActionDoesNotRunUnlessItIsAuthorizedValidAndAudited(t *testing.T) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}, AuditLog: audit.NewLog(filepath.Join(t.TempDir(), "missing", "audit.log"))})
	f.baseURL = "http://" + f.server.GetAdminAddress()
	path := adminapi.RevokeTokens.Path
	f.send("POST", path, "{}", "Authorization: Bearer "+fakebackend.MetricsSecret).expectProblem(publicapi.ErrForbidden, "")
	f.send("POST", path, `{"dryrun": true}`, adminAuthorization).expectProblem(publicapi.ErrMalformedRequest, "")
	f.send("POST", path, "{}", adminAuthorization).expectProblem(publicapi.ErrInternal, "")
	f.expectNoRevocation()
}

func FuzzDecodeAction(f *testing.F) {
	f.Add([]byte(`{"tokens": [{"sha256": "00", "roles": ["write"], "lifetime_ms": 1}], "dry_run": true}`))
	f.Add([]byte(`{}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if input, problem := decodeAction[adminapi.CreateTokensRequest](body); problem == nil && (!json.Valid(body) || describeInput(input) == "") {
			t.Fatalf("accepted %q", body)
		}
	})
}
