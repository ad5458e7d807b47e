package wire

//msgp:tuple FetchCopyRequest ValueOffloadRequest
//msgp:tuple ObjectID PutRequest GetRequest GetReply LookupRequest LookupReply DeleteNotice ReadRequest ReadReply
//msgp:vartuple Deletion
//msgp:tuple ViewRequest View ImportView RewriteRequest StatusRequest ShardStatus GossipRequest DirectoryUpdate CatalogRequest

// ObjectID identifies an object on every holder. Equal bytes that are stored twice have two IDs.
type ObjectID struct {
	Shard ShardID
	Epoch Epoch
	Seed  Seed
}

// PutRequest asks a node to sync a copy. The reply is a PutReply.
type PutRequest struct {
	Object ObjectID
	Data   []byte `msg:"Data,zerocopy"`
	// FreesSpace marks a page of a rewrite that supersedes more bytes than it stores.
	FreesSpace bool
	// SyncDelayMillis, unless zero, lets the holder wait that long for the sync of another write, and bundle its reply.
	SyncDelayMillis uint16
}

// GetRequest asks a holder for its copy, which must match Digest.
type GetRequest struct {
	Object ObjectID
	Digest Digest
}

// FetchCopyRequest is a PutRequest whose data the node fetches from Source.
type FetchCopyRequest struct {
	Copy       GetRequest
	Source     NodeID
	FreesSpace bool
}

// GetReply carries a copy.
type GetReply struct {
	Data []byte
}

// LookupRequest asks the holder of a page for the record of Key.
type LookupRequest struct {
	Page GetRequest
	Key  string
}

// LookupReply carries the record. Its version is zero if the page has none.
type LookupReply struct {
	Record Record
}

// DeleteNotice asks a holder to delete superseded objects.
type DeleteNotice struct {
	Objects []Deletion
}

// Deletion names an object, and the bytes that its deletion frees.
type Deletion struct {
	Object ObjectID
	Size   uint32
	// IsUnlisted means that the object may be live, and that its first reference does not list this holder.
	IsUnlisted bool
	// DecidedAt is not later than the time at which the sender found the object superseded.
	DecidedAt SwitchTime `format:"8"`
}

// RelayKind says which reads a relay merges.
type RelayKind uint8

const (
	// RelayNone addresses a member.
	RelayNone RelayKind = iota
	// RelayForKey merges the reads of hot keys.
	RelayForKey
	// RelayForShard merges the reads of a hot shard.
	RelayForShard
	// RelayForSelf merges the reads of a hot shard that come from the relay's own clients.
	RelayForSelf
)

// ReadRequest asks a member or a relay for the current state of Key.
type ReadRequest struct {
	Group          GroupAddress
	Key            string
	OmitValue      bool
	KnownVersion   Version
	Relay          RelayKind
	NeedsSplitKeys bool
	// Weight is the number of client reads that wait for the reply.
	Weight uint32
	// SlotWidth is the number of members among which the sender chose.
	SlotWidth uint8
	// MayRedirect lets an overloaded member answer with RefusalHotShard.
	MayRedirect bool
}

// ReadReply is the current state of a key.
type ReadReply struct {
	// Version is zero if the key is absent.
	Version Version
	Size    uint32
	// Value is the value, unless it was not requested, or is so large that the reply has its Reference.
	Value     []byte
	Reference *Reference
	// PageSeed identifies the page that gave the answer. It is zero if the answer came from recent.
	PageSeed Seed
	// IsHot asks the coordinator to read this shard through relays, and IsKeyHot this key.
	IsHot    bool
	IsKeyHot bool
	// SlotWidth asks the sender to spread each time slot over that many members. Zero leaves it unchanged.
	SlotWidth uint8
	// SplitKeys, if requested and known, are the starts of the key ranges that select the relays of a hot shard.
	SplitKeys []string
}

// ViewRequest asks a member, behind a barrier, for the view of the page that covers Key.
type ViewRequest struct {
	Group GroupAddress
	Key   string
	// AfterVersion omits the records up to that version.
	AfterVersion Version
	// ImportRun, unless zero, asks for its ImportView at ImportFence, for the keys from Key to LastImportKey.
	ImportRun     WriteID
	ImportFence   ImportFence
	LastImportKey string
	// ListsImports asks instead for the Run and the Status of each open one.
	ListsImports bool
	// ListsFinishedJobs adds to those ImportTable.FinishedRuns.
	ListsFinishedJobs bool `format:"8"`
}

// ImportView describes an import run, and says which keys of a View it must skip.
type ImportView struct {
	Run ImportRun
	// Status is StatusApplied if the run may store keys.
	Status Status
	// RestoredVersion is ImportTable.RestoredVersion.
	RestoredVersion Version
	// DeletedKeys lists the keys that were deleted after Run.StartVersion, in ascending order.
	DeletedKeys []string
	// IsFinished marks the runs of ViewRequest.ListsFinishedJobs.
	IsFinished bool `format:"8"`
}

