package legacy

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// These are the stored types of format 6. An earlier format has a prefix of each type's fields, and the rest decode as zero.

//go:generate go tool msgp -file types.go -o encoding_gen.go -io=false -tests=false -unexported

//msgp:vartuple snapshotHeader logCommand writeCommand mergedWrite cancelCommand swapCommand floors
//msgp:vartuple importCommand importRunID importRun importParts importCounts importTable

type snapshotHeader struct {
	Shard     wire.ShardID
	Epoch     wire.Epoch
	Applied   wire.Position
	Floors    floors
	Watermark wire.Epoch
	// Pages, Recent and Results are empty from format 2 on, which stores them in pieces.
	Pages         []wire.Page
	Recent        []wire.Record
	Results       []wire.WriteRecord
	Successor     *wire.Descriptor
	CopySequences []uint64
	ResultCharges []wire.Charge
	RecentCharges []wire.Charge
	PieceCount    uint32
	Imports       *importTable
	Tombstones    []wire.Record
	Salvage       *wire.Salvage
	TermEnds      []wire.Position
}

// logCommand has at most one of its pointers, or else PageCopies.
type logCommand struct {
	Nonce         uint64
	Write         *writeCommand
	Cancel        *cancelCommand
	Swap          *swapCommand
	Floors        *floors
	Catalog       *wire.CatalogChange
	Seal          *wire.Descriptor
	PageCopies    []wire.PageCopies
	CopySequences []wire.CopySequence
	Token         wire.TokenTag
	Merged        []mergedWrite
	ValueOffload  *wire.ValueOffload
	Import        *importCommand
	ResultLimit   uint32
}

type writeCommand struct {
	ID             wire.WriteID
	Fingerprint    uint64
	Record         wire.Record
	Condition      wire.Condition
	PageSeed       wire.Seed
	PageVersion    wire.Version
	CatalogVersion wire.Version
	IsIDOld        bool
	// IDScope is zero before format 3.
	IDScope uint64
	// RenewsRecord is set from format 4 on, and RenewsTombstone from format 5 on.
	RenewsRecord    bool
	RenewsTombstone bool
	RetainedUntil   wire.Timestamp
	IDSalt          uint32
}

type mergedWrite struct {
	Write writeCommand
	Token wire.TokenTag
}

type cancelCommand struct {
	ID            wire.WriteID
	Key           string
	IDScope       uint64
	IsIDOld       bool
	RetainedUntil wire.Timestamp
}

type swapCommand struct {
	OldSeeds     []wire.Seed
	NewPages     []wire.Page
	Version      wire.Version
	ImportedKeys []wire.KeyHash
	ImportID     wire.WriteID
	// CatalogVersion is zero in a flush before format 3.
	CatalogVersion wire.Version
	OldRevisionSum uint32
	FreshVersions  []wire.Version
	// ImportRun is zero in a restore, and in an import of a format without runs.
	ImportRun    importRunID
	ImportCounts importCounts
	IsSalvage    bool
	LostRanges   []wire.KeyRange
	// Without ListsMergedValues, the swap replaces every record up to Version.
	ListsMergedValues  bool
	MergedSeedPrefixes []uint64
}

// floors is both the wire.ShardMetadata of a snapshot, and the command that raises any of its fields.
type floors struct {
	CatalogVersion        wire.Version
	Version               wire.Version
	WriteIDTime           wire.Timestamp
	RestoredGeneration    wire.Generation
	DivergedEpoch         wire.Epoch
	AcknowledgedEpoch     wire.Epoch
	RestoringGeneration   wire.Generation
	DerivedIDTime         wire.Timestamp
	RetainsDerivedResults bool
	StrictDerivedIDTime   wire.Timestamp
	OpeningVersion        wire.Version
	KeyMarkerTime         wire.Timestamp
	ReplacedWriteIDTime   wire.Timestamp
	CatchUpTime           wire.Timestamp
}

// importAction selects what an importCommand does.
type importAction uint8

// The actions. Each is idempotent.
const (
	// importOpen creates a run if its fence is zero, and renews or resumes an existing one.
	importOpen importAction = iota
	// importSuspend rejects the run's swaps until it is opened with a greater fence.
	importSuspend
	// importAbort and importComplete close the run permanently. importComplete also marks its part as complete.
	importAbort
	importComplete
	// importRetainTombstones names no run. It makes the version counter a valid MaxVersion for later runs.
	importRetainTombstones
	// importCancelAttempts cancels the attempts PreviousIDs, and passes their counts to the attempt Run.ID.
	importCancelAttempts
	// importRecordSkip records that the run skips a key whose last change has SkippedVersion.
	importRecordSkip
	// importCheckSkips, of format 4, changes nothing.
	importCheckSkips
	// importPrepare records that a part has processed all of its entries, unless it has an unconfirmed skip.
	importPrepare
	// importEndPrepared ends the divided import Parts if each of its parts is prepared, and ReimportID names it.
	importEndPrepared
	// importAbandon suspends a part that has not read its input, and that no process can resume.
	importAbandon
)

// earlierInput is a caller's statement on the input of the earlier parts that have not reported theirs.
type earlierInput uint8

// The statements. Zero is none.
const (
	// earlierInputSame confirms the start of those parts.
	earlierInputSame earlierInput = iota + 1
	// earlierInputOther ignores it.
	earlierInputOther
)

// importRunID names a run. Fence is a fencing token, which each resumption raises.
type importRunID struct {
	ID    wire.WriteID
	Fence uint32
}

