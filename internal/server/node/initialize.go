package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// The files that Initialize creates beside the key file.
const (
	ConfigFileName      = "config.yaml"
	RosterEntryFileName = "roster-entry.yaml"
)

// InitializeOptions describe a new node. Only Directory and Address are required.
type InitializeOptions struct {
	// Directory receives the key file, the configuration and the roster entry.
	Directory string
	// Address is the IP address and port at which peers reach the node.
	Address string
	// PublicURL defaults to plain HTTP on PublicListen, with the IP address of Address if that has none.
	PublicURL string
	// Host defaults to the IP address of Address.
	Host, Zone string
	// DataDirectory and ClusterFile are absolute, or relative to Directory.
	DataDirectory, ClusterFile            string
	PeerListen, PublicListen, AdminListen string
	MemoryLimit, CacheSize                int64
	AllowPlaintextTokens                  bool
	LogLevel                              slog.Level
}

// Initialize creates a node's key, configuration and first data directory, and returns its roster entry.
// It overwrites nothing, and after an error it removes the files that it created.
func Initialize(options InitializeOptions) (_ config.RosterEntry, err error) {
	configuration, entry, err := applyDefaults(options)
	if err != nil {
		return entry, err
	}
	keyPath := filepath.Join(options.Directory, configuration.KeyFile)
	configPath := filepath.Join(options.Directory, ConfigFileName)
	entryPath := filepath.Join(options.Directory, RosterEntryFileName)
	dataDirectory := config.ResolvePath(options.Directory, configuration.DataDirectory)
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return entry, err
	}
	var createdPaths []string
	defer func() {
		if err == nil {
			return
		}
		for _, path := range createdPaths {
			err = errors.Join(err, os.Remove(path))
		}
	}()
	if entry.PublicKey, err = config.CreateKeyFile(keyPath); err != nil {
		return entry, describeExistingNode(err)
	}
	createdPaths, entry.KeyCreatedAt = append(createdPaths, keyPath), wire.NewTimestamp(time.Now())
	if err := config.WriteNode(configPath, configuration); err != nil {
		return entry, describeExistingNode(err)
	}
	createdPaths = append(createdPaths, configPath)
	if err := config.WriteRoster(entryPath, entry); err != nil {
		return entry, describeExistingNode(err)
	}
	createdPaths = append(createdPaths, entryPath)
	return entry, storage.Initialize(dataDirectory, entry.PublicKey)
}

// LoadInitializedEntry returns the roster entry of an earlier Initialize in options.Directory, if options describe the same
// entry. It changes nothing. In particular, it recreates no data directory, because a first one counts as having lost nothing.
func LoadInitializedEntry(options InitializeOptions) (config.RosterEntry, error) {
	_, expected, err := applyDefaults(options)
	if err != nil {
		return expected, err
	}
	configuration, err := config.LoadNode(filepath.Join(options.Directory, ConfigFileName))
	if err != nil {
		return expected, err
	}
	privateKey, keyErr := config.LoadKeyFile(configuration.KeyFile)
	entryPath := filepath.Join(options.Directory, RosterEntryFileName)
	entries, entryErr := config.LoadRoster(entryPath)
	_, dataErr := os.Stat(configuration.DataDirectory)
	if err := errors.Join(keyErr, entryErr, dataErr); err != nil {
		return expected, err
	}
	ownKeys := append(listRetiredPublicKeys(configuration.KeyFile), config.GetPublicKey(privateKey))
	if len(entries) != 1 || !slices.Contains(ownKeys, entries[0].PublicKey) {
		return expected, fmt.Errorf("%s is not the entry of the key in %s", entryPath, configuration.KeyFile)
	}
	if expected.PublicKey, expected.KeyCreatedAt = entries[0].PublicKey, entries[0].KeyCreatedAt; expected != entries[0] {
		return expected, fmt.Errorf("%s has another address, public URL, host or zone", entryPath)
	}
	return expected, nil
}

func describeExistingNode(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w: each node needs its own directory", err)
	}
	return err
}

// applyDefaults validates options. The roster entry that it returns has no public key yet.
func applyDefaults(options InitializeOptions) (config.Node, config.RosterEntry, error) {
	var errs []error
	parseOption := func(name, text string, parse func(string) (string, error)) string {
		value, err := parse(text)
		if err != nil {
			errs = append(errs, fmt.Errorf("invalid %s %q: %w", name, text, err))
		}
		return value
	}
	configuration := config.Node{
		KeyFile:              config.DefaultKeyFile,
		ClusterFile:          cmp.Or(options.ClusterFile, config.DefaultClusterFile),
		DataDirectory:        cmp.Or(options.DataDirectory, config.DefaultDataDirectory),
		PublicListen:         parseOption("public listen address", cmp.Or(options.PublicListen, config.DefaultPublicListen), config.ParseListenAddress),
		AdminListen:          parseOption("admin listen address", cmp.Or(options.AdminListen, config.DefaultAdminListen), config.ParseListenAddress),
		MemoryLimit:          options.MemoryLimit,
		CacheSize:            options.CacheSize,
		AllowPlaintextTokens: options.AllowPlaintextTokens,
		LogLevel:             options.LogLevel,
	}
	if options.PeerListen != "" {
		configuration.PeerListen = parseOption("peer listen address", options.PeerListen, config.ParseListenAddress)
	}
	entry := config.RosterEntry{Address: parseOption("address", options.Address, config.ParsePeerAddress), Zone: options.Zone}
	if len(errs) > 0 {
		return configuration, entry, errors.Join(errs...)
	}
	entry.Host = cmp.Or(options.Host, config.GetDefaultHost(entry.Address))
	publicURL := cmp.Or(options.PublicURL, getDefaultPublicURL(entry.Address, configuration.PublicListen))
	entry.PublicURL = parseOption("public URL", publicURL, config.ParsePublicURL)
	errs = append(errs, checkListenersDiffer(configuration, entry.Address))
	return configuration, entry, errors.Join(errs...)
}

func checkListenersDiffer(configuration config.Node, rosterAddress string) error {
	peerListen := cmp.Or(configuration.PeerListen, rosterAddress)
	for _, pair := range [][2]string{
		{peerListen, configuration.PublicListen}, {peerListen, configuration.AdminListen}, {configuration.PublicListen, configuration.AdminListen},
	} {
		if config.DoListenersOverlap(pair[0], pair[1]) {
			return fmt.Errorf("the peer, public and admin listeners need different ports, but %s overlaps %s", pair[0], pair[1])
		}
	}
	return nil
}

// getDefaultPublicURL requires valid addresses.
func getDefaultPublicURL(peerAddress, publicListen string) string {
	host, port, _ := net.SplitHostPort(publicListen)
	if config.IsWildcardHost(host) {
		host = config.GetDefaultHost(peerAddress)
	}
	return "http://" + net.JoinHostPort(host, port)
}
