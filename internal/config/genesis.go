package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/jorvik-press/shiftkv/internal/wire"
)

// The defaults and limits of a cluster's settings.
const (
	DefaultEpochDuration    = 60 * time.Second
	DefaultRelocationPeriod = 24 * time.Hour
	MinEpochDuration        = 100 * time.Millisecond
	MinRelocationPeriod     = time.Second
	MaxShardCount           = 16384
)

const clusterFileVersion = 1

const clusterFileHeader = `# The cluster file of shiftkv. Every node needs an identical copy. Do not edit it.
# It holds no secret. A node's ID is its index in the list of nodes, from 0.
`

type roleName struct {
	role wire.Roles
	name string
}

var roleNames = []roleName{
	{wire.RoleWrite, "write"}, {wire.RoleAdmin, "admin"}, {wire.RoleMetrics, "metrics"}, {wire.RoleBackup, "backup"},
}

// LoadGenesis reads a cluster file.
func LoadGenesis(path string) (wire.Genesis, error) {
	file, err := loadDocument(path)
	if err != nil {
		return wire.Genesis{}, err
	}
	fields := file.readMapping(file.root, "format_version", "cluster_id", "created_at", "shard_count", "epoch",
		"relocation_period", "tokens", "nodes")
	if version := fields.fields["format_version"]; version != nil && version.Value != strconv.Itoa(clusterFileVersion) {
		// The other errors would only be differences between the formats.
		return wire.Genesis{}, fmt.Errorf("%s:%d: format_version is %q, but this program reads only version %d: upgrade shiftkv",
			path, version.Line, version.Value, clusterFileVersion)
	}
	fields.requireField("format_version")
	genesis := wire.Genesis{
		ClusterID:  readRequired(fields, "cluster_id", parseClusterID),
		CreatedAt:  readRequired(fields, "created_at", parseTimestamp),
		ShardCount: readRequired(fields, "shard_count", newIntegerParser(1, MaxShardCount)),
		Tokens:     readTokens(file, fields.readRequiredList("tokens")),
		Settings: wire.Settings{
			EpochDuration:    readRequired(fields, "epoch", newDurationParser(MinEpochDuration)),
			RelocationPeriod: readRequired(fields, "relocation_period", newDurationParser(MinRelocationPeriod)),
		},
	}
	for index, entry := range readRosterEntries(file, fields.readRequiredList("nodes")) {
		genesis.Nodes = append(genesis.Nodes, entry.ToNode(wire.NodeID(index)))
	}
	return genesis, file.getError()
}

func readTokens(file *document, items []*yaml.Node) []wire.Token {
	hashes := duplicateDetector[wire.Digest]{}
	tokens := make([]wire.Token, len(items))
	for index, item := range items {
		fields := file.readMapping(item, "sha256", "roles", "holder", "created_at")
		token := wire.Token{
			Hash:      readRequired(fields, "sha256", parseDigest),
			Holder:    readRequired(fields, "holder", parseText),
			CreatedAt: readRequired(fields, "created_at", parseTimestamp),
		}
		for _, role := range fields.readRequiredList("roles") {
			token.Roles |= readScalar(file, role, "role", parseRole)
		}
		hashes.checkField(fields, "sha256", token.Hash)
		tokens[index] = token
	}
	return tokens
}

func parseRole(text string) (wire.Roles, error) {
	index := slices.IndexFunc(roleNames, func(entry roleName) bool { return entry.name == text })
	if index < 0 {
		return 0, errors.New("expected write, admin, metrics or backup")
	}
	return roleNames[index].role, nil
}

type encodedToken struct {
	Hash      string   `yaml:"sha256"`
	Roles     []string `yaml:"roles,flow"`
	Holder    string   `yaml:"holder"`
	CreatedAt string   `yaml:"created_at"`
}

type encodedGenesis struct {
	FormatVersion    int                  `yaml:"format_version"`
	ClusterID        string               `yaml:"cluster_id"`
	CreatedAt        string               `yaml:"created_at"`
	ShardCount       int                  `yaml:"shard_count"`
	Epoch            string               `yaml:"epoch"`
	RelocationPeriod string               `yaml:"relocation_period"`
	Tokens           []encodedToken       `yaml:"tokens"`
	Nodes            []encodedRosterEntry `yaml:"nodes"`
}

// WriteGenesis creates a cluster file. It fails if path exists, or if genesis has something that only a
// running cluster can have: a gap in the node IDs, a second key, a restricted token or a maintenance request.
func WriteGenesis(path string, genesis wire.Genesis) error {
	settings := genesis.Settings
	if settings != (wire.Settings{EpochDuration: settings.EpochDuration, RelocationPeriod: settings.RelocationPeriod}) {
		return errors.New("a cluster file has no settings other than the epoch and the relocation period")
	}
	encoded := encodedGenesis{
		FormatVersion:    clusterFileVersion,
		ClusterID:        hex.EncodeToString(genesis.ClusterID[:]),
		CreatedAt:        formatTimestamp(genesis.CreatedAt),
		ShardCount:       genesis.ShardCount,
		Epoch:            settings.EpochDuration.String(),
		RelocationPeriod: settings.RelocationPeriod.String(),
	}
	for _, token := range genesis.Tokens {
		if token != (wire.Token{Hash: token.Hash, Roles: token.Roles, Holder: token.Holder, CreatedAt: token.CreatedAt}) {
			return fmt.Errorf("the token of %q has a prefix, an issuer, an expiry or a rate limit, which a cluster file cannot store", token.Holder)
		}
		encoded.Tokens = append(encoded.Tokens, encodeToken(token))
	}
	for index, node := range genesis.Nodes {
		if int(node.ID) != index || len(node.PublicKeys) != 1 || node.IsDraining {
			return fmt.Errorf("the node at index %d must have that ID and one public key, and must not be draining", index)
		}
		entry := RosterEntry{node.Address, node.PublicURL, node.PublicKeys[0], node.Host, node.Zone}
		encoded.Nodes = append(encoded.Nodes, encodeRosterEntry(entry))
	}
	content, err := encodeYAML(encoded)
	if err != nil {
		return err
	}
	return CreateFile(path, append([]byte(clusterFileHeader), content...), 0o644)
}

func encodeToken(token wire.Token) encodedToken {
	encoded := encodedToken{
		Hash: hex.EncodeToString(token.Hash[:]), Holder: token.Holder, CreatedAt: formatTimestamp(token.CreatedAt),
	}
	for _, entry := range roleNames {
		if token.Roles&entry.role != 0 {
			encoded.Roles = append(encoded.Roles, entry.name)
		}
	}
	return encoded
}
