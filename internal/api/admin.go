package api

import "github.com/jorvik-press/shiftkv/internal/wire"

// Catalog is a snapshot of the system shard.
type Catalog struct {
	Version wire.Version
	// Nodes is sorted by ID. NextNodeID is greater than every ID that was ever in the roster.
	Nodes      []wire.Node
	NextNodeID wire.NodeID
	Tokens     []wire.Token
	Settings   wire.Settings
}

// CatalogUpdate changes the catalog.
type CatalogUpdate struct {
	// ExpectedVersion, unless zero, fails the update with ErrPreconditionFailed at any other version.
	ExpectedVersion wire.Version
	PutNodes        []wire.Node
	DeleteNodes     []wire.NodeID
	PutTokens       []wire.Token
	DeleteTokens    []wire.Digest
	// Settings, unless nil, replaces the settings.
	Settings *wire.Settings
}

// Floors are lower bounds in a shard's state. They never decrease, and a zero field has no effect.
type Floors struct {
	// CatalogVersion refuses writes that were authorized by an older catalog. A revocation is complete
	// once every data shard has committed its version.
	CatalogVersion wire.Version
	// Version is less than the version of every later write.
	Version wire.Version
	// WriteIDTime expires the write IDs that are older.
	WriteIDTime wire.Timestamp
}

// ShardStatus describes a shard. Members reveals placement.
type ShardStatus struct {
	Shard   wire.ShardID
	Epoch   wire.Epoch
	Members []wire.NodeID
	// ActiveMembers are the members that answered a barrier now, so they are up and not silent.
	ActiveMembers []wire.NodeID
	// Leader is meaningful only if HasLeader is set.
	Leader       wire.NodeID
	HasLeader    bool
	GroupDrawnAt wire.Timestamp
	// OldestPlacementAt is the placement time of the oldest live object, or GroupDrawnAt if that is older.
	OldestPlacementAt wire.Timestamp
	// PendingRelocationCount counts the pages that Settings.RelocateBefore or a draining node has yet to move.
	PendingRelocationCount int
	PageCount              int
	// PagedKeyCount counts the keys in pages, and RecentCount the records that are not in a page yet.
	PagedKeyCount int
	RecentCount   int
	ResultCount   int
	Watermark     wire.Epoch
	// Version is the version counter: no key of the shard has a greater version.
	Version wire.Version
}

// NodeStatus describes one node. Directory and GroupCount reveal placement.
type NodeStatus struct {
	ID         wire.NodeID
	ClusterID  wire.ClusterID
	ShardCount int
	// IsReady reports that the node has heard from the cluster recently, and knows a rotated group of
	// every shard.
	IsReady        bool
	CatalogVersion wire.Version
	// Nodes is the roster, sorted by ID.
	Nodes []wire.Node
	// Directory is this node's cache of the groups, indexed by shard. Index 0 is the system shard.
	Directory  []GroupSummary
	GroupCount int
	Counters   Counters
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
	ReplicaReads      uint64
	// Rotations counts the seals that this node committed as leader, and Elections those that it won.
	Rotations  uint64
	Elections  uint64
	Recoveries uint64
	// Flushes and Relocations count the page swaps that this node committed.
	Flushes       uint64
	Relocations   uint64
	DamagedCopies uint64
}
