// Package provision creates the files of a machine's nodes.
//
// Keys, the token and the certificate authority derive from the run ID, so that all machines write the same
// cluster file without exchanging anything. They protect nothing from someone who knows the command line.
package provision

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

// nodeMemoryLimit replaces the default, which assumes that a node has its machine to itself.
const nodeMemoryLimit = 256 << 20

// Cluster describes the files of one machine.
type Cluster struct {
	// Directory is an absolute path that only this run uses.
	Directory string
	RunID     string
	CreatedAt time.Time
	Scenario  scenario.Scenario
	Topology  topology.Topology
}

// GetToken returns the secret of a token with every role.
func (c Cluster) GetToken() string { return "lab_" + hex.EncodeToString(c.deriveBytes("token")) }

// GetClusterID returns the ID in the cluster file.
func (c Cluster) GetClusterID() wire.ClusterID { return wire.ClusterID(c.deriveBytes("cluster")) }

// GetConfigPath returns the path of a node's configuration.
func (c Cluster) GetConfigPath(id wire.NodeID) string { return c.getNodePath(id, "node.yaml") }

// GetDataDirectory returns the path of a node's data directory.
func (c Cluster) GetDataDirectory(id wire.NodeID) string {
	return c.getNodePath(id, config.DefaultDataDirectory)
}

// GetBackupDirectory returns the path of the directory for copies of data directories.
func (c Cluster) GetBackupDirectory() string { return filepath.Join(c.Directory, "backups") }

func (c Cluster) getNodePath(id wire.NodeID, name string) string {
	return filepath.Join(c.Directory, fmt.Sprintf("node-%d", id), name)
}

func (c Cluster) getClusterFilePath() string {
	return filepath.Join(c.Directory, config.DefaultClusterFile)
}

func (c Cluster) deriveBytes(purpose string) []byte {
	digest := sha256.Sum256([]byte(c.RunID + "/" + purpose))
	return digest[:]
}

// DerivePrivateKey returns the key of any node of the run.
func (c Cluster) DerivePrivateKey(id wire.NodeID) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(c.deriveBytes(fmt.Sprintf("node-%d", id)))
}

// Create replaces the content of Directory with the cluster file and the files of the local nodes.
func (c Cluster) Create() error {
	if err := os.RemoveAll(c.Directory); err != nil {
		return err
	}
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	if err := c.checkFreeSpace(); err != nil {
		return err
	}
	if err := config.WriteGenesis(c.getClusterFilePath(), c.BuildGenesis()); err != nil {
		return err
	}
	for _, node := range c.Topology.GetLocalNodes() {
		if err := c.createNode(node); err != nil {
			return fmt.Errorf("create node %d: %w", node.ID, err)
		}
	}
	if c.Topology.IsMultiMachine() {
		return syncTree(c.Directory)
	}
	return nil
}

// BuildGenesis returns the content of the cluster file.
func (c Cluster) BuildGenesis() wire.Genesis {
	createdAt := wire.NewTimestamp(c.CreatedAt)
	if c.Scenario.Keys.IsPregenerated {
		// Relocation skips young data, so a new cluster would not show its traffic.
		createdAt = createdAt.Add(-c.Scenario.Cluster.RelocationPeriod / 2)
	}
	genesis := wire.Genesis{
		FirstVersion: 1, // Zero means a cluster of format version 1, whose nodes all refill at their first start.
		ClusterID:    c.GetClusterID(),
		CreatedAt:    createdAt,
		ShardCount:   c.Scenario.GetDimensions().ShardCount,
		Tokens:       []wire.Token{{Hash: auth.HashSecret(c.GetToken()), Roles: wire.AllRoles, Holder: "lab", CreatedAt: createdAt}},
		Settings:     wire.Settings{EpochDuration: c.Scenario.Cluster.Epoch, RelocationPeriod: c.Scenario.Cluster.RelocationPeriod, Format: wire.FormatVersion},
	}
	genesis.Settings = c.Scenario.Cluster.GetFaults().ApplyTo(genesis.Settings)
	for _, node := range c.Topology.Nodes {
		var zone string
		if c.Topology.ZoneCount > 0 {
			zone = c.Scenario.Zones[node.ZoneIndex].Name
		}
		genesis.Nodes = append(genesis.Nodes, wire.Node{
			ID: node.ID, Zone: zone, Address: node.Peer.String(), PublicURL: node.GetPublicURL(), Host: node.Peer.Addr().String(),
			PublicKeys: []wire.PublicKey{config.GetPublicKey(c.DerivePrivateKey(node.ID))},
		})
	}
	return genesis
}

func (c Cluster) createNode(node topology.Node) (err error) {
	keyPath, privateKey := c.getNodePath(node.ID, config.DefaultKeyFile), c.DerivePrivateKey(node.ID)
	if err := os.Mkdir(filepath.Dir(keyPath), 0o700); err != nil {
		return err
	}
	if err := writePrivateKey(keyPath, privateKey); err != nil {
		return err
	}
	if err := storage.Initialize(c.GetDataDirectory(node.ID), config.GetPublicKey(privateKey)); err != nil {
		return err
	}
	var publicTLS config.TLSFiles
	if node.UsesTLS {
		if publicTLS, err = c.createCertificate(node); err != nil {
			return err
		}
	}
	return config.WriteNode(c.GetConfigPath(node.ID), config.Node{
		ClusterFile: c.getClusterFilePath(), PublicListen: node.Public.String(), AdminListen: node.Admin.String(),
		MemoryLimit: nodeMemoryLimit, PublicTLS: publicTLS, AllowPlaintextTokens: c.Topology.IsMultiMachine() && !node.UsesTLS,
	})
}

// checkFreeSpace compares the free space with an estimate that errs on the high side.
func (c Cluster) checkFreeSpace() error {
	const copyCount, storageAmplification, recordOverhead, nodeOverhead = 16, 2, 256, 16 << 20
	s := c.Scenario
	loadDuration := s.Schedule.Rotation + s.Schedule.Baseline + s.Duration + s.Schedule.Recovery
	// Pregenerated tables are compacted already.
	valueCount := float64(s.Keys.Count-s.Keys.GetPregeneratedCount()) + float64(s.Keys.GetPregeneratedCount())/storageAmplification +
		s.Workload.WritesPerNode*float64(s.NodeCount)*loadDuration.Seconds()
	clusterBytes := (valueCount*float64(s.Keys.MeanValueSize+recordOverhead) + float64(s.Keys.LargeCount)*wire.MaxValueSize) * copyCount * storageAmplification
	requiredBytes := (clusterBytes/float64(s.NodeCount) + nodeOverhead) * float64(len(c.Topology.GetLocalNodes()))
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(c.Directory, &fileSystem); err != nil {
		return fmt.Errorf("get the free space of %s: %w", c.Directory, err)
	}
	if freeBytes := float64(fileSystem.Bavail) * float64(fileSystem.Bsize); freeBytes < requiredBytes {
		return fmt.Errorf("%s has %.1f GB free, but the run needs about %.1f GB", c.Directory, freeBytes/1e9, requiredBytes/1e9)
	}
	return nil
}

// syncTree makes root and everything below it durable. syncfs would also wait for other programs' writes.
func syncTree(root string) error {
	syncErr := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return syncFile(path)
	})
	return errors.Join(syncErr, syncFile(filepath.Dir(root)))
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
