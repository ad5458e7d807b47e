package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestInitializeCreatesFilesThatLoadAndNeverOverwritesThem(t *testing.T) {
	options := InitializeOptions{Directory: filepath.Join(t.TempDir(), "node"), Address: "[2001:db8::1]:7001"}
	entry, err := Initialize(options)
	requireNoError(t, err)
	if entry.PublicURL != "http://[2001:db8::1]:7000" || entry.Host != "2001:db8::1" {
		t.Errorf("the roster entry has the wrong defaults: %+v", entry)
	}
	if _, err := Initialize(options); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second Initialize returned %v, expected fs.ErrExist", err)
	}
	configuration, err := config.LoadNode(filepath.Join(options.Directory, ConfigFileName))
	requireNoError(t, err)
	privateKey, err := config.LoadKeyFile(configuration.KeyFile)
	requireNoError(t, err)
	roster, err := config.LoadRoster(filepath.Join(options.Directory, RosterEntryFileName))
	requireNoError(t, err)
	if config.GetPublicKey(privateKey) != entry.PublicKey || roster[0] != entry {
		t.Error("the files differ from the roster entry")
	}
}

func TestFailedInitializeLeavesNoFile(t *testing.T) {
	usedDirectory := t.TempDir()
	_, err := Initialize(InitializeOptions{Directory: usedDirectory, Address: "192.0.2.1:7001"})
	requireNoError(t, err)
	for message, options := range map[string]InitializeOptions{
		"invalid address":     {Address: "kv1.example.org:7001"},
		"invalid public URL":  {Address: "192.0.2.1:7001", PublicURL: "kv1.example.org"},
		"different ports":     {Address: "192.0.2.1:7000"},
		"already initialized": {Address: "192.0.2.1:7001", DataDirectory: filepath.Join(usedDirectory, config.DefaultDataDirectory)},
	} {
		options.Directory = t.TempDir()
		if _, err := Initialize(options); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("expected an error that contains %q, got: %v", message, err)
		}
		if entries, err := os.ReadDir(options.Directory); err != nil || len(entries) > 0 {
			t.Errorf("after %q the directory has %v, with error %v", message, entries, err)
		}
	}
}

func TestNewGenesisDrawsItsIDAndStoresOnlyTheTokenHash(t *testing.T) {
	roster := make([]config.RosterEntry, 3)
	first, token, err := NewGenesis(roster, GenesisOptions{})
	requireNoError(t, err)
	second, otherToken, err := NewGenesis(roster, GenesisOptions{ShardCount: 5})
	requireNoError(t, err)
	if first.ClusterID == second.ClusterID || token == otherToken {
		t.Error("two clusters have the same ID or token")
	}
	if first.Tokens[0].Hash != auth.HashSecret(token) || first.Tokens[0].Roles != wire.AllRoles {
		t.Errorf("the first token is %+v", first.Tokens[0])
	}
	if first.ShardCount < 1 || second.ShardCount != 5 || first.Nodes[2].ID != 2 || first.Settings.EpochDuration != config.DefaultEpochDuration {
		t.Errorf("unexpected settings: %+v and %+v", first, second)
	}
	for _, options := range []GenesisOptions{{EpochDuration: -1}, {RelocationPeriod: 1}, {ShardCount: config.MaxShardCount + 1}} {
		if _, _, err := NewGenesis(roster, options); err == nil {
			t.Errorf("NewGenesis accepted %+v", options)
		}
	}
}