// View is a snapshot of the key range of consecutive pages.
type View struct {
	Shard ShardID
	Pages []Page
	// End is the first key after the range, or empty if there is none.
	End string
	// Records are the range's records in recent.
	Records []Record
	// Version is the version counter.
	Version Version
	// CatalogFloor is the shard's ShardMetadata.CatalogVersion.
	CatalogFloor Version
	// IsRestoring means that the view may lack keys, so only a restore may use it.
	IsRestoring bool
	// IsDiverged means that the shard may have lost acknowledged writes, and no administrator has accepted that.
	IsDiverged bool
	Imports    []ImportView
	Salvage    *Salvage
	// IsRetired is the shard's ShardMetadata.IsRetired.
	IsRetired bool
}

// RewriteRequest asks a node to merge View into new pages, and to commit the swap.
type RewriteRequest struct {
	View View
	// Relocation selects the values to copy under fresh seeds. It is zero for a flush.
	Relocation PlacementLimit
	// IsDeferrable lets a relocation take about a second longer, for fewer syncs and datagrams.
	IsDeferrable bool
}

// ValueOffloadRequest asks a member to store its oldest fresh values in the p-store, and to propose their ValueOffload.
type ValueOffloadRequest struct {
	Group GroupAddress
	// FirstVersion is that of the leader's oldest fresh value. A lagging member skips the earlier ones.
	FirstVersion Version
	// Size is the total size of the values, in bytes.
	Size int
}

func (ValueOffloadRequest) getFirstFormat() Format { return SafetyFormat }

// StatusRequest asks a member for its ShardStatus.
type StatusRequest struct {
	Group GroupAddress
}

// ShardStatus describes a shard. Members reveals placement.
type ShardStatus struct {
	NextFormatStatus `msg:",flatten"`
	// Format is that of the group.
	Format Format

	Shard   ShardID
	Epoch   Epoch
	Members []NodeID
	// ActiveMembers are the members that answered a barrier now, so they are up and not recovering.
	ActiveMembers []NodeID
	// Leader is meaningful only if HasLeader is set.
	Leader       NodeID
	HasLeader    bool
	GroupDrawnAt Timestamp
	// OldestPlacementAt is the placement time of the oldest live object, or GroupDrawnAt if that is older.
	OldestPlacementAt Timestamp
	// PendingRelocationCount counts the pages that the RelocationGoal selects.
	PendingRelocationCount int
	PageCount              int
	// PagedKeyCount counts the keys in pages, and RecentCount the records that are not in a page yet.
	PagedKeyCount int
	RecentCount   int
	ResultCount   int
	Watermark     Epoch
	// Version is the version counter: no key of the shard has a greater version.
	Version Version
	// IsRestoring means that the shard serves no client until its restore is complete.
	IsRestoring bool
	// NewestWriteTime is the latest time in a write ID that the shard has decided, or the present if that is later.
	NewestWriteTime Timestamp
	// WriteIDFloor is ShardMetadata.WriteIDTime.
	WriteIDFloor Timestamp
	// ExpiresCurrentIDs means that WriteIDFloor is ahead of the cluster time.
	ExpiresCurrentIDs bool
	// RollbackLimit is the group's k.
	RollbackLimit int
	// DivergedEpoch is ShardMetadata.DivergedEpoch, or zero if an administrator has acknowledged it.
	DivergedEpoch Epoch
	Copies        CopySummary
	// IsFull means that the shard refuses the writes of at least one token with StatusFull.
	IsFull bool
	// HasDrainingPredecessor means that the group may still need its state from a draining node.
	HasDrainingPredecessor bool
	// NeedsSalvage means that the state still has records or objects from before its reset.
	NeedsSalvage bool
	// RotationVersion and RelayoutVersion are those of the newest requests in Settings that the shard has completed.
	RotationVersion Version
	RelayoutVersion Version
	// SettingsVersion is that of the newest request behind OldestPlacementAt and PendingRelocationCount.
	SettingsVersion Version
	// OldestEpoch is the least epoch of the group and its objects.
	OldestEpoch Epoch
	// SegmentCount counts the segments of the change feed.
	SegmentCount int
}

// GossipRequest lists the revision of each of the sender's descriptors. A peer with newer ones sends them.
type GossipRequest struct {
	Revisions      []uint64
	CatalogVersion Version
	// GroupTags holds the low byte of each group's ID, which reveals two groups of one epoch.
	GroupTags []byte
}

// DirectoryUpdate carries committed descriptors.
type DirectoryUpdate struct {
	Descriptors    []*Descriptor
	CatalogVersion Version
}

// CatalogRequest asks any node for its catalog records after AfterVersion. The reply is a View.
type CatalogRequest struct {
	AfterVersion Version
}
