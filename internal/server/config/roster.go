package config

import (
	"math"
	"net/netip"

	"go.yaml.in/yaml/v4"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxNodeCount is the greatest size of a roster. It leaves one wire.NodeID for the next ID to assign.
const MaxNodeCount = math.MaxUint16

// RosterEntry describes a node that has no ID yet.
type RosterEntry struct {
	Address   string
	PublicURL string
	PublicKey wire.PublicKey
	Host      string
	Zone      string
	// KeyCreatedAt is zero in a cluster file, and in an entry of an earlier release.
	KeyCreatedAt wire.Timestamp
}

// ToNode returns the entry as the node with the given ID.
func (entry RosterEntry) ToNode(id wire.NodeID) wire.Node {
	return wire.Node{
		ID: id, Address: entry.Address, PublicURL: entry.PublicURL,
		PublicKeys: []wire.PublicKey{entry.PublicKey}, Host: entry.Host, Zone: entry.Zone,
	}
}

// GetDefaultHost returns the host of a node whose roster entry names none: the IP address of address.
func GetDefaultHost(address string) string {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return ""
	}
	return parsed.Addr().String()
}

// LoadRoster reads a roster file.
func LoadRoster(path string) ([]RosterEntry, error) {
	file, err := loadDocument(path)
	if err != nil {
		return nil, err
	}
	entries := readRosterEntries(file, file.readList(file.root, "the roster"))
	return entries, file.getError()
}

func readRosterEntries(file *document, items []*yaml.Node) []RosterEntry {
	if len(items) > MaxNodeCount {
		file.addErrorf(items[MaxNodeCount].Line, "the roster has more than %d nodes", MaxNodeCount)
		return nil
	}
	addresses, publicURLs := duplicateDetector[string]{}, duplicateDetector[string]{}
	publicKeys := duplicateDetector[wire.PublicKey]{}
	entries := make([]RosterEntry, len(items))
	for index, item := range items {
		fields := file.readMapping(item, "address", "public_url", "public_key", "host", "zone", "key_created_at")
		entry := RosterEntry{
			Address:   readRequired(fields, "address", ParsePeerAddress),
			PublicURL: readRequired(fields, "public_url", ParsePublicURL),
			PublicKey: readRequired(fields, "public_key", ParsePublicKey),
			Zone:      readOptional(fields, "zone", parseText, ""),
		}
		entry.Host = readOptional(fields, "host", parseText, GetDefaultHost(entry.Address))
		entry.KeyCreatedAt = readOptional(fields, "key_created_at", ParseTimestamp, 0)
		addresses.checkField(fields, "address", entry.Address)
		publicURLs.checkField(fields, "public_url", entry.PublicURL)
		publicKeys.checkField(fields, "public_key", entry.PublicKey)
		entries[index] = entry
	}
	return entries
}

type encodedRosterEntry struct {
	Address      string `yaml:"address"`
	PublicURL    string `yaml:"public_url"`
	PublicKey    string `yaml:"public_key"`
	Host         string `yaml:"host,omitempty"`
	Zone         string `yaml:"zone,omitempty"`
	KeyCreatedAt string `yaml:"key_created_at,omitempty"`
}

func encodeRosterEntry(entry RosterEntry) encodedRosterEntry {
	encoded := encodedRosterEntry{entry.Address, entry.PublicURL, FormatPublicKey(entry.PublicKey), entry.Host, entry.Zone, ""}
	if entry.KeyCreatedAt != 0 {
		encoded.KeyCreatedAt = formatTimestamp(entry.KeyCreatedAt)
	}
	return encoded
}

// FormatRoster returns entries as a roster file. The concatenation of two roster files is a roster file.
func FormatRoster(entries ...RosterEntry) ([]byte, error) {
	encoded := make([]encodedRosterEntry, len(entries))
	for index, entry := range entries {
		encoded[index] = encodeRosterEntry(entry)
	}
	return encodeYAML(encoded)
}

// WriteRoster creates a roster file. It fails if path exists.
func WriteRoster(path string, entries ...RosterEntry) error {
	content, err := FormatRoster(entries...)
	if err != nil {
		return err
	}
	return CreateFile(path, content, 0o644)
}
