package manage

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// newOutageHandler serves documents by path. Every other path gets the error of an unavailable shard.
func newOutageHandler(documents map[string]any) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		document, exists := documents[request.URL.Path]
		if !exists {
			document = publicapi.ErrUnavailable
			writer.WriteHeader(publicapi.ErrUnavailable.Status)
		}
		_ = json.NewEncoder(writer).Encode(document) // The client may have cancelled.
	}
}

func TestWaiverWaitsOnlyForShardsThatDoNotAnswer(t *testing.T) {
	clusterFile, err := config.FormatGenesis(wire.Genesis{
		ClusterID: wire.ClusterID{1}, CreatedAt: 1_800_000_000_000, ShardCount: 2,
		Nodes:    []wire.Node{config.RosterEntry{Address: "127.0.0.1:7001", PublicURL: "http://127.0.0.1:7000", PublicKey: wire.PublicKey{1}, Host: "host"}.ToNode(0)},
		Tokens:   []wire.Token{{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "first", CreatedAt: 1_800_000_000_000}},
		Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
	})
	if err != nil {
		t.Fatal(err)
	}
	runWaiver := func(lastShard adminapi.ShardStatus) error {
		return runWithHandler(t, newRecoverWithoutCommand(), []string{"2", "--accept-data-loss", "--timeout", "1s"}, newOutageHandler(map[string]any{
			adminapi.ClusterFilePath:          adminapi.ClusterFile{Content: string(clusterFile)},
			adminapi.HealthPath:               adminapi.ClusterHealth{},
			adminapi.TicketPath:               adminapi.Ticket{},
			adminapi.RecoverWithoutNodes.Path: adminapi.NodeSelection{IDs: []wire.NodeID{2}},
			adminapi.StatusPath: adminapi.ClusterStatus{
				UnavailableShardCount: 2, Shards: []adminapi.ShardStatus{{IsAvailable: true}, {Shard: 1, IsRestoring: true}, lastShard},
			},
		}))
	}
	if err := runWaiver(adminapi.ShardStatus{Shard: 2, IsRestoring: true}); err != nil {
		t.Errorf("with two shards that a restore keeps closed, got %v, expected a success", err)
	}
	if err := runWaiver(adminapi.ShardStatus{Shard: 2}); err == nil || !strings.Contains(err.Error(), "1 shards are unavailable") {
		t.Errorf("with one shard that does not answer, got %v, expected a timeout that counts only that shard", err)
	}
}

func TestTimeoutOfARemovalNamesAnUnavailableSystemShard(t *testing.T) {
	for _, isAvailable := range []bool{false, true} {
		err := runWithHandler(t, newNodeRemoveCommand(), []string{"2", "--lost-shard", "1", "--accept-data-loss", "--timeout", "1s"}, newOutageHandler(map[string]any{
			adminapi.StatusPath: adminapi.ClusterStatus{Shards: []adminapi.ShardStatus{{IsAvailable: isAvailable}, {Shard: 1}}},
		}))
		if !errors.Is(err, publicapi.ErrUnavailable) || strings.Contains(err.Error(), "Shard 0 is unavailable") == isAvailable {
			t.Errorf("with isAvailable = %t for shard 0, got %v, expected a timeout that names that shard only if it is unavailable", isAvailable, err)
		}
	}
}
