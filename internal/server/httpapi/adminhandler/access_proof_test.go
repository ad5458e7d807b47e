package adminhandler

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/apitest"
)

func TestTokenThatOnlyPeersConfirmNeedsAccessToTheDataDirectory(t *testing.T) {
	directory := t.TempDir()
	f := startFixture(t, fixtureConfig{Genesis: wire.Genesis{ShardCount: 2}, DataDirectory: directory})
	sendRecovery := func(expectedStatus int) apitest.Response {
		response := f.Send("POST", adminapi.RecoverWithoutNodes.Path, `{"ids": [1]}`, apitest.AdminAuthorization, adminapi.TicketHeader+": 0-9999999999999")
		response.ExpectStatus(expectedStatus)
		return response
	}
	sendRecovery(http.StatusOK)
	f.ConfigureBackend(func() {
		f.Backend.ConfirmationErrors = map[api.TokenSource]error{api.SourceAnyShard: api.ErrUnavailable}
	})
	name := regexp.MustCompile(`allow-recovery-\w+`).FindString(sendRecovery(http.StatusConflict).Body)
	apitest.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	sendRecovery(http.StatusOK)
	f.ConfigureBackend(func() { f.Backend.ConfirmationErrors[api.SourceAllPeers] = api.ErrUnauthenticated })
	sendRecovery(http.StatusUnauthorized)
}

func TestAccessProofIsBoundToTokenProcessAndTime(t *testing.T) {
	var proof, otherProcess accessProof
	now := time.Now()
	path := proof.getPath(wire.Digest{1}, now)
	if later := proof.getPath(wire.Digest{1}, now.Add(accessProofLifetime-time.Second)); later != path {
		t.Errorf("within its lifetime, the path changed from %s to %s", path, later)
	}
	for name, other := range map[string]string{
		"another token":   proof.getPath(wire.Digest{2}, now),
		"another process": otherProcess.getPath(wire.Digest{1}, now),
		"a later time":    proof.getPath(wire.Digest{1}, now.Add(accessProofLifetime)),
	} {
		if other == path {
			t.Errorf("%s has the same path, %s", name, path)
		}
	}
}
