package adminhandler

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/fakebackend"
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
	var violation error
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxAllocationRatio*uint64(len(body)) {
		violation = fmt.Errorf("a refused body of %d bytes allocated %d bytes", len(body), allocatedBytes)
	}
	knownbug.ExpectFailure(t, "bug-admin-request-exceeds-memory-limit", violation)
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
	var violation error
	if info.Size() > requestCount*maxBytesPerRequest {
		violation = fmt.Errorf("%d refused dry runs wrote %d bytes to the audit log", requestCount, info.Size())
	}
	knownbug.ExpectFailure(t, "bug-refused-actions-fill-disk", violation)
}
