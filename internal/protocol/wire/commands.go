package wire

import (
	"encoding/binary"
	"errors"
)

//msgp:vartuple Command Write Cancel Swap Floors CatalogChange Result

// Command is one input of a shard's state machine. At most one of its pointers is set. Applying a command
// twice is harmless, because proposals are retried.
type Command struct {
	// Nonce lets the leader match the applied entry with its proposer.
	Nonce   uint64
	Write   *Write
	Cancel  *Cancel
	Swap    *Swap
	Floors  *Floors
	Catalog *CatalogChange
	Seal    *Descriptor
	// PageCopies is set in place of a pointer. CopySequences may accompany any command.
	PageCopies    []PageCopies
	CopySequences []CopySequence
	// Token, unless zero, is charged with the results and the records that the command adds.
	Token TokenTag
	// Merged may accompany Write.
	Merged       []MergedWrite
	ValueOffload *ValueOffload
	Import       *ImportCommand
	// ResultLimit, unless zero, lowers the limit on the shard's results for this command. The leader sets it.
	ResultLimit uint32
}

// Write stores Record, under a version that the state machine assigns.
type Write struct {
	ID WriteID
	// Fingerprint is a hash of the request, which detects a reused ID.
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
	// RenewsRecord is false in a command of format 3. With it, an identical request replaces its key's copies without
	// rejecting a swap, and an identical delete whose tombstone was flushed gets a new version.
	RenewsRecord bool
	// RenewsTombstone is false before format 5. With it, an identical delete also gets a new version over a later tombstone,
	// and the result of an identical request after a restore does not expire with the version that it repeats.
	RenewsTombstone bool
	// RetainedUntil, unless zero, sets Floors.CatchUpTime, because ID is too old for IsIDOld alone to retain its result.
	RetainedUntil Timestamp
	// IDSalt, unless zero, distinguishes identical requests that have drawn the same derived ID.
	IDSalt uint32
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
	// CatalogVersion is also at most that of the roster that placed the new objects. Before format version 3, only imports have one.
	CatalogVersion Version
	// OldRevisionSum is the sum of the revisions of the old pages. A swap from before a repair would undo it.
	OldRevisionSum uint32
	// FreshVersions lists the records that the merge saw with a fresh value. NewPages lack their later references.
	FreshVersions []Version
	// ImportRun, unless zero, must be open. It is zero in a restore. ImportCounts describes ImportedKeys.
	ImportRun    ImportRunID
	ImportCounts ImportCounts
	// IsSalvage restricts the swap to the restore in the generation of Version. NewPages lack the unreadable keys of LostRanges.
	IsSalvage  bool
	LostRanges []KeyRange
	// With ListsMergedValues, recent keeps the values that are in neither FreshVersions nor MergedSeedPrefixes. The latter
	// has the sorted GetSeedPrefix of each reference that the merge saw in recent.
	ListsMergedValues  bool
	MergedSeedPrefixes []uint64
}

