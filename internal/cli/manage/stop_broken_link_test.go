package manage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The node in --admin-url reaches no node of zone c, but all 24 public URLs answer as ready.
func TestStopOfAServingZoneBehindABrokenLinkIsRefused(t *testing.T) {
	status := newStatusWithZones(strings.Repeat("a", 8)+strings.Repeat("b", 8)+strings.Repeat("c", 8), 16)
	for _, arguments := range [][]string{{"16-23"}, {"0-23", "--batch"}} {
		if err := runOKToStop(t, status, 0, arguments...); err == nil || !strings.Contains(err.Error(), "8 of 24 nodes would be down") {
			t.Errorf("ok-to-stop %v returned %v, expected a refusal", arguments, err)
		}
	}
}

func TestBatchOfUnreachableNodesHasOnlyThoseThatDoNotServe(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/down/") {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	roster := adminapi.Roster{Nodes: []adminapi.Node{{ID: 0, PublicURL: server.URL}, {ID: 1, PublicURL: server.URL}, {ID: 2, PublicURL: server.URL + "/down"}}}
	command := setRunner(new(cobra.Command), func(ctx context.Context, s *session, _ []string) error {
		verdict := s.excludeServingNodes(ctx, roster, adminapi.StopVerdict{IDs: []wire.NodeID{1, 2}, DownIDs: []wire.NodeID{1, 2}}, true)
		if verdict.Obstacle != "" || !slices.Equal(verdict.IDs, []wire.NodeID{2}) {
			t.Errorf("verdict = %+v, expected an approval of node 2", verdict)
		}
		return nil
	})
	command.SetArgs([]string{})
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
}