// importParts identifies an import that Count runs share. It is zero for an undivided import.
type importParts struct {
	Count uint16
	// Scope is the hash of the token's prefix.
	Scope wire.KeyHash
	// InputDigest is zero until the input has been read.
	InputDigest uint64
}

// importCommand changes one run of a shard's importTable.
type importCommand struct {
	Action importAction
	Run    importRunID
	// MaxVersion, unless zero, is an upper bound on the start version of a new run.
	MaxVersion wire.Version
	// PreviousIDs lists the runs that a new run closes. It takes the least of their start versions.
	PreviousIDs []wire.WriteID
	Parts       importParts
	PartNumber  uint16
	// HeadDigest, unless zero, is the hash of the first bytes of a part's input.
	HeadDigest uint64
	// AttemptDigest, unless zero, is equal in all attempts of a request that is its own run.
	AttemptDigest uint64
	// PrecedesReset means that the run's divided import started before the last reset of this shard.
	PrecedesReset bool
	// ConfirmsStart gives a new run a ConfirmedVersion. It is false in a command of format 3.
	ConfirmsStart  bool
	SkippedVersion wire.Version
	// RecomputesStart drops the start of a part that has reported another input. It is false in a command of formats 3 and 4.
	RecomputesStart bool
	EarlierInput    earlierInput
	// ResendsEntries resets MinSkippedVersion if the command raises the run's fence.
	ResendsEntries bool
	// RefusesPrepared refuses a run that would join an import whose parts are all prepared.
	RefusesPrepared bool
	// ReimportID sets that field of a new run.
	ReimportID uint64
	// HasRejectedLines, with RefusesPrepared, makes importComplete add the part to RejectedParts instead of CompleteParts.
	HasRejectedLines bool
	// RefusesByConfirmedStart makes a refusal final only if the run's ConfirmedVersion is outdated, and protects
	// both that start and an assumed one from eviction, which then adds to EvictedParts. It is false before format 6.
	RefusesByConfirmedStart bool
	// RefusesLateRuns, with RefusesPrepared, makes the end of an import set EndedImportID, and then keep its record.
	// In every shard, that end leaves out the runs whose ReimportID names the import. It is false before format 6.
	RefusesLateRuns bool
}

// importCounts counts stored keys. CreatedCount of them were absent, and OverwrittenCount had another value.
type importCounts struct {
	StoredCount      int
	CreatedCount     int
	OverwrittenCount int
}

// importRun is a shard's record of an import, which skips every key that was written or deleted after StartVersion.
type importRun struct {
	// Run is zero in the record that keeps the StartVersion and the CompleteParts of a divided import between its runs.
	Run          importRunID
	IsSuspended  bool
	StartVersion wire.Version
	// RenewedAt is Floors.WriteIDTime at the run's last command.
	RenewedAt     wire.Timestamp
	Token         wire.TokenTag
	Counts        importCounts
	Parts         importParts
	CompleteParts []uint16
	// IsInputAssumed means that another part has set Parts.InputDigest, because this one is still reading, or was killed.
	IsInputAssumed bool
	HeadDigest     uint64
	// ConfirmedVersion, unless zero, is the least start version of the parts that are known to have this run's input.
	ConfirmedVersion wire.Version
	// MinSkippedVersion, unless zero, is the least version of a key that the run skipped before its start was confirmed.
	MinSkippedVersion wire.Version
	// IsComplete marks a complete part that has such a key.
	IsComplete bool
	// IsImportOver means, with IsInputAssumed, that the assumed import was completed without this run.
	IsImportOver bool
	// PreparedParts lists the parts that importPrepare has accepted. Another shard may count them as complete.
	PreparedParts []uint16
	// IsAbandoned is set by importAbandon. Such a run is closed when its assumed import is over.
	IsAbandoned bool
	// EndedInputDigest and EndedStartVersion, unless zero, describe an import that was completed while this run was reading.
	EndedInputDigest  uint64
	EndedStartVersion wire.Version
	// ReimportID, unless zero, names the prepared import that this run replaces. It may be a duplicate of any other.
	ReimportID uint64
	// ImportIDs has a hash of each prepared run's ID. The system shard prepares last, so every shard has its first one.
	ImportIDs []uint64
	// RejectedParts lists the parts that had rejected lines, and are complete in every data shard.
	RejectedParts []uint16
	// EndedImportID, unless zero, names the import of EndedInputDigest, whose parts were all prepared before this run started.
	EndedImportID uint64
	// HasRefusedRun means that the prepared import of this shared record has refused a run.
	HasRefusedRun bool
}

// importTable exists while a shard retains tombstones for imports.
type importTable struct {
	Runs []importRun
	// MinStartVersion is the version after which every deletion is in Imports.tombstones. Earlier runs have ended.
	MinStartVersion wire.Version
	// RestoredVersion is the greatest version that a restore has assigned.
	RestoredVersion wire.Version
	// RetainedUntil is the Floors.WriteIDTime after which a table without runs is deleted.
	RetainedUntil wire.Timestamp
	// UpdatedAt is the latest Floors.WriteIDTime that the table has seen.
	UpdatedAt wire.Timestamp
	// MaxStartVersion is at least the start version of every run, also of a closed one or of one that MaxVersion may open.
	MaxStartVersion wire.Version
	// EvictedParts lists the evicted runs that may still complete a part, in the order of their eviction.
	EvictedParts []importRun
}
