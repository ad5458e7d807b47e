package config

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func addLaterRoster(genesis wire.Genesis, version wire.Version) wire.Genesis {
	genesis.LaterNodes, genesis.LaterVersion = slices.Clone(genesis.Nodes), version
	last := &genesis.LaterNodes[len(genesis.Nodes)-1]
	last.ID, last.IsDraining, last.PublicKeys = 9, true, []wire.PublicKey{{1}, {2}}
	return genesis
}

func TestUpdateClusterFileKeepsTheNewestRosterOfOneCluster(t *testing.T) {
	path, genesis := filepath.Join(t.TempDir(), "cluster.yaml"), newTestGenesis(t)
	for _, version := range []wire.Version{3, 7, 5} {
		requireNoError(t, UpdateClusterFile(path, addLaterRoster(genesis, version)))
	}
	other := addLaterRoster(genesis, 8)
	other.ClusterID[0]++
	if UpdateClusterFile(path, other) == nil || UpdateClusterFile(writeTestFile(t, "notes"), other) == nil {
		t.Fatal("UpdateClusterFile overwrote an unrelated file")
	}
	actual, err := LoadGenesis(path)
	requireNoError(t, err)
	requireEqual(t, addLaterRoster(genesis, 7), actual)
}

func FuzzParseLaterRoster(f *testing.F) {
	node := wire.Node{Address: "127.0.0.1:1", PublicURL: "http://a", PublicKeys: []wire.PublicKey{{1}}}
	content, err := FormatGenesis(addLaterRoster(wire.Genesis{
		ShardCount: 1, Nodes: []wire.Node{node}, Tokens: []wire.Token{{Roles: wire.AllRoles, Holder: "a"}},
		Settings: wire.Settings{EpochDuration: DefaultEpochDuration, RelocationPeriod: DefaultRelocationPeriod},
	}, 2))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		genesis, err := ParseGenesis("file", content)
		if err != nil {
			return
		}
		formatted, err := FormatGenesis(genesis)
		requireNoError(t, err)
		again, err := ParseGenesis("formatted", formatted)
		requireNoError(t, err)
		requireEqual(t, genesis.LaterNodes, again.LaterNodes)
	})
}
