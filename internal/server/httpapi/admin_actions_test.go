package httpapi

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// The fake backend has no catalog, so any action that ran would panic.
func TestActionDoesNotRunUnlessItIsAuthorizedValidAndAudited(t *testing.T) {
	f := startFixture(t, Config{AuditLog: audit.NewLog(filepath.Join(t.TempDir(), "missing", "audit.log"))})
	f.baseURL = "http://" + f.server.GetAdminAddress()
	path := adminapi.RevokeTokens.Path
	f.send("POST", path, "{}", "Authorization: Bearer "+fakebackend.MetricsSecret).expectProblem(publicapi.ErrForbidden, "")
	f.send("POST", path, `{"dryrun": true}`, adminAuthorization).expectProblem(publicapi.ErrMalformedRequest, "")
	f.send("POST", path, "{}", adminAuthorization).expectProblem(publicapi.ErrInternal, "")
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
