package manage

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

func TestUnavailableAdminURLIsNoRemainingNode(t *testing.T) {
	startServer := func(id wire.NodeID, statusCode int) string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(statusCode)
			_ = json.NewEncoder(writer).Encode(adminapi.NodeStatus{ID: id}) // The client may have cancelled.
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	removed, remaining, unavailable := startServer(5, http.StatusOK), startServer(0, http.StatusOK), startServer(6, http.StatusServiceUnavailable)
	tokenPath := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(tokenPath, []byte(auth.NewSecret(strings.Repeat("0", 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	for urls, expected := range map[string]bool{removed: true, removed + "," + unavailable: true, unavailable: false, removed + "," + unavailable + "," + remaining: false} {
		command := setRunner(new(cobra.Command), func(ctx context.Context, s *session, _ []string) error {
			isRemoved, err := s.isEveryAdminNodeIn(ctx, []wire.NodeID{5})
			if isRemoved != expected {
				t.Errorf("isEveryAdminNodeIn = %t with %s", isRemoved, urls)
			}
			return err
		})
		command.SetArgs([]string{"--admin-url", urls, "--token-file", tokenPath})
		if err := command.ExecuteContext(t.Context()); err != nil {
			t.Error(err)
		}
	}
}

func TestOwnRevocationIsExplainedAfterALostResponse(t *testing.T) {
	var isRevoked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var action adminapi.RevokeTokensRequest
		var document any = adminapi.Revocation{}
		switch {
		case isRevoked.Load():
			writer.WriteHeader(http.StatusUnauthorized)
			document = publicapi.ErrUnauthenticated
		case request.URL.Path == adminapi.TicketPath:
			document = adminapi.Ticket{}
		case json.NewDecoder(request.Body).Decode(&action) == nil && !action.IsDryRun:
			isRevoked.Store(true)
			panic(http.ErrAbortHandler)
		}
		_ = json.NewEncoder(writer).Encode(document) // The client may have cancelled.
	}))
	defer server.Close()
	t.Setenv("SHIFTKV_TOKEN", auth.NewSecret(strings.Repeat("0", 32)))
	command := newTokenRevokeCommand()
	command.SetErr(io.Discard)
	command.SetOut(io.Discard)
	command.SetArgs([]string{"0123456789abcdef", "--admin-url", server.URL})
	if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "token revoke --finish") {
		t.Errorf("got %v, expected the advice to finish the revocation", err)
	}
}

func TestOwnRemovalIsConfirmedAfterTheRemainingAdminNodeStops(t *testing.T) {
	if err := runOwnRemoval(t, false); err != nil {
		t.Error(err)
	}
}

func TestOwnRemovalIsConfirmedIfTheRemainingAdminNodeStopsDuringTheRequest(t *testing.T) {
	if err := runOwnRemoval(t, true); err != nil {
		t.Error(err)
	}
}

// runOwnRemoval returns the result of removing node 5, which never learns the outcome. Node 1 has the other administration
// URL. It stops before the request, or with stopsDuringRequest when that arrives.
func runOwnRemoval(t *testing.T, stopsDuringRequest bool) error {
	commandContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isRemoved atomic.Bool
	public := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRemoved.Load() {
			_ = json.NewEncoder(writer).Encode(publicapi.NewEndpointList("", 2, []string{"http://" + request.Host}, nil)) // The client may have cancelled.
		}
	}))
	defer public.Close()
	startServer := func(id wire.NodeID) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if id == 1 && isRemoved.Load() {
				panic(http.ErrAbortHandler)
			}
			if request.URL.Path == adminapi.TicketPath {
				_ = json.NewEncoder(writer).Encode(adminapi.Ticket{}) // The client may have cancelled.
				return
			}
			if request.URL.Path == adminapi.RemoveNodes.Path {
				if !isRemoved.Swap(true) && stopsDuringRequest {
					time.AfterFunc(3*time.Second, cancel) // This replaces the wait for --timeout.
				}
				_, _ = io.Copy(io.Discard, request.Body) // The server detects a cancellation only after the body.
				<-request.Context().Done()
				return
			}
			nodes := []adminapi.Node{{ID: 0, PublicURL: public.URL}, {ID: 5, PublicURL: public.URL + "/removed"}}
			_ = json.NewEncoder(writer).Encode(adminapi.NodeStatus{ID: id, IsReady: true, CatalogVersion: 1, Nodes: nodes}) // The client may have cancelled.
		}))
		t.Cleanup(server.Close)
		return server
	}
	removed, remaining := startServer(5), startServer(1)
	tokenPath := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(tokenPath, []byte(auth.NewSecret(strings.Repeat("0", 32))), 0o600); err != nil {
		t.Fatal(err)
	}
	command := setRunner(new(cobra.Command), func(ctx context.Context, s *session, _ []string) error {
		if err := s.checkRemovalIsObservable(ctx, []wire.NodeID{5}); err != nil {
			return err
		}
		if !stopsDuringRequest {
			remaining.Close()
		}
		return s.sendRemoval(ctx, adminapi.NodeSelection{IDs: []wire.NodeID{5}})
	})
	command.SetArgs([]string{"--admin-url", removed.URL + "," + remaining.URL, "--token-file", tokenPath, "--timeout", "20s"})
	err := command.ExecuteContext(commandContext)
	if !isRemoved.Load() {
		t.Fatalf("the command sent no removal, and returned %v", err)
	}
	return err
}
