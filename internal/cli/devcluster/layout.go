// Package devcluster creates and runs a cluster whose nodes share one machine.
package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/node"
)

const (
	tokenFileName       = "token"
	nodeDirectoryPrefix = "node-"
	// initializeConcurrency overlaps the fsyncs of many nodes.
	initializeConcurrency = 16
)

// Options describe a new cluster. Only Directory and Nodes are required.
type Options struct {
	Directory string
	// Nodes is indexed by node ID.
	Nodes            []NodeOptions
	EpochDuration    time.Duration
	RelocationPeriod time.Duration
	ShardCount       int
	// MemoryLimit applies to each node. Zero divides the memory of this machine among Nodes.
	MemoryLimit int64
	CacheSize   int64
	LogLevel    slog.Level
	// AllowPlaintextTokens is needed to start nodes that are not on loopback, because they have no TLS.
	AllowPlaintextTokens bool
}

// NodeOptions place one node. Each address is an IP address and a port. Host and Zone are optional.
type NodeOptions struct {
	PeerAddress, PublicAddress, AdminAddress string
	Host, Zone                               string
}

// Layout describes the files of a cluster. Its paths are absolute.
type Layout struct {
	Directory   string
	ClusterFile string
	Genesis     wire.Genesis
	// Token is the secret of a token with every role.
	Token string
	// Nodes is sorted by ID, and has the nodes of the newest roster whose directories are in Directory.
	Nodes []NodeLayout
}

// NodeLayout describes one node.
type NodeLayout struct {
	NodeOptions
	ID wire.NodeID
	// Directory holds the key, ConfigFile and DataDirectory.
	Directory     string
	ConfigFile    string
	DataDirectory string
	URL           string
	AdminURL      string
}

// ErrNoCluster is the result of loading a directory that has no cluster file.
var ErrNoCluster = errors.New("the directory has no cluster file")

// Create initializes every node, and then writes the token and the cluster file. It overwrites nothing.
func Create(options Options) (*Layout, error) {
	genesisOptions := node.GenesisOptions{
		EpochDuration: options.EpochDuration, RelocationPeriod: options.RelocationPeriod, ShardCount: options.ShardCount,
	}
	if err := genesisOptions.Validate(len(options.Nodes)); err != nil {
		return nil, err
	}
	roster := make([]config.RosterEntry, len(options.Nodes))
	memoryLimit := cmp.Or(options.MemoryLimit, config.GetDefaultMemoryLimit(len(options.Nodes)))
	var group errgroup.Group
	group.SetLimit(initializeConcurrency)
	for index, nodeOptions := range options.Nodes {
		group.Go(func() (err error) {
			roster[index], err = node.Initialize(node.InitializeOptions{
				Directory:            getNodeDirectory(options.Directory, index),
				ClusterFile:          filepath.Join("..", config.DefaultClusterFile),
				Address:              nodeOptions.PeerAddress,
				PublicListen:         nodeOptions.PublicAddress,
				AdminListen:          nodeOptions.AdminAddress,
				Host:                 nodeOptions.Host,
				Zone:                 nodeOptions.Zone,
				MemoryLimit:          memoryLimit,
				CacheSize:            options.CacheSize,
				LogLevel:             options.LogLevel,
				AllowPlaintextTokens: options.AllowPlaintextTokens,
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	genesis, token, err := node.NewGenesis(roster, genesisOptions)
	if err != nil {
		return nil, err
	}
	if err := config.CreateFile(filepath.Join(options.Directory, tokenFileName), []byte(token+"\n"), 0o600); err != nil {
		return nil, err
	}
	if err := config.WriteGenesis(filepath.Join(options.Directory, config.DefaultClusterFile), genesis); err != nil {
		return nil, err
	}
	return Load(options.Directory)
}

// Load describes a directory that Create has written.
func Load(directory string) (*Layout, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	layout := &Layout{Directory: directory, ClusterFile: filepath.Join(directory, config.DefaultClusterFile)}
	layout.Genesis, err = config.LoadGenesis(layout.ClusterFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", directory, ErrNoCluster)
	}
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(directory, tokenFileName))
	if err != nil {
		return nil, err
	}
	layout.Token = strings.TrimSpace(string(token))
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), nodeDirectoryPrefix) {
			continue
		}
		if nodeLayout, err := loadNodeLayout(filepath.Join(directory, entry.Name()), layout.Genesis); err == nil {
			layout.Nodes = append(layout.Nodes, nodeLayout)
		} else if !errors.Is(err, errNotInRoster) {
			return nil, err
		}
	}
	if len(layout.Nodes) == 0 {
		return nil, fmt.Errorf("%s has no directory of a node that is in its cluster file", directory)
	}
	slices.SortFunc(layout.Nodes, func(first, second NodeLayout) int { return cmp.Compare(first.ID, second.ID) })
	return layout, nil
}

var errNotInRoster = errors.New("the node was removed, or has not been added")

func loadNodeLayout(directory string, genesis wire.Genesis) (NodeLayout, error) {
	configFile := filepath.Join(directory, node.ConfigFileName)
	configuration, err := config.LoadNode(configFile)
	if err != nil {
		return NodeLayout{}, err
	}
	privateKey, err := config.LoadKeyFile(configuration.KeyFile)
	if err != nil {
		return NodeLayout{}, err
	}
	entry, exists := node.FindRosterEntry(genesis, privateKey, configuration.KeyFile)
	if !exists {
		return NodeLayout{}, errNotInRoster
	}
	return NodeLayout{
		NodeOptions: NodeOptions{
			PeerAddress: entry.Address, PublicAddress: configuration.PublicListen, AdminAddress: configuration.AdminListen,
			Host: entry.Host, Zone: entry.Zone,
		},
		ID:            entry.ID,
		Directory:     directory,
		ConfigFile:    configFile,
		DataDirectory: configuration.DataDirectory,
		URL:           entry.PublicURL,
		AdminURL:      "http://" + configuration.AdminListen,
	}, nil
}

func getNodeDirectory(clusterDirectory string, index int) string {
	return filepath.Join(clusterDirectory, nodeDirectoryPrefix+strconv.Itoa(index))
}
