package config

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v4"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// encodedLaterRoster omits wire.Node.PendingSteps, which a node takes only from the catalog.
type encodedLaterRoster struct {
	CatalogVersion uint64             `yaml:"catalog_version"`
	Nodes          []encodedLaterNode `yaml:"nodes"`
}

type encodedLaterNode struct {
	ID         uint16   `yaml:"id"`
	Address    string   `yaml:"address"`
	PublicURL  string   `yaml:"public_url"`
	PublicKeys []string `yaml:"public_keys,flow"`
	Host       string   `yaml:"host,omitempty"`
	Zone       string   `yaml:"zone,omitempty"`
	IsDraining bool     `yaml:"is_draining,omitempty"`
}

// GetLatestRoster returns the newest roster in a cluster file.
func GetLatestRoster(genesis wire.Genesis) []wire.Node {
	if genesis.LaterVersion > 0 {
		return genesis.LaterNodes
	}
	return genesis.Nodes
}

// FormatPublicKeys applies FormatPublicKey to each key.
func FormatPublicKeys(keys []wire.PublicKey) []string {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = FormatPublicKey(key)
	}
	return texts
}

func encodeLaterRoster(genesis wire.Genesis) *encodedLaterRoster {
	if genesis.LaterVersion == 0 {
		return nil
	}
	roster := &encodedLaterRoster{CatalogVersion: uint64(genesis.LaterVersion)}
	for _, node := range genesis.LaterNodes {
		roster.Nodes = append(roster.Nodes, encodedLaterNode{
			uint16(node.ID), node.Address, node.PublicURL, FormatPublicKeys(node.PublicKeys), node.Host, node.Zone, node.IsDraining,
		})
	}
	return roster
}

func readLaterRoster(file *document, roster *yaml.Node) (nodes []wire.Node, version wire.Version) {
	if roster == nil {
		return nil, 0
	}
	rosterFields := file.readMapping(roster, "catalog_version", "nodes")
	for index, item := range rosterFields.readRequiredList("nodes") {
		fields := file.readMapping(item, "id", "address", "public_url", "public_keys", "host", "zone", "is_draining")
		node := wire.Node{
			ID:         wire.NodeID(readRequired(fields, "id", newIntegerParser(0, MaxNodeCount-1))),
			Address:    readRequired(fields, "address", ParsePeerAddress),
			PublicURL:  readRequired(fields, "public_url", ParsePublicURL),
			Host:       readOptional(fields, "host", parseText, ""),
			Zone:       readOptional(fields, "zone", parseText, ""),
			IsDraining: readOptional(fields, "is_draining", parseBoolean, false),
		}
		for _, key := range fields.readRequiredList("public_keys") {
			node.PublicKeys = append(node.PublicKeys, readScalar(file, key, "public key", ParsePublicKey))
		}
		if index > 0 && node.ID <= nodes[index-1].ID {
			file.addErrorf(fields.getLine("id"), "id %d must be greater than the previous id, %d", node.ID, nodes[index-1].ID)
		}
		nodes = append(nodes, node)
	}
	return nodes, wire.Version(readRequired(rosterFields, "catalog_version", newIntegerParser(1, math.MaxInt)))
}

// UpdateClusterFile durably stores genesis at path, unless the file has a roster that is at least as new.
// Processes may share the file. It refuses to replace anything other than a file of the same cluster.
func UpdateClusterFile(path string, genesis wire.Genesis) (err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	lock, err := os.OpenFile(path+".lock", os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	switch stored, err := LoadGenesis(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("refusing to overwrite a file that is not a valid cluster file: %w", err)
	case stored.ClusterID != genesis.ClusterID:
		return fmt.Errorf("refusing to overwrite %s, which belongs to cluster %x", path, stored.ClusterID)
	case stored.LaterVersion >= genesis.LaterVersion:
		return nil
	}
	content, err := FormatGenesis(genesis)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o644, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncParentDirectory(path)
}
