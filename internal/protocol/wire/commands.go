package wire

//msgp:vartuple Write Cancel Swap CatalogChange Result NoOp Seal CopyUpdate

// NoOp changes nothing. Its result proves that every earlier entry is committed, and confirmed outside each critical zone.
type NoOp struct{}

// Seal ends a group. It is the last entry that takes effect.
type Seal struct {
	Successor Descriptor
}

// CopyUpdate records the copy counts and the repairs of pages.
type CopyUpdate struct {
	Pages []PageCopies
}

// Write stores Record, under a version that the state machine assigns.
type Write struct {
	NextFormatWrite `msg:",flatten"`

	ID WriteID
	// Fingerprint detects a reused ID. It is a hash of the request, or from DeriveFingerprint with a derived ID, which has such a hash.
	Fingerprint uint64
	Record      Record
	Condition   Condition
	// PageSeed and PageVersion are the lookup of a conditional write: the key's version in that page.
	PageSeed    Seed
	PageVersion Version
	// CatalogVersion is the version of the catalog that authorized the write.
	CatalogVersion Version
	// IsIDOld keeps the result for a second retention period, because ID has little of the first one left.
	IsIDOld bool
	// IDScope is ComputeIDScope of the key. Zero scopes ID by HashKey.
	IDScope uint64
	// RetainedUntil, unless zero, sets ShardMetadata.CatchUpTime, because ID is too old for IsIDOld alone to retain its result.
	RetainedUntil Timestamp
	// RecentLimit replaces ShardMetadata.RecentLimit. The leader sets it, from its free memory.
	RecentLimit uint32 `format:"8"`
}

// Cancel records that the write of Key with the given ID failed, unless it has a result already.
type Cancel struct {
	ID  WriteID
	Key string
	// IDScope, IsIDOld and RetainedUntil are those of Write.
	IDScope       uint64
	IsIDOld       bool
	RetainedUntil Timestamp
}

// Swap replaces consecutive pages, and drops the records of their key range from recent up to Version.
type Swap struct {
	// OldSeeds identifies the pages to replace. The first one starts at NewPages[0].Start.
	OldSeeds []Seed
	NewPages []Page
	// Version is the version counter that the merge saw.
	Version Version
	// ImportedKeys lists the keys that NewPages add at Version + 1. If any was written after Version, the
	// swap is rejected. CatalogVersion authorizes them, and a Cancel of ImportID with an empty key stops them.
	ImportedKeys []KeyHash
	ImportID     WriteID
	// CatalogVersion is also at most that of the roster that placed the new objects.
	CatalogVersion Version
	// OldRevisionSum is the sum of the revisions of the old pages. A swap from before a repair would undo it.
	OldRevisionSum uint32
	// FreshVersions lists the records that the merge saw with a fresh value. NewPages lack their later references.
	FreshVersions []Version
	// ImportRun, unless zero, must be open and accept ImportFence. It is zero in a restore. ImportCounts describes ImportedKeys.
	ImportRun    WriteID
	ImportFence  ImportFence
	ImportCounts ImportCounts
	// IsSalvage restricts the swap to the restore in the generation of Version. NewPages lack the unreadable keys of LostRanges.
	IsSalvage  bool
	LostRanges []KeyRange
	// MergedSeedPrefixes has the sorted GetSeedPrefix of each reference that the merge saw in recent. Recent keeps the
	// values that are in neither this list nor FreshVersions.
	MergedSeedPrefixes []uint64
	// ImportedRecords has the record or the tombstone of each of ImportedKeys, for the change feed.
	ImportedRecords []Record
	// ImportedSegment, unless nil, has them instead. The state machine sets its sequences and its time.
	ImportedSegment *Segment
	// InlineVersions has the sorted versions of the other values that the merge saw in recent. From SafetyFormat on, recent
	// keeps those that it lacks, because a repeated write stores its record at an earlier version.
	InlineVersions []Version `format:"8"`
}

// CatalogChange stores Records in the system shard, under one new version.
type CatalogChange struct {
	ID WriteID
	// ExpectedVersion, unless zero, must equal the catalog's version.
	ExpectedVersion Version
	Records         []Record
	// AuditEntry, unless empty, is appended to the audit log.
	AuditEntry []byte
	// RequiredTokens fails the change like ExpectedVersion, unless each of these tokens exists.
	RequiredTokens []Digest
	// RevokedLineages also deletes each token that was stored after PlannedVersion, and that has one of these lineage
	// IDs or descends from one. A revocation thus needs no ExpectedVersion, which a token's own requests could outdate.
	RevokedLineages TokenIDList
	PlannedVersion  Version
	// SparedLineages exempts these descendants, and theirs.
	SparedLineages TokenIDList
	// IsAuditEntryRestricted selects the audit log of the tokens with a prefix.
	IsAuditEntryRestricted bool
	// ChecksConflicts fails the change if a record is newer than PlannedVersion. Audit entries do not count, and neither do
	// tokens and holders outside Records and DependencyKeys, because any administrator can change those continually.
	ChecksConflicts bool
	DependencyKeys  []string
	// SizeLimit, unless zero, replaces the limit on the whole catalog. It fails the change like ExpectedVersion, if
	// Records would grow the catalog without its audit log beyond this size.
	SizeLimit int
}

// Status is the result of a command.
type Status uint8

// The statuses. The first three are recorded under a write ID; the others change nothing.
const (
	StatusApplied Status = iota
	StatusPreconditionFailed
	StatusCancelled
	StatusIDReused
	StatusIDExpired
	// StatusOutdated rejects a lookup or a swap whose page or keys have changed.
	StatusOutdated
	StatusBelowWatermark
	StatusCatalogOutdated
	StatusFull
	// StatusSealed is the result of every entry after a seal.
	StatusSealed
	StatusMalformed
	// StatusRestoring rejects a write to a shard whose restore is not complete.
	StatusRestoring
	// StatusImportEnded refuses an import run that was finished, or a start of one that has ended in any way.
	StatusImportEnded
	// StatusImportOutdated refuses an import run that started before ImportTable.MinStartVersion.
	StatusImportOutdated
	// StatusLookupRequired rejects an unconditional write with a derived ID that needs PageSeed and PageVersion.
	StatusLookupRequired
	// StatusIDRequired rejects a write with a derived ID that would take effect although an identical one has a result.
	StatusIDRequired
	// StatusConflictOrCopy rejects a write with a derived ID whose condition is false, if an identical one may be saved.
	StatusConflictOrCopy
	// StatusDiskFull is a leader's answer to a write with an inline value, which it has not appended.
	StatusDiskFull
	// StatusImportUnknown refuses an import run of which the shard has no record.
	StatusImportUnknown
	// StatusImportSuspended refuses an import run until its ImportResume.
	StatusImportSuspended
	// StatusImportReverted refuses an import run that started before ImportTable.RevertedVersion.
	StatusImportReverted
	// StatusImportLimit refuses the start of an import run of a token that has too many open ones.
	StatusImportLimit
)

// Result is the result of a command. Version is set for an applied write or catalog change. With StatusIDExpired,
// it is zero or the Timestamp from which the shard accepts IDs after a generation switch. With StatusCancelled,
// it is the shard's catalog floor at that entry, or zero from a member of an earlier release.
type Result struct {
	Status  Status
	Version Version
	// Merged has the results of Command.Merged, in order.
	Merged []MergedResult
	// ImportCounts is set for an ImportCommand whose run exists. Version is then the run's start version.
	ImportCounts *ImportCounts
}
