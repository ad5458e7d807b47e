package api

import (
	"iter"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Catalog is a snapshot of the system shard.
type Catalog struct {
	Version wire.Version
	// Nodes is sorted by ID. NextNodeID is greater than every ID that was ever in the roster.
	Nodes      []wire.Node
	NextNodeID wire.NodeID
	// UnjoinedNodes were added, and have never joined.
	UnjoinedNodes []wire.NodeID
	// Tokens decodes the tokens as of Version at each iteration, which any goroutine may start.
	Tokens     iter.Seq[wire.Token]
	Settings   wire.Settings
	Restore    wire.Restore
	Succession wire.Succession
	// Stops was last changed at StopVersion.
	Stops       wire.StopReservations
	StopVersion wire.Version
	// InitialKeys likewise decodes the keys with which nodes entered the roster, in the order of their entry.
	InitialKeys iter.Seq[InitialKey]
	// GetAuditLog returns the log as of Version. Any goroutine may call it.
	GetAuditLog func() AuditLog
	History     CatalogHistory
}

// CatalogHistory is what a Catalog records of earlier updates. Any goroutine may use it.
type CatalogHistory interface {
	// GetCompactionVersion returns the version up to which revoked tokens and holders are forgotten, or zero.
	GetCompactionVersion() wire.Version
	// VisitRevokedTokens iterates over the hashes of all tokens that were revoked after it.
	// Each comes with its entry of CatalogUpdate.TombstoneLineages, or "".
	VisitRevokedTokens(yield func(wire.Digest, string) bool)
	// GetTombstoneVersion returns the version of the update that revoked a hash from VisitRevokedTokens.
	GetTombstoneVersion(hash wire.Digest) wire.Version
	// GetSubjectVersion returns the version of the last update with subject among its Subjects, or zero.
	GetSubjectVersion(subject string) wire.Version
	// FindLatestSubject returns the rest of the last committed subject that starts with prefix, or "".
	FindLatestSubject(prefix string) string
}

// AuditLog holds the latest values of CatalogUpdate.AuditEntry, oldest first, and counts the earlier ones.
type AuditLog struct {
	Entries      [][]byte
	EvictedCount uint64
	// OverflowCount is the number of leading Entries between which others may have been evicted.
	OverflowCount int
	// Restricted is the log that CatalogUpdate.IsAuditEntryRestricted selects, or nil.
	Restricted *AuditLog
}

// TokenSource says who confirms that a token has not been revoked.
type TokenSource uint8

// The sources, strictest first.
const (
	// SourceSystemShard knows every revocation from its commit on.
	SourceSystemShard TokenSource = iota
	// SourceAnyShard knows every complete revocation, and needs only one shard to be available.
	SourceAnyShard
	// SourceAllPeers needs no shard. At least half of the active nodes must answer, and none may have a newer catalog.
	SourceAllPeers
	// SourcePeerSample is SourceAllPeers at a cost that does not grow with the cluster. In a large one it asks a random
	// sample, of which placement.GetSampleQuorum must answer.
	SourcePeerSample
)

// InitialKey is the key in a node's roster file. It identifies a repeated addition after the node has replaced it.
type InitialKey struct {
	Key  wire.PublicKey
	Node wire.NodeID
}

// CatalogUpdate changes the catalog.
type CatalogUpdate struct {
	// ExpectedVersion, unless zero, fails the update with ErrPreconditionFailed at any other version.
	ExpectedVersion wire.Version
	PutNodes        []wire.Node
	DeleteNodes     []wire.NodeID
	PutTokens       []wire.Token
	DeleteTokens    []wire.Digest
	// TombstoneLineages has the lineage ID of each of DeleteTokens whose remaining descendants all record that ID.
	TombstoneLineages map[wire.Digest]string
	// RequiredTokens, unless empty, replaces the condition on ExpectedVersion: these tokens must still exist. The update
	// then also deletes the tokens of RevokedLineages, and their descendants, that were stored after ExpectedVersion.
	RequiredTokens  []wire.Digest
	RevokedLineages []string
	// SparedLineages exempts these descendants, and theirs.
	SparedLineages []string
	// ChecksConflicts narrows the condition on ExpectedVersion to the changes of wire.CatalogChange.ChecksConflicts.
	// RequiredTokens then adds to that condition. Dependencies are the subjects on holders that the update has read.
	ChecksConflicts bool
	Dependencies    []string
	// RequiresVersion keeps admin.Service from narrowing the condition on ExpectedVersion.
	RequiresVersion bool
	// IsImport means that PutTokens come from a predecessor, in which their records were smaller.
	IsImport bool
	// IsSizeLimited subjects the tombstones of DeleteTokens to the limit of a replacement, because they may free no space.
	IsSizeLimited bool
	// Subjects names what an administrative action decides on, even if it changes nothing.
	Subjects []string
	// PutInitialKeys and DeleteInitialKeys change Catalog.InitialKeys.
	PutInitialKeys    []InitialKey
	DeleteInitialKeys []wire.PublicKey
	// AwaitFirstJoins and CompleteFirstJoins change Catalog.UnjoinedNodes.
	AwaitFirstJoins    []wire.NodeID
	CompleteFirstJoins []wire.NodeID
	// StartAbsences and EndAbsences change NodeStatus.AbsentNodes.
	StartAbsences []wire.NodeID
	EndAbsences   []wire.NodeID
	// ResetGroups replace the groups of their shards. Only Operations.ResetShard may set them.
	ResetGroups []*wire.Descriptor
	// Restore, unless nil, replaces Catalog.Restore.
	Restore *wire.Restore
	// Succession, unless nil, replaces Catalog.Succession.
	Succession *wire.Succession
	// Stops, unless nil, replaces Catalog.Stops.
	Stops *wire.StopReservations
	// Settings, unless nil, replaces the settings.
	Settings *wire.Settings
	// AuditEntry, unless empty, is appended to the audit log. The protocol interprets only the owner path at its end.
	AuditEntry []byte
	// IsAuditEntryRestricted selects the audit log of the tokens with a prefix.
	IsAuditEntryRestricted bool
}

// ResetRequest asks to replace the lost state of a data shard by an empty one.
type ResetRequest struct {
	Shard wire.ShardID
	// MinGeneration must exceed the generation of every version that the shard has assigned.
	MinGeneration wire.Generation
	// TokenHash names a token with the admin role.
	TokenHash wire.Digest
	// BackupVersion exceeds the version of each state whose changes the backup has. Such a state is not kept.
	BackupVersion wire.Version
	// BackupEndVersion is at least the version of each change that the backup has. A state from BackupVersion up to it
	// gives ErrBackupOrderUnknown.
	BackupEndVersion wire.Version
	// IsDryRun runs every check, and changes nothing. The generation is then zero.
	IsDryRun bool
	// WaivedNodes may be silent, which discards any newer state on them. Any other silent node gives a SilentSurvivorsError.
	WaivedNodes []wire.NodeID
}

// ShardStatus describes a shard.
type ShardStatus = wire.ShardStatus

// NodeStatus describes one node. Directory and GroupCount reveal placement.
type NodeStatus struct {
	ID         wire.NodeID
	ClusterID  wire.ClusterID
	ShardCount int
	// IsReady reports that the node has read from the shards since it started, and reaches its peers.
	IsReady        bool
	CatalogVersion wire.Version
	// Nodes is the roster, sorted by ID.
	Nodes              []wire.Node
	IsRelocationPaused bool
	Succession         wire.Succession
	// Until WriteIDHorizon, a shard may refuse new write IDs after a generation switch.
	WriteIDHorizon wire.Timestamp
	// Faults are those that the settings name.
	Faults placement.Faults
	// AbsentNodes have not answered for many epochs, so other nodes replace their copies.
	AbsentNodes []wire.NodeID
	// HolderVersion is the catalog version at which the set of nodes whose copies count last changed.
	HolderVersion wire.Version
	// Directory is this node's cache of the groups, indexed by shard. Index 0 is the system shard.
	Directory  []GroupSummary
	GroupCount int
	Counters   Counters
	Watches    WatchStatus
	// Time is the node's estimate of the cluster time, and ClockError how far its wall clock is ahead of that.
	Time       wire.Timestamp
	ClockError time.Duration
	// Time may be wrong unless HasApproximateTime, so a decision or a stored time uses TimeBounds.
	TimeBounds         TimeBounds
	HasApproximateTime bool
	Formats            wire.Formats
	// FormatMismatch, unless empty, says that the program of this node, or lately that of a peer, does not run the active format.
	FormatMismatch string
}

// NodeTraffic is a node of the roster. Report is nil if the node did not answer.
type NodeTraffic struct {
	wire.Node
	Report *wire.TrafficReport
}

// ReportedNode is a node of the roster. Report is nil if the node did not answer.
type ReportedNode struct {
	wire.Node
	Report *wire.NodeReport
	// FormatMismatch, unless nil, is the answer of a node without a Report, whose program does not run the active format.
	FormatMismatch *wire.FormatNotice
}

// GroupSummary is one entry of the directory.
type GroupSummary struct {
	Epoch   wire.Epoch
	Members []wire.NodeID
	DrawnAt wire.Timestamp
}

// Counters count events since the process started.
type Counters struct {
	// PeerRequests counts received peer requests, each operation of a batch singly, without heartbeats and
	// gossip. PeerReadRequests counts those among them that serve a read.
	PeerRequests     uint64
	PeerReadRequests uint64
	// InboundBytes counts the payload of all received messages. MaintenanceBytes counts the part that is
	// rotation, flush, relocation, collection, gossip and heartbeats.
	InboundBytes      uint64
	MaintenanceBytes  uint64
	MalformedMessages uint64
	Hedges            uint64
	Barriers          uint64
	RelayedReads      uint64
	RangeReads        uint64
	// Rotations counts the seals that this node committed as leader, and Elections those that it won.
	Rotations  uint64
	Elections  uint64
	Recoveries uint64
	// Flushes and Relocations count the page swaps that this node committed.
	Flushes       uint64
	Relocations   uint64
	DamagedCopies uint64
	// These count rotations that too few nodes copied, invalid states from peers, and groups that this node left because
	// its state was inconsistent. They are logged only at the debug level, because they reveal membership.
	FailedPrecopies    uint64
	InvalidStates      uint64
	InconsistentGroups uint64
	// UnknownCommands counts the groups in which this node has stopped at a committed entry that it cannot decode.
	UnknownCommands uint64
	// BudgetRefusals counts the reads above the forwarding budget, and CongestionRefusals the requests that were refused
	// because peers answer slowly or not at all.
	BudgetRefusals     uint64
	CongestionRefusals uint64
	// ListenerRefusals counts the reads above the node's read limit, and DeclinedHedges the clients' early hedges that it declined.
	ListenerRefusals uint64
	DeclinedHedges   uint64
	// ImpairedRefusals is the part of CongestionRefusals for this node's own losses, which it has tested in HealthChecks.
	ImpairedRefusals uint64
	HealthChecks     uint64
	// SlowReads counts the clients' reads that took 500 ms or found their shard unavailable, by their longest wait.
	SlowReads [wire.WaitCauseCount]uint64 `json:"-"`
}

// ReadObserver takes the latency of a read at its coordinator, and its division among the causes.
type ReadObserver func(latency time.Duration, waits wire.Waits)

// WriteRole is the part of a node in a write.
type WriteRole uint8

// The roles. Each has one wait: for the holders and the lookup, for the merge with other writes of the key, and for the next append.
const (
	WriteCoordinator WriteRole = iota
	WriteRelay
	WriteLeader
)

// WriteObserver takes the time that a write has spent at a node, and the part of it that was the wait of role.
type WriteObserver func(role WriteRole, latency, wait time.Duration)
