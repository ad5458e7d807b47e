package adminhandler

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

// expectNoRevocation relies on the floors that every revocation raises.
func (f *fixture) expectNoRevocation() {
	f.ConfigureBackend(func() {
		if len(f.Backend.MetadataUpdates) > 0 {
			f.Error("the action has run")
		}
	})
}

func TestActionDoesNotRunUnlessItsAuditEntryIsReplicated(t *testing.T) {
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}})
	f.ConfigureBackend(func() { f.Backend.UpdateError = api.ErrUnavailable })
	f.Send("GET", "/v1/layout?shard=1", "", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrUnavailable, "")
	f.Send("POST", adminapi.RevokeTokens.Path, "{}", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrUnavailable, "")
	f.expectNoRevocation()
}

func TestActionDoesNotRunUnlessItIsAuthorizedValidAndAudited(t *testing.T) {
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}, AuditLog: audit.NewLog(filepath.Join(t.TempDir(), "missing", "audit.log"))})
	path := adminapi.RevokeTokens.Path
	f.Send("POST", path, "{}", "Authorization: Bearer "+fakebackend.MetricsSecret).ExpectProblem(publicapi.ErrForbidden, "")
	f.Send("POST", path, `{"dryrun": true}`, apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
	f.Send("POST", path, "{}", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrInternal, "")
	f.expectNoRevocation()
}

func FuzzDecodeAction(f *testing.F) {
	f.Add([]byte(`{"tokens": [{"sha256": "00", "roles": ["write"], "lifetime_ms": 1}], "dry_run": true}`))
	f.Add([]byte(`{}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if input, problem := decodeAction[adminapi.CreateTokensRequest](body, wire.Token{}); problem == nil && (!json.Valid(body) || describeInput(input) == "") {
			t.Fatalf("accepted %q", body)
		}
	})
}

func FuzzParseLayoutQuery(f *testing.F) {
	f.Add("shard=1&start=%ff&limit=5")
	f.Fuzz(func(t *testing.T, query string) {
		if scan, problem := parseLayoutQuery(query, 8); problem == nil && (scan.Shard < 1 || scan.Shard > 8 || scan.Limit < 1 || scan.IncludeValues) {
			t.Errorf("accepted %+v", scan)
		}
	})
}

func TestUnpairedSurrogateNamesNoKey(t *testing.T) {
	for key, isValid := range map[string]bool{`s\udcff`: false, `s\ud800x`: false, `s\ud83d\ude00`: true, `s\ufffd`: true} {
		if _, problem := decodeAction[publicapi.JSONKey]([]byte(`{"key":"`+key+`"}`), wire.Token{}); (problem == nil) != isValid {
			t.Errorf("decodeAction of key %s returned %v", key, problem)
		}
	}
}
