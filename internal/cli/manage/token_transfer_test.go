package manage

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// retryObserver calls onRetry for the message that precedes a wait.
type retryObserver struct{ onRetry func() }

func (observer retryObserver) Write(message []byte) (int, error) {
	if strings.HasPrefix(string(message), "Retrying") && strings.Contains(string(message), "jobs") {
		observer.onRetry()
	}
	return len(message), nil
}

// importWithRefusedJobs imports one token and one job into a node that refuses to store jobs. It cancels the command at its first wait.
func importWithRefusedJobs(t *testing.T, programFormat wire.Format) (isTokenStored, hasWaited bool) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		var document any = adminapi.ImportedTokens{}
		switch request.URL.Path {
		case adminapi.TicketPath:
			document = adminapi.Ticket{}
		case adminapi.NodePath:
			document = adminapi.NodeStatus{ClusterID: strings.Repeat("b", 32), ProgramFormat: programFormat}
		case adminapi.ImportTokens.Path:
			var body adminapi.ImportTokensRequest
			if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
				t.Error(err)
			}
			if !body.IsDryRun && len(body.Jobs) > 0 {
				writer.Header().Set("Content-Type", "application/problem+json")
				writer.WriteHeader(publicapi.ErrWriteIDExpired.Status)
				document = publicapi.ErrWriteIDExpired
			} else if !body.IsDryRun {
				isTokenStored = true
			}
		}
		if err := json.NewEncoder(writer).Encode(document); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	snapshot := client.TokenSnapshot{
		ClusterID: strings.Repeat("a", 32), Jobs: []publicapi.JobRecord{{Job: []byte("job")}},
		Tokens: []publicapi.TokenRecord{publicapi.NewTokenRecord(wire.Token{Hash: sha256.Sum256(nil), Roles: wire.RoleWrite})},
	}
	command := setRunner(&cobra.Command{SilenceErrors: true, SilenceUsage: true}, func(ctx context.Context, s *session, _ []string) error {
		return s.importTokens(ctx, snapshot, tokenImportOptions{acceptsLaterRevocations: true})
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	t.Setenv("SHIFTKV_TOKEN", "skv_"+strings.Repeat("A", 43))
	command.SetOut(io.Discard)
	command.SetErr(retryObserver{func() { hasWaited = true; cancel() }})
	command.SetArgs([]string{"--admin-url", server.URL})
	t.Log(command.ExecuteContext(ctx))
	return isTokenStored, hasWaited
}

func TestTokenImportWaitsUntilItCanStoreTheJobs(t *testing.T) {
	if isTokenStored, hasWaited := importWithRefusedJobs(t, wire.SafetyFormat); isTokenStored || !hasWaited {
		t.Errorf("isTokenStored is %t and hasWaited is %t, expected only a wait", isTokenStored, hasWaited)
	}
}

func TestTokenImportSendsNoJobsToThePreviousProgram(t *testing.T) {
	if isTokenStored, hasWaited := importWithRefusedJobs(t, wire.SafetyFormat-1); !isTokenStored || hasWaited {
		t.Errorf("isTokenStored is %t and hasWaited is %t, expected a stored token without a wait", isTokenStored, hasWaited)
	}
}
