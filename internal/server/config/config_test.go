package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

var firstKey, secondKey = strings.Repeat("11", 32), strings.Repeat("2a", 32)

// validRoster has entries on lines 1 and 6.
var validRoster = `- address: 192.0.2.1:7001
  public_url: https://kv1.example.org/
  public_key: ` + firstKey + `
  host: rack-1
  zone: no
- address: "[2001:DB8::2]:7001"
  public_url: http://[2001:db8::2]:7000
  public_key: ` + secondKey + "\n"

func writeTestFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.yaml")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[Value any](t *testing.T, expected, actual Value) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

func requireLineError(t *testing.T, err error, path string, line int, message string) {
	t.Helper()
	prefix := fmt.Sprintf("%s:%d: ", path, line)
	for errorLine := range strings.Lines(fmt.Sprint(err)) {
		if strings.HasPrefix(errorLine, prefix) && strings.Contains(errorLine, message) {
			return
		}
	}
	t.Fatalf("expected an error on line %d that contains %q, got: %v", line, message, err)
}

func newTestGenesis(t *testing.T) wire.Genesis {
	t.Helper()
	roster, err := LoadRoster(writeTestFile(t, validRoster))
	requireNoError(t, err)
	return wire.Genesis{
		ClusterID: wire.ClusterID{1, 2, 3}, CreatedAt: 1_800_000_000_123, ShardCount: 8,
		Nodes:    []wire.Node{roster[0].ToNode(0), roster[1].ToNode(1)},
		Tokens:   []wire.Token{{Hash: wire.Digest{9}, Roles: wire.AllRoles, Holder: "first", CreatedAt: 1_800_000_000_000}},
		Settings: wire.Settings{EpochDuration: 1500 * time.Millisecond, RelocationPeriod: 24 * time.Hour},
	}
}

func TestRosterIsTheSameInEveryTextForm(t *testing.T) {
	first, _ := ParsePublicKey(firstKey)
	second, _ := ParsePublicKey(secondKey)
	expected := []RosterEntry{
		{"192.0.2.1:7001", "https://kv1.example.org", first, "rack-1", "no", 0},
		{"[2001:db8::2]:7001", "http://[2001:db8::2]:7000", second, "2001:db8::2", "", 0},
	}
	firstEntry, err := FormatRoster(expected[0])
	requireNoError(t, err)
	secondEntry, err := FormatRoster(expected[1])
	requireNoError(t, err)
	for name, content := range map[string]string{
		"plain":            validRoster,
		"BOM":              "\ufeff" + validRoster,
		"CRLF":             strings.ReplaceAll(validRoster, "\n", "\r\n"),
		"empty lines":      "\n" + strings.ReplaceAll(validRoster, "\n", "\n\n"),
		"no final newline": strings.TrimSpace(validRoster),
		"concatenated":     string(firstEntry) + string(secondEntry),
	} {
		t.Run(name, func(t *testing.T) {
			roster, err := LoadRoster(writeTestFile(t, content))
			requireNoError(t, err)
			requireEqual(t, expected, roster)
		})
	}
}

func TestRosterErrorsNameTheirLine(t *testing.T) {
	for _, test := range []struct {
		name, old, replacement string
		line                   int
		message                string
	}{
		{"syntax", "  host: rack-1", "  host: a: b", 4, "invalid YAML"},
		{"tab", "  host", "\thost", 4, "invalid YAML"},
		{"invalid UTF-8", "rack-1", "r\xe5ck", 4, "invalid YAML"},
		{"unknown field", "zone:", "zome:", 5, `unknown field "zome"`},
		{"repeated field", "zone:", "host:", 5, "already set on line 4"},
		{"missing field", "  public_key: " + secondKey, "", 6, "public_key is missing"},
		{"host name", "192.0.2.1:7001", "kv1.example.org:7001", 1, "not a host name"},
		{"no port", "192.0.2.1:7001", "192.0.2.1", 1, "invalid address"},
		{"wildcard", "192.0.2.1:7001", "0.0.0.0:7001", 1, "unicast"},
		{"URL without scheme", "https://kv1", "kv1", 2, "invalid public_url"},
		{"short key", firstKey, firstKey[2:], 3, "64 hexadecimal digits"},
		{"list as value", "rack-1", "[a, b]", 4, "single value"},
		{"duplicate address", "[2001:DB8::2]:7001", "[::ffff:192.0.2.1]:7001", 6, "already used on line 1"},
		{"duplicate URL", "http://[2001:db8::2]:7000", "https://kv1.example.org", 7, "already used on line 2"},
		{"duplicate key", secondKey, firstKey, 8, "already used on line 3"},
		{"second document", `- address: "`, "---\n" + `- address: "`, 6, "one YAML document"},
		{"empty", validRoster, "# nothing\n", 1, "empty"},
		{"not a list", validRoster, "address: 192.0.2.1:7001\n", 1, "must be a list"},
		{"scalar entry", validRoster, "- 192.0.2.1:7001\n", 1, "expected a mapping"},
	} {
		t.Run(test.name, func(t *testing.T) {
			path := writeTestFile(t, strings.Replace(validRoster, test.old, test.replacement, 1))
			_, err := LoadRoster(path)
			requireLineError(t, err, path, test.line, test.message)
		})
	}
}

