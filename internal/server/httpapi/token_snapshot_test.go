package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestTokenSnapshotMarksAnIncompleteRetirement(t *testing.T) {
	f := startFixture(t, Config{Genesis: wire.Genesis{ShardCount: 2}})
	for _, shardError := range []error{api.ErrUnavailable, nil} {
		f.ConfigureBackend(func() { f.Backend.Status.Succession.SuccessorID, f.Backend.MetadataError = "b", shardError })
		response := f.Send("GET", "/v1/token-snapshot", "", apitest.AdminAuthorization).ExpectStatus(http.StatusOK)
		if strings.Contains(response.Body, `"is_retirement_pending":true`) != (shardError != nil) {
			t.Errorf("with the shard error %v, the snapshot is %s", shardError, response.Body)
		}
	}
}
