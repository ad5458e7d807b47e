package httpapi

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/adminapi"
	"github.com/jorvik-press/shiftkv/internal/audit"
	"github.com/jorvik-press/shiftkv/internal/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
)

// The fake backend has no catalog, so any action that ran would panic.
func TestActionDoesNotRunUnlessItIsAuthorizedValidAndAudited(t *testing.T) {
	f := startFixture(t, Config{AuditLog: audit.NewLog(filepath.Join(t.TempDir(), "missing", "audit.log"))})
	f.baseURL = "http://" + f.server.GetAdminAddress()
	path := adminapi.RevokeTokens.Path
	f.send("POST", path, "{}", "Authorization: Bearer "+fakebackend.MetricsSecret).expectProblem(protocol.ErrForbidden, "")
	f.send("POST", path, `{"dryrun": true}`, adminAuthorization).expectProblem(protocol.ErrMalformedRequest, "")
	f.send("POST", path, "{}", adminAuthorization).expectProblem(protocol.ErrInternal, "")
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