func TestLoadNodeAppliesDefaultsAndResolvesPaths(t *testing.T) {
	path := writeTestFile(t, "data_directory: /srv/data\npublic_tls:\n  certificate_file: tls/a.crt\n  key_file: tls/a.key\n")
	directory := filepath.Dir(path)
	t.Chdir(filepath.Dir(directory))
	node, err := LoadNode(filepath.Join(filepath.Base(directory), "input.yaml"))
	requireNoError(t, err)
	requireEqual(t, Node{
		KeyFile: directory + "/node.key", ClusterFile: directory + "/cluster.yaml", DataDirectory: "/srv/data",
		AuditFile: directory + "/audit.log", ShutdownDelay: DefaultShutdownDelay,
		PublicListen: ":7000", AdminListen: "127.0.0.1:7002",
		PublicTLS: TLSFiles{directory + "/tls/a.crt", directory + "/tls/a.key"},
	}, node)
}

func TestNodeErrorsNameTheirLine(t *testing.T) {
	for content, message := range map[string]string{
		"cache: 1":                      `unknown field "cache"`,
		"memory_limit: 256":             "at least 128 MiB",
		"cache_size: 16":                "at least 1 MiB",
		"cache_size: 1,5 GiB":           "invalid cache_size",
		"public_listen: 7000":           "invalid public_listen",
		"peer_listen: :70000":           "invalid peer_listen",
		"admin_listen: 127.0.0.1:7000":  "overlaps public_listen",
		"log_level: loud":               "invalid log_level",
		"admin_tls: {key_file: a.key}":  "certificate_file is missing",
		`data_directory: ""`:            "not empty",
		"public_tls: certificate.pem\n": "expected a mapping",
	} {
		path := writeTestFile(t, "\ufeffkey_file: a.key\r\n\r\n"+content)
		_, err := LoadNode(path)
		requireLineError(t, err, path, 3, message)
	}
}

func TestNodeRoundTrips(t *testing.T) {
	expected := Node{
		KeyFile: "/a/key", ClusterFile: "/a/cluster", DataDirectory: "/a/data: 1", PeerListen: "[::]:1", PublicListen: ":2",
		AdminListen: "[::1]:3", CacheSize: 3<<20 + 1, AdminTLS: TLSFiles{"/a/crt", "/a/pem"}, LogLevel: slog.LevelWarn,
		AllowPlaintextTokens: true, MaxConnections: 5, MemoryLimit: 256 << 20, AuditFile: "/a/audit", ShutdownDelay: 5 * DefaultShutdownDelay,
	}
	path := filepath.Join(t.TempDir(), "config.yaml")
	requireNoError(t, WriteNode(path, expected))
	actual, err := LoadNode(path)
	requireNoError(t, err)
	requireEqual(t, expected, actual)
}

func TestGenesisRoundTripsAndIsNeverOverwritten(t *testing.T) {
	expected := newTestGenesis(t)
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	requireNoError(t, WriteGenesis(path, expected))
	other := newTestGenesis(t)
	other.ShardCount++
	if err := WriteGenesis(path, other); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("the second WriteGenesis returned %v, expected fs.ErrExist", err)
	}
	actual, err := LoadGenesis(path)
	requireNoError(t, err)
	requireEqual(t, expected, actual)
}