// Floors are lower bounds in a shard's state. They never decrease.
type Floors struct {
	// CatalogVersion refuses writes that were authorized by an older catalog. A revocation is complete
	// once every data shard has committed its version.
	CatalogVersion Version
	// Version is less than the version of every later write.
	Version Version
	// WriteIDTime expires the write IDs that are older.
	WriteIDTime Timestamp
	// RestoredGeneration ends a restore that started in this generation or an earlier one.
	RestoredGeneration Generation
	// DivergedEpoch is the newest epoch in which a node found that replicas of the shard differ. The shard
	// reports that until an administrator raises AcknowledgedEpoch to it.
	DivergedEpoch     Epoch
	AcknowledgedEpoch Epoch
	// RestoringGeneration closes the shard to clients until RestoredGeneration reaches it.
	RestoringGeneration Generation
	// A derived ID before DerivedIDTime may belong to a copy of a request whose result a reset has lost.
	DerivedIDTime Timestamp
	// RetainsDerivedResults is set only in a command. It renews the results of the derived IDs that WriteIDTime expires.
	RetainsDerivedResults bool
	// StrictDerivedIDTime refuses the older ones of those IDs even for a key that is unchanged since the reset.
	StrictDerivedIDTime Timestamp
	// OpeningVersion is set only in a state. It is the version counter at the end of the last reset's restore.
	OpeningVersion Version
	// KeyMarkerTime is set only in a state. It is the time in the ID of the newest key marker.
	KeyMarkerTime Timestamp
	// ReplacedWriteIDTime in a command lowers a floor of exactly this time to WriteIDTime. A state records it, and accepts no second one.
	ReplacedWriteIDTime Timestamp
	// CatchUpTime is set only in a state. Until that cluster time, a lagging WriteIDTime advances only gradually.
	CatchUpTime Timestamp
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
	// StatusImportEnded rejects a command of an import run that is unknown, closed, suspended or has a greater fence.
	StatusImportEnded
	// StatusImportOutdated rejects an import run that started before ImportTable.MinStartVersion.
	StatusImportOutdated
	// StatusLookupRequired rejects an unconditional write with a derived ID that needs PageSeed and PageVersion.
	StatusLookupRequired
	// StatusIDRequired rejects a write with a derived ID that would take effect although an identical one has a result.
	StatusIDRequired
	// StatusConflictOrCopy rejects a write with a derived ID whose condition is false, if an identical one may be saved.
	StatusConflictOrCopy
	// StatusDiskFull is a leader's answer to a write with an inline value, which it has not appended.
	StatusDiskFull
	// StatusImportUnconfirmed answers the completion of a run that has skipped a key only because of an assumed start.
	StatusImportUnconfirmed
	// StatusAssumedStartOutdated answers the opening of a part whose assumed start precedes ImportTable.MinStartVersion,
	// and whose confirmed start does not. The run is open, but accepts no swap.
	StatusAssumedStartOutdated
)

// ImpliesCommit reports that a proposal with this status has committed its copy sequences. A member can send the other
// statuses without appending the command.
func (s Status) ImpliesCommit() bool {
	return s != StatusDiskFull && s != StatusRestoring && s != StatusMalformed
}

// Result is the result of a command. Version is set for an applied write or catalog change.
type Result struct {
	Status  Status
	Version Version
	// Merged has the results of Command.Merged, in order.
	Merged []MergedResult
	// ImportCounts is set for an ImportCommand whose run exists. Version is then the run's start version.
	ImportCounts *ImportCounts
	// ConfirmedVersion is then that field of the run.
	ConfirmedVersion Version
}

// Scope says which reads must wait for an undecided entry.
type Scope uint8

// The scopes.
const (
	ScopeNoKey Scope = iota
	ScopeOneKey
	ScopeAllKeys
)

// commandHeaderSize covers the scope and the key hash, which a barrier reads without decoding the rest.
const commandHeaderSize = 9

// EncodeCommand returns the form of command in a log entry.
func EncodeCommand(command *Command) []byte {
	header := make([]byte, commandHeaderSize, commandHeaderSize+command.Msgsize())
	switch {
	case command.Write != nil:
		header[0] = byte(ScopeOneKey)
		binary.BigEndian.PutUint64(header[1:], uint64(HashKey(command.Write.Record.Key)))
	case command.Seal != nil, command.Catalog != nil, command.Swap != nil && len(command.Swap.ImportedKeys) > 0,
		command.Floors != nil && max(command.Floors.RestoringGeneration, command.Floors.RestoredGeneration) > 0:
		header[0] = byte(ScopeAllKeys)
	}
	return AppendValue(header, command)
}

// DecodeCommand reverses EncodeCommand.
func DecodeCommand(data []byte) (*Command, error) {
	if len(data) < commandHeaderSize {
		return nil, errors.New("command is shorter than its header")
	}
	command := new(Command)
	return command, DecodeValue(data[commandHeaderSize:], command)
}

// GetCommandScope returns the scope of an encoded command, and for ScopeOneKey the hash of the key.
func GetCommandScope(data []byte) (Scope, KeyHash) {
	if len(data) < commandHeaderSize {
		return ScopeNoKey, 0
	}
	return Scope(data[0]), KeyHash(binary.BigEndian.Uint64(data[1:]))
}
