package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestLargeClusterFileIsUpdatedWithoutParsingIt(t *testing.T) {
	const createdAt, nodeCount = 1_800_000_000_000, 200
	genesis := wire.Genesis{
		ClusterID: wire.ClusterID{1}, CreatedAt: createdAt, ShardCount: 8, Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: time.Hour},
		Tokens: []wire.Token{{Hash: wire.Digest{1}, Roles: wire.AllRoles, Holder: "holder", CreatedAt: createdAt}},
	}
	for id := range wire.NodeID(nodeCount) {
		host := fmt.Sprint("192.0.2.", id+1)
		genesis.Nodes = append(genesis.Nodes, wire.Node{ID: id, Address: host + ":7001", PublicURL: "http://" + host, Host: host, PublicKeys: []wire.PublicKey{{1, byte(id)}}})
	}
	path, older := filepath.Join(t.TempDir(), "cluster.yaml"), genesis
	genesis.LaterNodes, genesis.LaterVersion, older.LaterNodes, older.LaterVersion = genesis.Nodes[1:], 20, genesis.Nodes, 9
	for _, update := range []wire.Genesis{older, genesis, older} {
		if err := UpdateClusterFile(path, update); err != nil {
			t.Fatal(err)
		}
	}
	if loaded, err := LoadGenesis(path); err != nil || !reflect.DeepEqual(loaded, genesis) {
		t.Fatalf("got version %d with %d and %d nodes, and error %v, expected the newest update", loaded.LaterVersion, len(loaded.Nodes), len(loaded.LaterNodes), err)
	}
	constantPart, _ := formatConstantPart(genesis)
	readVersion := func() {
		if version, err := readStoredVersion(path, constantPart, genesis.ClusterID); version != genesis.LaterVersion || err != nil {
			t.Fatalf("got version %d and error %v, expected %d", version, err, genesis.LaterVersion)
		}
	}
	if allocationCount := testing.AllocsPerRun(1, readVersion); allocationCount > nodeCount {
		t.Errorf("reading the version made %v allocations, expected fewer than the nodes", allocationCount)
	}
	// An edited file takes the whole parser.
	content, _ := os.ReadFile(path)
	if err := os.WriteFile(path, append([]byte("# A comment\n"), content...), 0o600); err != nil {
		t.Fatal(err)
	}
	readVersion()
}