func TestGenesisKeepsTheToleratedFaults(t *testing.T) {
	expected := newTestGenesis(t)
	expected.Settings.BlockedPercent, expected.Settings.ToleratesZoneLoss = 15, true
	content, err := FormatGenesis(expected)
	requireNoError(t, err)
	actual, err := ParseGenesis("cluster.yaml", content)
	requireNoError(t, err)
	requireEqual(t, expected, actual)
}

func TestWriteGenesisRefusesToDropFields(t *testing.T) {
	for name, modify := range map[string]func(*wire.Genesis){
		"token prefix": func(genesis *wire.Genesis) { genesis.Tokens[0].Prefix = "a" },
		"node ID":      func(genesis *wire.Genesis) { genesis.Nodes[1].ID = 5 },
		"setting":      func(genesis *wire.Genesis) { genesis.Settings.IsRelocationPaused = true },
	} {
		genesis := newTestGenesis(t)
		modify(&genesis)
		if WriteGenesis(filepath.Join(t.TempDir(), "cluster.yaml"), genesis) == nil {
			t.Errorf("WriteGenesis accepted a %s that the file cannot store", name)
		}
	}
}

func TestGenesisErrorsNameTheirLine(t *testing.T) {
	validPath := filepath.Join(t.TempDir(), "cluster.yaml")
	requireNoError(t, WriteGenesis(validPath, newTestGenesis(t)))
	content, err := os.ReadFile(validPath)
	requireNoError(t, err)
	for _, test := range []struct{ old, replacement, message string }{
		{"format_version: 1", "format_version: 2\nnew_field: 1", "upgrade shiftkv"},
		{"shard_count: 8", "shard_count: 0", "invalid shard_count"},
		{"epoch: 1.5s", "epoch: 60", "invalid epoch"},
		{"metrics", "root", `invalid role "root"`},
		{secondKey, firstKey, "duplicate public_key"},
	} {
		before, after, _ := strings.Cut(string(content), test.old)
		path := writeTestFile(t, before+test.replacement+after)
		_, err := LoadGenesis(path)
		requireLineError(t, err, path, strings.Count(before, "\n")+1, test.message)
	}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	publicKey, err := CreateKeyFile(path)
	requireNoError(t, err)
	if _, err := CreateKeyFile(path); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("the second CreateKeyFile returned %v, expected fs.ErrExist", err)
	}
	privateKey, err := LoadKeyFile(path)
	requireNoError(t, err)
	requireEqual(t, publicKey, GetPublicKey(privateKey))

	requireNoError(t, os.Chmod(path, 0o644))
	if _, err := LoadKeyFile(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Fatalf("LoadKeyFile of a world-readable key returned %v", err)
	}
	if _, err := LoadKeyFile(writeTestFile(t, "not a key")); err == nil || !strings.Contains(err.Error(), "PEM") {
		t.Fatalf("LoadKeyFile of text returned %v", err)
	}
}

func FuzzLoadFiles(f *testing.F) {
	f.Add(validRoster)
	f.Add("a: &a [*a]\nnodes: *a\ntokens: *a\npublic_tls: *a\n")
	f.Add("---\n")
	f.Fuzz(func(t *testing.T, content string) {
		path := writeTestFile(t, content)
		_, rosterErr := LoadRoster(path)
		_, nodeErr := LoadNode(path)
		_, genesisErr := LoadGenesis(path)
		for _, err := range []error{rosterErr, nodeErr, genesisErr} {
			if err != nil && !strings.HasPrefix(err.Error(), path+":") {
				t.Errorf("the error does not name the file: %v", err)
			}
		}
	})
}

func TestDefaultMemoryLimitIsDividedAmongNodes(t *testing.T) {
	whole, half, least := GetDefaultMemoryLimit(1), GetDefaultMemoryLimit(2), GetDefaultMemoryLimit(1<<30)
	if half > max(whole/2, MinMemoryLimit) || half < whole/2-1<<20 || least != MinMemoryLimit {
		t.Errorf("1, 2 and 2^30 nodes get %d, %d and %d bytes each", whole, half, least)
	}
}
