package config

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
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

const clusterFileHeader = `# The cluster file of shiftkv. Every node needs a copy, and keeps it current. Do not edit it.
# It holds no secret. The nodes are those that founded the cluster, with their indexes as IDs.
`

// LoadGenesis reads a cluster file.
func LoadGenesis(path string) (wire.Genesis, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return wire.Genesis{}, err
	}
	return ParseGenesis(path, content)
}

// ParseGenesis decodes the content of a cluster file. It uses path only in errors.
func ParseGenesis(path string, content []byte) (wire.Genesis, error) {
	file, err := parseDocument(path, content)
	if err != nil {
		return wire.Genesis{}, err
	}
	fields := file.readMapping(file.root, "format_version", "cluster_id", "created_at", "shard_count", "epoch",
		"relocation_period", "tokens", "nodes", "later_roster", "first_version", "initial_format", "blocked_percent", "zone_loss")
	if version := fields.fields["format_version"]; version != nil && version.Value != strconv.Itoa(clusterFileVersion) {
		// The other errors would only be differences between the formats.
		return wire.Genesis{}, fmt.Errorf("%s:%d: format_version is %q, but this program reads only version %d: upgrade shiftkv",
			path, version.Line, version.Value, clusterFileVersion)
	}
	fields.requireField("format_version")
	genesis := wire.Genesis{
		ClusterID:  readRequired(fields, "cluster_id", parseClusterID),
		CreatedAt:  readRequired(fields, "created_at", ParseTimestamp),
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
	genesis.FirstVersion = wire.Version(readOptional(fields, "first_version", parseVersion, 0))
	genesis.Settings.Format = wire.Format(readOptional(fields, "initial_format", newIntegerParser(wire.FirstRollingFormat+1, wire.FormatNoticeTag-1), 0))
	genesis.Settings = placement.Faults{
		BlockedPercent: readOptional(fields, "blocked_percent", newIntegerParser(placement.DefaultBlockedPercent, placement.MaxBlockedPercent), 0),
		HasZoneLoss:    readOptional(fields, "zone_loss", parseBoolean, false),
	}.ApplyTo(genesis.Settings)
	genesis.LaterNodes, genesis.LaterVersion = readLaterRoster(file, fields.fields["later_roster"])
	return genesis, file.getError()
}

func parseVersion(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }

func readTokens(file *document, items []*yaml.Node) []wire.Token {
	hashes := duplicateDetector[wire.Digest]{}
	tokens := make([]wire.Token, len(items))
	for index, item := range items {
		fields := file.readMapping(item, "sha256", "roles", "holder", "created_at")
		token := wire.Token{
			Hash:      readRequired(fields, "sha256", ParseDigest),
			Holder:    readRequired(fields, "holder", parseText),
			CreatedAt: readRequired(fields, "created_at", ParseTimestamp),
		}
		for _, role := range fields.readRequiredList("roles") {
			token.Roles |= readScalar(file, role, "role", ParseRole)
		}
		hashes.checkField(fields, "sha256", token.Hash)
		tokens[index] = token
	}
	return tokens
}

type encodedToken struct {
	Hash      string   `yaml:"sha256"`
	Roles     []string `yaml:"roles,flow"`
	Holder    string   `yaml:"holder"`
	CreatedAt string   `yaml:"created_at"`
}

type encodedGenesis struct {
	FormatVersion     int            `yaml:"format_version"`
	ClusterID         string         `yaml:"cluster_id"`
	CreatedAt         string         `yaml:"created_at"`
	FirstVersion      uint64         `yaml:"first_version,omitempty"`
	InitialFormat     wire.Format    `yaml:"initial_format,omitempty"`
	ShardCount        int            `yaml:"shard_count"`
	Epoch             string         `yaml:"epoch"`
	RelocationPeriod  string         `yaml:"relocation_period"`
	BlockedPercent    uint8          `yaml:"blocked_percent,omitempty"`
	ToleratesZoneLoss bool           `yaml:"zone_loss,omitempty"`
	Tokens            []encodedToken `yaml:"tokens"`
}

// WriteGenesis creates a cluster file. It fails if path exists.
func WriteGenesis(path string, genesis wire.Genesis) error {
	content, err := FormatGenesis(genesis)
	if err != nil {
		return err
	}
	return CreateFile(path, content, 0o644)
}

// FormatGenesis returns the content of a cluster file. It fails if the initial state has something that only
// a running cluster can have: a gap in the node IDs, a second key, a restricted token or a maintenance request.
func FormatGenesis(genesis wire.Genesis) ([]byte, error) {
	content, err := formatConstantPart(genesis)
	if err != nil {
		return nil, err
	}
	return appendLaterRoster(content, genesis)
}

// formatConstantPart returns the start of a cluster file, which is all but its later roster.
func formatConstantPart(genesis wire.Genesis) ([]byte, error) {
	settings := genesis.Settings
	if settings != placement.GetFaults(settings).ApplyTo(wire.Settings{EpochDuration: settings.EpochDuration, RelocationPeriod: settings.RelocationPeriod, Format: settings.Format}) {
		return nil, errors.New("a cluster file has no settings other than the epoch, the relocation period, the format and the tolerated faults")
	}
	encoded := encodedGenesis{
		FormatVersion:     clusterFileVersion,
		ClusterID:         hex.EncodeToString(genesis.ClusterID[:]),
		CreatedAt:         formatTimestamp(genesis.CreatedAt),
		FirstVersion:      uint64(genesis.FirstVersion),
		InitialFormat:     settings.Format,
		ShardCount:        genesis.ShardCount,
		Epoch:             settings.EpochDuration.String(),
		RelocationPeriod:  settings.RelocationPeriod.String(),
		BlockedPercent:    settings.BlockedPercent,
		ToleratesZoneLoss: settings.ToleratesZoneLoss,
	}
	for _, token := range genesis.Tokens {
		if token != (wire.Token{Hash: token.Hash, Roles: token.Roles, Holder: token.Holder, CreatedAt: token.CreatedAt}) {
			return nil, fmt.Errorf("the token of %q has a prefix, an issuer, an expiry or a rate limit, which a cluster file cannot store", token.Holder)
		}
		encoded.Tokens = append(encoded.Tokens, encodeToken(token))
	}
	var entries []encodedRosterEntry
	for index, node := range genesis.Nodes {
		if int(node.ID) != index || len(node.PublicKeys) != 1 || node.IsDraining {
			return nil, fmt.Errorf("the node at index %d must have that ID and one public key, and must not be draining", index)
		}
		entry := RosterEntry{node.Address, node.PublicURL, node.PublicKeys[0], node.Host, node.Zone, 0}
		entries = append(entries, encodeRosterEntry(entry))
	}
	content, err := encodeYAML(encoded)
	if err != nil {
		return nil, err
	}
	return appendList(append([]byte(clusterFileHeader), content...), entries, func(part []encodedRosterEntry) any { return map[string]any{"nodes": part} })
}

// appendList appends the document that wrapList builds, which must end with its list "nodes". It encodes items in parts, because
// the encoder needs about 100 times the size of its output: over 100 MB for the rosters of 4,096 nodes.
func appendList[Item any](content []byte, items []Item, wrapList func(part []Item) any) ([]byte, error) {
	const partLength = 64
	for start := 0; start == 0 || start < len(items); start += partLength {
		encoded, err := encodeYAML(wrapList(items[start:min(start+partLength, len(items))]))
		if err != nil {
			return nil, err
		}
		if start > 0 {
			_, encoded, _ = bytes.Cut(encoded, []byte("nodes:\n"))
		}
		content = append(content, encoded...)
	}
	return content, nil
}

func encodeToken(token wire.Token) encodedToken {
	return encodedToken{
		Hash: hex.EncodeToString(token.Hash[:]), Roles: FormatRoles(token.Roles), Holder: token.Holder, CreatedAt: formatTimestamp(token.CreatedAt),
	}
}
