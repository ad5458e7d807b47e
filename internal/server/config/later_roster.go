package config

import (
	"bytes"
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

func appendLaterRoster(content []byte, genesis wire.Genesis) ([]byte, error) {
	if genesis.LaterVersion == 0 {
		return content, nil
	}
	var nodes []encodedLaterNode
	for _, node := range genesis.LaterNodes {
		nodes = append(nodes, encodedLaterNode{
			uint16(node.ID), node.Address, node.PublicURL, FormatPublicKeys(node.PublicKeys), node.Host, node.Zone, node.IsDraining,
		})
	}
	return appendList(content, nodes, func(part []encodedLaterNode) any {
		return map[string]any{"later_roster": encodedLaterRoster{uint64(genesis.LaterVersion), part}}
	})
}

// readStoredVersion returns the version of the later roster in the cluster file at path, or zero. It parses the whole
// file only if that does not start with constantPart, as it does when a node of the same cluster has written it.
func readStoredVersion(path string, constantPart []byte, clusterID wire.ClusterID) (version wire.Version, _ error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if rest, hasPrefix := bytes.CutPrefix(content, constantPart); err == nil && hasPrefix {
		if _, scanErr := fmt.Fscanf(bytes.NewReader(rest), "later_roster:\n catalog_version: %d\n", &version); scanErr == nil || len(rest) == 0 {
			return version, nil
		}
	}
	var stored wire.Genesis
	if err == nil {
		stored, err = ParseGenesis(path, content)
	}
	if err != nil {
		return 0, fmt.Errorf("refusing to overwrite a file that is not a valid cluster file: %w", err)
	}
	if stored.ClusterID != clusterID {
		return 0, fmt.Errorf("refusing to overwrite %s, which belongs to cluster %x", path, stored.ClusterID)
	}
	return stored.LaterVersion, nil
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
	content, err := formatConstantPart(genesis)
	if err != nil {
		return err
	}
	lock, err := os.OpenFile(path+".lock", os.O_RDONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	if storedVersion, err := readStoredVersion(path, content, genesis.ClusterID); err != nil || storedVersion >= max(1, genesis.LaterVersion) {
		return err
	}
	if content, err = appendLaterRoster(content, genesis); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o644, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncParentDirectory(path)
}
