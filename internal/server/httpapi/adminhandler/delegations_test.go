package adminhandler

import (
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/nodeaccess"
)

// sendRefusedAction posts body with a token that has a prefix, and requires a status of 4xx.
func (f *fixture) sendRefusedAction(path, body string) {
	f.Helper()
	response := f.Send("POST", path, body, "Authorization: Bearer "+fakebackend.EditorSecret)
	if response.Status < http.StatusBadRequest || response.Status >= http.StatusInternalServerError {
		f.Fatalf("POST %s returned status %d, expected a refusal", path, response.Status)
	}
}

func TestRefusedImportAllocatesInProportionToItsBody(t *testing.T) {
	// At this ratio, a body of adminapi.MaxActionSize takes half of a memory_limit of 256 MiB.
	const maxAllocationRatio = 16
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}})
	body := `{"tokens":[` + strings.Repeat("{},", 1<<20/3) + "{}]}"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.sendRefusedAction(adminapi.ImportTokens.Path, body)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocationRatio*uint64(len(body)) {
		t.Errorf("a refused body of %d bytes allocated %d bytes", len(body), allocatedBytes)
	}
}

func TestRefusedDryRunsAddLittleToTheAuditLog(t *testing.T) {
	const requestCount, maxBytesPerRequest = 4, 16 << 10
	path := filepath.Join(t.TempDir(), "audit.log")
	apitest.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}, AuditLog: audit.NewLog(path)})
	for range requestCount {
		f.sendRefusedAction(adminapi.RevokeTokens.Path, `{"dry_run":true,"holders":["`+strings.Repeat("<", 32768)+`"]}`)
	}
	info, err := os.Stat(path)
	apitest.RequireNoError(t, err)
	if info.Size() > requestCount*maxBytesPerRequest {
		t.Errorf("%d refused dry runs wrote %d bytes to the audit log", requestCount, info.Size())
	}
}

func TestBodyWithTooManyValuesIsRefusedBeforeItIsDecoded(t *testing.T) {
	for _, test := range []struct {
		prefix      string
		objectCount int
		isAccepted  bool
	}{{"room/", adminapi.MaxTokensPerRequest, true}, {"room/", adminapi.MaxTokensPerRequest + 1, false}, {"", 50_000, true}, {"", 100_000, false}} {
		body := `{"tokens":[` + strings.Repeat("{},", test.objectCount-1) + "{}]}"
		input, problem := decodeAction[adminapi.CreateTokensRequest]([]byte(body), wire.Token{Prefix: test.prefix})
		if (problem == nil) != test.isAccepted || (input.Tokens != nil) != test.isAccepted {
			t.Errorf("%+v: decoded %d tokens with the problem %v", test, len(input.Tokens), problem)
		}
	}
}

func TestDelegationCannotExceedItsDailyBudget(t *testing.T) {
	const bodySize = 1 << 20
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}})
	body := `{"dry_run":true,"holders":["absent"]}` + strings.Repeat(" ", bodySize)
	for range dailyDelegationBudget/bodySize + 1 {
		f.sendRefusedAction(adminapi.RevokeTokens.Path, body)
	}
	for secret, expectedStatus := range map[string]int{fakebackend.EditorSecret: http.StatusTooManyRequests, fakebackend.AdminSecret: http.StatusOK} {
		if response := f.Send("POST", adminapi.RevokeTokens.Path, `{"dry_run":true}`, "Authorization: Bearer "+secret); response.Status != expectedStatus {
			t.Errorf("got the status %d, expected %d", response.Status, expectedStatus)
		}
	}
}

func TestDelegationHasOneRequestInProgressAndDropsAnAbandonedOne(t *testing.T) {
	handler := New(nodeaccess.New(t.Context(), fakebackend.New(), wire.Genesis{}, false), Config{}, nil)
	parent, other := wire.Token{Hash: wire.Digest{1}, Prefix: "room/"}, wire.Token{Hash: wire.Digest{2}, Prefix: "other/"}
	child := wire.Token{Hash: wire.Digest{3}, Prefix: "room/desk/", DelegationID: parent.GetDelegationID()}
	serve := func(*listener.Request, wire.Token) listener.Response { return listener.Response{Status: http.StatusOK} }
	requireStatus := func(request *listener.Request, token wire.Token, expectedStatus int) listener.Response {
		response := handler.serveDelegation(request, token, serve)
		if t.Helper(); response.Status != expectedStatus {
			t.Fatalf("the token with the prefix %s got the status %d, expected %d", token.Prefix, response.Status, expectedStatus)
		}
		return response
	}
	cancelled := make(chan struct{})
	close(cancelled)
	unsent := requireStatus(&listener.Request{}, parent, http.StatusOK)
	requireStatus(&listener.Request{Cancelled: cancelled}, child, http.StatusTooManyRequests)
	requireStatus(&listener.Request{}, other, http.StatusOK)
	unsent.OnSent()
	requireStatus(&listener.Request{}, child, http.StatusOK)
}
