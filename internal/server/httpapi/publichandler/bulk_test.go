package publichandler

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
)

const (
	entriesHeader      = "Content-Type: " + publicapi.EntriesContentType
	prefixedTokenLine  = "Authorization: Bearer " + fakebackend.NewsroomSecret
	wrongRoleTokenLine = "Authorization: Bearer " + fakebackend.MetricsSecret
)

func encodeKeys(keys ...string) string {
	var body []byte
	for _, key := range keys {
		body = entrycodec.Append(body, entrycodec.Entry{Key: key, Value: []byte("v")})
	}
	return string(body)
}

func newImportTarget() string { return "/v1/import?id=" + publicapi.NewWriteID().String() }

func TestBulkRoutesCheckTokenAndQuery(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for path, routes := range bulkRoutes {
		for method := range routes {
			f.Send(method, path, "").ExpectProblem(publicapi.ErrUnauthenticated, "")
			f.Send(method, path, "", wrongRoleTokenLine).ExpectProblem(publicapi.ErrForbidden, "")
			f.Send(method, path+"?ifabsent=true", "", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
		}
		f.Send(http.MethodPut, path, "", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMethodNotAllowed, "")
	}
	for _, target := range []string{
		"/v1/keys?limit=0", "/v1/keys?limit=x", "/v1/keys?after=a&after=b", "/v1/keys?prefix=%zz", "/v1/keys?after=" + strings.Repeat("k", 1025),
		"/v1/shards/scan", "/v1/shards/scan?shard=0", "/v1/shards/scan?shard=3", "/v1/shards/scan?shard=65537", "/v1/shards/scan?shard=1&values=yes",
	} {
		f.Send(http.MethodGet, target, "", apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	f.Send(http.MethodGet, "/v1/keys?prefix=other/", "", prefixedTokenLine).ExpectProblem(publicapi.ErrForbidden, "")
	f.Send(http.MethodGet, "/v1/shards/scan?shard=1&prefix=other/", "", prefixedTokenLine).ExpectProblem(publicapi.ErrForbidden, "")
}

func TestPrefixIsNarrowedToToken(t *testing.T) {
	for text, expected := range map[string]string{"": "news/", "prefix=ne": "news/", "prefix=news/a": "news/a"} {
		query := parseQueryParameters(text, []string{"prefix"})
		if prefix := query.getPrefixes(wire.Token{Prefix: "news/"}); !slices.Equal(prefix, []string{expected}) || query.problem != nil {
			t.Errorf("query %q: expected prefix %q, got %q and problem %v", text, expected, prefix, query.problem)
		}
	}
}

func TestImportAndScan(t *testing.T) {
	runOnEveryAdapter(t, func(f *fixture) {
		f.ConfigureBackend(func() { f.Backend.Status.ShardCount = 1 })
		f.Send(http.MethodPost, newImportTarget(), encodeKeys("a"), apitest.AdminAuthorization, entriesHeader, "Expect: 100-continue").ExpectStatus(http.StatusOK)
		f.Send(http.MethodPost, newImportTarget()+"&if_absent=true", encodeKeys("a", "\xff"), apitest.AdminAuthorization, entriesHeader).
			ExpectBody(`{"processed_count":2,"stored_count":1,"skipped_count":1,"created_count":0,"overwritten_count":0}` + "\n")
		// More requests than scanAdmission has room for show that each one releases its admission.
		for range 5 {
			f.Send(http.MethodGet, "/v1/keys?limit=1", "", apitest.AdminAuthorization).
				ExpectBody(`{"keys":[{"key":"a","version":"1","size":1}],"next_after":{"key":"a"}}` + "\n")
			f.Send(http.MethodGet, "/v1/shards/scan?shard=1&limit=1", "", apitest.AdminAuthorization).ExpectBody("\x01\xff\x01a\x00")
		}
		f.Send(http.MethodGet, "/v1/keys?after=a", "", apitest.AdminAuthorization).ExpectBody(`{"keys":[{"key_base64":"/w==","version":"2","size":1}]}` + "\n")
	})
}

func TestRefusedImportStoresNothing(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	for body, problem := range map[string]*publicapi.Problem{
		encodeKeys("newsroom/a", "other"):                                      publicapi.ErrForbidden,
		encodeKeys("newsroom/a", ""):                                           publicapi.ErrMalformedRequest,
		encodeKeys("newsroom/a") + "\x05ab":                                    publicapi.ErrMalformedRequest,
		strings.Repeat(encodeKeys("newsroom/a"), publicapi.MaxImportEntries+1): publicapi.ErrMalformedRequest,
		strings.Repeat("x", publicapi.MaxImportBodySize+1):                     publicapi.ErrBodyTooLarge,
	} {
		f.Send(http.MethodPost, "/v1/import", body, prefixedTokenLine, entriesHeader).ExpectProblem(problem, "")
	}
	f.Send(http.MethodPost, "/v1/import", encodeKeys("a"), apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
	f.Send(http.MethodPost, "/v1/import", encodeKeys("a"), apitest.AdminAuthorization, entriesHeader).ExpectProblem(publicapi.ErrInvalidWriteID, "")
	f.Send(http.MethodPost, "/v1/import?cancel=1", encodeKeys("a"), apitest.AdminAuthorization, entriesHeader).ExpectProblem(publicapi.ErrInvalidWriteID, "")
	f.ConfigureBackend(func() {
		if len(f.Backend.Imports) > 0 {
			t.Errorf("expected no import, got %v", f.Backend.Imports)
		}
		f.Backend.ImportError = api.ErrOverloaded
	})
	f.Send(http.MethodPost, newImportTarget(), encodeKeys("a"), apitest.AdminAuthorization, entriesHeader).ExpectProblem(publicapi.ErrOutcomeUnknown, "")
}

func TestImportCountsEachKeyAgainstTokenRate(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	f.Send(http.MethodPost, newImportTarget(), strings.Repeat(encodeKeys("newsroom/a"), 100), prefixedTokenLine, entriesHeader).
		ExpectBody(`{"processed_count":2,"stored_count":2,"skipped_count":0,"created_count":0,"overwritten_count":0}` + "\n")
}

func TestImportCountsCancelledIDsAgainstTokenRate(t *testing.T) {
	f := startFixture(t, fixtureConfig{})
	target := newImportTarget() + "&cancel=" + strings.Repeat(publicapi.NewWriteID().String()+",", publicapi.MaxCancelIDs)
	f.Send(http.MethodPost, target, encodeKeys("newsroom/a"), prefixedTokenLine, entriesHeader).ExpectStatus(http.StatusOK)
	f.Send(http.MethodPost, target, encodeKeys("newsroom/a"), prefixedTokenLine, entriesHeader).ExpectProblem(publicapi.ErrRateLimited, "")
}

func TestStartGenerationValidatesFloors(t *testing.T) {
	f, now := startFixture(t, fixtureConfig{}), time.Now()
	current := publicapi.GetClockGeneration(now)
	startGeneration := func(generation uint64, clientTime int64, authorization string) apitest.Response {
		return f.Send(http.MethodPost, fmt.Sprintf("/v1/shards/generation?shard=1&generation=%d&time=%d", generation, clientTime), "", authorization)
	}
	startGeneration(current, now.UnixMilli(), prefixedTokenLine).ExpectProblem(publicapi.ErrForbidden, "")
	for _, generation := range []uint64{0, (current+publicapi.MaxGeneration)/2 + 10, 1 << 24, 1 << 63} {
		startGeneration(generation, now.UnixMilli(), apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	for _, clientTime := range []int64{0, now.Add(time.Hour).UnixMilli(), now.Add(-time.Hour).UnixMilli(), 1<<63 - 1} {
		startGeneration(current, clientTime, apitest.AdminAuthorization).ExpectProblem(publicapi.ErrMalformedRequest, "")
	}
	startGeneration(current, now.Add(4*time.Minute).UnixMilli(), apitest.AdminAuthorization).ExpectStatus(http.StatusOK)
	f.ConfigureBackend(func() {
		updates := f.Backend.MetadataUpdates
		if len(updates) != 1 {
			t.Fatalf("expected one update, got %+v", updates)
		}
		if start := updates[0].(*wire.RestoreStart); start.Version != wire.Version(current<<40) ||
			start.WriteIDTime < wire.NewTimestamp(now) || start.WriteIDTime > wire.NewTimestamp(time.Now()) {
			t.Errorf("expected a floor of generation %d at the node's time, got %+v", current, start)
		}
	})
}

func FuzzQueryParameters(f *testing.F) {
	f.Add("limit=5&prefix=news%2Fa&cancel=01890a5d-ac96-774b-bcce-b302099a8057")
	f.Fuzz(func(t *testing.T, text string) {
		query := parseQueryParameters(text, []string{"limit", "prefix", "cancel"})
		limit, prefix, ids := query.getLimit(), query.getPrefixes(wire.Token{Prefix: "news/"}), query.getWriteIDs("cancel", 2)
		if query.problem == nil && (limit < 1 || limit > publicapi.MaxPageLength || len(prefix) != 1 || !strings.HasPrefix(prefix[0], "news/") || len(ids) > 2) {
			t.Fatalf("accepted limit %d, prefix %q and %d IDs", limit, prefix, len(ids))
		}
	})
}

func TestStartGenerationForbidsAnAdministratorWhoCannotImport(t *testing.T) {
	for _, token := range []wire.Token{{Roles: wire.RoleAdmin}, {Roles: wire.RoleAdmin | wire.RoleWrite, Prefix: "newsroom/"}} {
		if result := new(Handler).serveStartGeneration(nil, token, nil); result.Status != http.StatusForbidden {
			t.Errorf("status for token %+v = %d, expected 403", token, result.Status)
		}
	}
}
