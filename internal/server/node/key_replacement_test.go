package node

import (
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/nodesteps"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// TestKeyReplacementSurvivesCrashes restarts the node from its files after every local step, while commits
// are lost or arrive late, and further replacements are requested.
func TestKeyReplacementSurvivesCrashes(t *testing.T) {
	// A digit commits that pending proposal, a dash commits none yet, and r requests another replacement.
	for _, events := range []string{"", "-0", "--1", "0-0", "00-", "-r", "0r", "00r", "00-r-0", "000r", "-0-0-0r"} {
		t.Run(events, func(t *testing.T) { runKeyReplacement(t, events, 0) })
	}
}

// A joining node skips StepSaveKeys, so its replacement ends after two commits.
func TestKeyReplacementBeforeAJoinSurvivesCrashes(t *testing.T) {
	for _, events := range []string{"", "-0", "--1", "0-0", "0-", "-r", "0r", "0-r-0", "00r", "-0-0r"} {
		t.Run(events, func(t *testing.T) { runKeyReplacement(t, events, wire.StepJoin) })
	}
}

// runKeyReplacement requires that laterSteps stay pending.
func runKeyReplacement(t *testing.T, events string, laterSteps wire.NodeSteps) {
	require := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	configuration := config.Node{KeyFile: filepath.Join(directory, "node.key"), ClusterFile: filepath.Join(directory, "cluster.yaml")}
	firstKey, err := config.CreateKeyFile(configuration.KeyFile)
	require(err)
	genesis, _, err := NewGenesis([]config.RosterEntry{{Address: "127.0.0.1:1", PublicURL: "http://a", PublicKey: firstKey, Host: "a"}}, GenesisOptions{})
	require(err)
	require(config.WriteGenesis(configuration.ClusterFile, genesis))

	self, version := genesis.Nodes[0], wire.Version(1)
	var proposals []wire.Node
	var generatedKeys, compromisedKeys []wire.PublicKey
	commit := func(node wire.Node) { self, version, proposals = node, version+1, nil }
	requestReplacement := func() {
		requested := self
		requested.PendingSteps, compromisedKeys = wire.KeyReplacementSteps|laterSteps, append(slices.Clone(generatedKeys), firstKey)
		commit(requested)
	}
	restartAndPropose := func() {
		loaded, err := loadIdentity(configuration)
		require(err)
		if !slices.Contains(self.PublicKeys, config.GetPublicKey(loaded.privateKey)) {
			t.Fatal("peers would refuse the key in the key file")
		}
		if _, exists := FindRosterEntry(genesis, loaded.privateKey, configuration.KeyFile); !exists {
			t.Fatal("the node would not start with its first cluster file")
		}
		if self.PendingSteps == laterSteps {
			return
		}
		agent := &rosterAgent{
			service: &admin.Service{Genesis: loaded.genesis}, configuration: configuration, logger: slog.New(slog.DiscardHandler),
			keyFiles: &keyFiles{
				path: configuration.KeyFile, privateKey: loaded.privateKey, setPrivateKey: func(ed25519.PrivateKey) {}, setRetiredKeys: func([]ed25519.PrivateKey) {},
			},
		}
		proposal, err := nodesteps.PerformStep(agent, api.Catalog{Version: version, Nodes: []wire.Node{self}}, self)
		require(err)
		proposals, generatedKeys = append(proposals, proposal), append(generatedKeys, proposal.PublicKeys...)
	}

	requestReplacement()
	for _, event := range events {
		if restartAndPropose(); event == 'r' {
			requestReplacement()
		} else if event != '-' {
			commit(proposals[event-'0'])
		}
	}
	for stepCount := 0; self.PendingSteps != laterSteps && stepCount < 4; stepCount++ {
		restartAndPropose()
		commit(proposals[len(proposals)-1])
	}
	restartAndPropose()
	if self.PendingSteps != laterSteps || len(self.PublicKeys) != 1 || slices.Contains(compromisedKeys, self.PublicKeys[0]) {
		t.Fatalf("the replacement ended with %+v", self)
	}
}
