package manage

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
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
