package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

//msgp:vartuple Node Token Settings Genesis

// PublicKey is a node's Ed25519 public key.
type PublicKey [32]byte

// GetInitialDiskID returns the disk ID that "node init" writes to the node's first data directory. Any
// later data directory gets a random ID, so an empty disk never holds the state of a new cluster.
func (key PublicKey) GetInitialDiskID() DiskID {
	digest := sha256.Sum256(key[:])
	return DiskID(binary.BigEndian.Uint64(digest[:]))
}

// Node is one entry of the roster.
type Node struct {
	ID NodeID
	// Address is the IP address and port of the node's UDP socket and TCP listener for peers.
	Address string
	// PublicURL is the base URL of the node's HTTP listener for clients.
	PublicURL string
	// PublicKeys has one key, or two while the node's key is being replaced. Peers accept either.
	PublicKeys []PublicKey
	Host       string
	Zone       string
	// IsDraining excludes the node from new groups and new copies.
	IsDraining bool
	// PendingSteps is what the node has been asked to do. The node clears each step that it completes.
	PendingSteps NodeSteps
	// AddedBy is the holder of the token that added the node. SponsorToken is the ID of that token, or of the last one
	// that kept the node. Both are empty for a node of the first cluster file, or of format version 1.
	AddedBy      string
	SponsorToken string
	// EditorToken is the TokenIDList of the tokens that have changed PublicURL, Host or Zone since then.
	EditorToken string
}

// IsLeaving reports that the node is draining, and not about to join.
func (node *Node) IsLeaving() bool { return node.IsDraining && !node.PendingSteps.HasJoin() }

// NodeSteps is a set of steps that a node performs by itself.
type NodeSteps uint8

// The steps. A node performs the three steps of a key replacement in this order, and before StepJoin.
const (
	// StepJoin clears IsDraining once the node is ready.
	StepJoin NodeSteps = 1 << iota
	// StepPublishKey adds a new key to PublicKeys.
	StepPublishKey
	// StepSaveKeys stores the new keys of all nodes in the node's cluster file.
	StepSaveKeys
	// StepSwitchKey starts to use the new key, and removes the old one.
	StepSwitchKey
	KeyReplacementSteps = StepPublishKey | StepSaveKeys | StepSwitchKey
	AllSteps            = KeyReplacementSteps | StepJoin
)

// HasJoin reports whether steps has StepJoin.
func (steps NodeSteps) HasJoin() bool { return steps&StepJoin != 0 }

// GetNext returns the first step of a key replacement, or else StepJoin or zero.
func (steps NodeSteps) GetNext() NodeSteps {
	if keySteps := steps & KeyReplacementSteps; keySteps != 0 {
		return keySteps & -keySteps
	}
	return steps & StepJoin
}

// Roles is a set of permissions.
type Roles uint8

// The roles of a token.
const (
	RoleWrite Roles = 1 << iota
	RoleAdmin
	RoleMetrics
	RoleBackup
	AllRoles = RoleWrite | RoleAdmin | RoleMetrics | RoleBackup
)

// Token describes a bearer token. The secret itself is never stored.
type Token struct {
	// Hash is the SHA-256 hash of the secret.
	Hash  Digest
	Roles Roles
	// Prefix is the first of GetPrefixes, so it is empty only if the token covers every key.
	Prefix string
	// Holder names who the token was issued to. Issuer names the holders of the chain of tokens that
	// created it, one a line.
	Holder    string
	Issuer    string
	CreatedAt Timestamp
	// ExpiresAt is zero for a token that does not expire.
	ExpiresAt Timestamp
	// RateLimit is the number of writes per second that the whole cluster admits. Zero means no limit.
	RateLimit uint32
	// UnnamedOrigin is the ID of the last token in the chain that took its holder's name from its own issuer or user.
	UnnamedOrigin string
	// EarlierIDs is empty unless the token replaced another. It starts with the token's lineage ID, and has the ID of
	// every token that it replaced, directly or not.
	EarlierIDs TokenIDList
	// Ancestors has the ID of each token in the chain that created this one, and AncestorLineages its lineage ID.
	// Both leave out the creators of a token of format version 1 or 2.
	Ancestors        TokenIDList
	AncestorLineages TokenIDList
	// IsFromFirstToken means that Ancestors starts with the token of the cluster file.
	IsFromFirstToken bool
	// FormerChain is the Issuer of what a token without Ancestors created before its names changed, or a lone newline
	// if UnnamedOrigin identifies those tokens. It is empty if the names changed before format version 4, or never.
	FormerChain string
	// FurtherPrefixes is the rest of GetPrefixes.
	FurtherPrefixes PrefixList
	// IsCreateOnly restricts RoleWrite to storing keys that are absent. While the token exists, its keys are not deleted by default.
	IsCreateOnly bool
	// IsProvisional marks a token from a predecessor's snapshot that was not final. A final one revokes it, unless it has it too.
	IsProvisional bool
	// HasLimitedCreator means that a token with a RateLimit created this one, or was replaced by it.
	HasLimitedCreator bool
	// The local fields are set for an imported token and its descendants, whose other fields repeat the claims of a file.
	// They describe the chain that this cluster has observed, in which the importer created the imported token.
	LocalAncestors        TokenIDList `format:"8"`
	LocalAncestorLineages TokenIDList `format:"8"`
	IsFromLocalFirstToken bool        `format:"8"`
	// DelegationID is set for an admin token that a token with a prefix has created. See GetDelegationID.
	DelegationID string `format:"8"`
	// These are local fields too. Importers names the holder and the issuers of each importer in the chain, one a line.
	// ImporterAncestors has the IDs and lineage IDs that the records of imported importers claim, except a first token.
	Importers         string      `format:"8"`
	ImporterAncestors TokenIDList `format:"8"`
}

// Settings control maintenance in the whole cluster.
type Settings struct {
	// EpochDuration is the mean time between two rotations of a shard.
	EpochDuration time.Duration
	// RelocationPeriod is the time in which relocation covers all data.
	RelocationPeriod   time.Duration
	IsRelocationPaused bool
	// RotateBefore and RelocateBefore are the cutoffs of the last requests to rotate and to relocate. The latter
	// request covers the keys that start with RelocatePrefix.
	RotateBefore   Timestamp
	RelocateBefore Timestamp
	RelocatePrefix string
	// RepairBefore exempts the missing copies of objects that were placed before this time from the rate limit.
	RepairBefore Timestamp
	// FirstPrefixes are the keys that this relocation moves first, in order.
	FirstPrefixes PrefixList
	// GrowthBaseCount is the number of active nodes at GrowthStartedAt, over which all data was spread then.
	GrowthBaseCount int
	GrowthStartedAt Timestamp
	// RotationVersion and RelocationVersion are the catalog versions of the last such requests. A group rotates unless
	// its DrawOrder has RotationVersion, whatever the clocks showed.
	RotationVersion   Version
	RelocationVersion Version
	// RelayoutVersion is the RotationVersion of the last request to move every group and object, and RelayoutCutoff its cutoff.
	RelayoutVersion Version
	RelayoutCutoff  Timestamp
	// Reserved keeps the positions of the later fields. Formats before version 7 stored a duration here.
	Reserved int64
	// PrefixVersion is the RotationVersion of the last request to relocate a prefix.
	PrefixVersion Version
	// EarlierCutoffs has the previous values of RelayoutCutoff, newest first, and then zeros.
	EarlierCutoffs [15]Timestamp
	// Format is the last format that an administrator has finalized, or else that of the cluster file.
	Format Format
	// BlockedPercent and ToleratesZoneLoss are the placement.Faults that the groups are sized for. Zero selects the default.
	BlockedPercent    uint8
	ToleratesZoneLoss bool
	// FeedRetention is how long the change feed keeps a change. Zero selects DefaultFeedRetention.
	FeedRetention time.Duration
	// RelayoutJob, unless empty, identifies the unfinished command that waits for the relayout of RelayoutVersion.
	RelayoutJob string `format:"8"`
}

// Genesis is the content of the cluster file: the initial catalog and the constants of a cluster.
type Genesis struct {
	ClusterID ClusterID
	CreatedAt Timestamp
	// ShardCount is the number of data shards. It never changes.
	ShardCount int
	Nodes      []Node
	Tokens     []Token
	Settings   Settings
	// LaterNodes is the roster at catalog version LaterVersion, in a file that was exported from a running
	// cluster. A node uses it until its own catalog reaches that version. The fields above never change,
	// because every node derives the first groups from them.
	LaterNodes   []Node
	LaterVersion Version
	// FirstVersion starts the version counter of each data shard, and never changes. Zero means 1.
	FirstVersion Version
}

// ListNodeIDs returns the ID of each of nodes.
func ListNodeIDs(nodes []Node) []NodeID {
	ids := make([]NodeID, len(nodes))
	for index := range nodes {
		ids[index] = nodes[index].ID
	}
	return ids
}
