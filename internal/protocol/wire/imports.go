package wire

//msgp:vartuple ImportCommand ImportRunID ImportRun ImportParts ImportCounts ImportTable

// ImportAction selects what an ImportCommand does.
type ImportAction uint8

// The actions. Each is idempotent.
const (
	// ImportOpen creates a run if its fence is zero, and renews or resumes an existing one.
	ImportOpen ImportAction = iota
	// ImportSuspend rejects the run's swaps until it is opened with a greater fence.
	ImportSuspend
	// ImportAbort and ImportComplete close the run permanently. ImportComplete also marks its part as complete.
	ImportAbort
	ImportComplete
	// ImportRetainTombstones names no run. It makes the version counter a valid MaxVersion for later runs.
	ImportRetainTombstones
	// ImportCancelAttempts cancels the attempts PreviousIDs, and passes their counts to the attempt Run.ID.
	ImportCancelAttempts
	// ImportRecordSkip records that the run skips a key whose last change has SkippedVersion.
	ImportRecordSkip
	// ImportCheckSkips, of format 4, changes nothing. It gets StatusOutdated if ImportComplete would have to wait for another part.
	ImportCheckSkips
	// ImportPrepare records that a part has processed all of its entries, unless it has an unconfirmed skip.
	ImportPrepare
	// ImportEndPrepared ends the divided import Parts if each of its parts is prepared, and ReimportID names it.
	ImportEndPrepared
	// ImportAbandon suspends a part that has not read its input, and that no process can resume.
	ImportAbandon
)

// EarlierInput is a caller's statement on the input of the earlier parts that have not reported theirs.
type EarlierInput uint8

// The statements.
const (
	EarlierInputUnknown EarlierInput = iota
	// EarlierInputSame confirms the start of those parts.
	EarlierInputSame
	// EarlierInputOther ignores it.
	EarlierInputOther
)

// ImportRunID names a run. Fence is a fencing token, which each resumption raises.
type ImportRunID struct {
	ID    WriteID
	Fence uint32
}

// ImportParts identifies an import that Count runs share. It is zero for an undivided import.
type ImportParts struct {
	Count uint16
	// Scope is the hash of the token's prefix.
	Scope KeyHash
	// InputDigest is zero until the input has been read.
	InputDigest uint64
}

// ImportCommand changes one run of a shard's ImportTable.
type ImportCommand struct {
	Action ImportAction
	Run    ImportRunID
	// MaxVersion, unless zero, is an upper bound on the start version of a new run.
	MaxVersion Version
	// PreviousIDs lists the runs that a new run closes. It takes the least of their start versions.
	PreviousIDs []WriteID
	Parts       ImportParts
	PartNumber  uint16
	// HeadDigest, unless zero, is the hash of the first bytes of a part's input.
	HeadDigest uint64
	// AttemptDigest, unless zero, is equal in all attempts of a request that is its own run.
	AttemptDigest uint64
	// PrecedesReset means that the run's divided import started before the last reset of this shard.
	PrecedesReset bool
	// ConfirmsStart gives a new run a ConfirmedVersion. It is false in a command of format 3.
	ConfirmsStart  bool
	SkippedVersion Version
	// RecomputesStart drops the start of a part that has reported another input. It is false in a command of formats 3 and 4.
	RecomputesStart bool
	EarlierInput    EarlierInput
	// ResendsEntries resets MinSkippedVersion if the command raises the run's fence.
	ResendsEntries bool
	// RefusesPrepared gives StatusImportUnconfirmed to a run that would join an import whose parts are all prepared.
	// Result.Version is then the ID of that import.
	RefusesPrepared bool
	// ReimportID sets that field of a new run.
	ReimportID uint64
	// HasRejectedLines, with RefusesPrepared, makes ImportComplete add the part to RejectedParts instead of CompleteParts.
	HasRejectedLines bool
	// RefusesByConfirmedStart makes a refusal final only if the run's ConfirmedVersion is outdated, and protects
	// both that start and an assumed one from eviction, which then adds to EvictedParts. It is false before format 6.
	RefusesByConfirmedStart bool
	// RefusesLateRuns, with RefusesPrepared, makes the end of an import set EndedImportID, and then keep its record.
	// In every shard, that end leaves out the runs whose ReimportID names the import. It is false before format 6.
	RefusesLateRuns bool
}

// ImportCounts counts stored keys. CreatedCount of them were absent, and OverwrittenCount had another value.
type ImportCounts struct {
	StoredCount      int
	CreatedCount     int
	OverwrittenCount int
}

// Add returns the sum of c and other.
func (c ImportCounts) Add(other ImportCounts) ImportCounts {
	return ImportCounts{c.StoredCount + other.StoredCount, c.CreatedCount + other.CreatedCount, c.OverwrittenCount + other.OverwrittenCount}
}

// ImportRun is a shard's record of an import, which skips every key that was written or deleted after StartVersion.
type ImportRun struct {
	// Run is zero in the record that keeps the StartVersion and the CompleteParts of a divided import between its runs.
	Run          ImportRunID
	IsSuspended  bool
	StartVersion Version
	// RenewedAt is ShardMetadata.WriteIDTime at the run's last command.
	RenewedAt     Timestamp
	Token         TokenTag
	Counts        ImportCounts
	Parts         ImportParts
	CompleteParts []uint16
	// IsInputAssumed means that another part has set Parts.InputDigest, because this one is still reading, or was killed.
	IsInputAssumed bool
	HeadDigest     uint64
	// ConfirmedVersion, unless zero, is the least start version of the parts that are known to have this run's input.
	ConfirmedVersion Version
	// MinSkippedVersion, unless zero, is the least version of a key that the run skipped before its start was confirmed.
	MinSkippedVersion Version
	// IsComplete marks a complete part that has such a key.
	IsComplete bool
	// IsImportOver means, with IsInputAssumed, that the assumed import was completed without this run.
	IsImportOver bool
	// PreparedParts lists the parts that ImportPrepare has accepted. Another shard may count them as complete.
	PreparedParts []uint16
	// IsAbandoned is set by ImportAbandon. Such a run is closed when its assumed import is over.
	IsAbandoned bool
	// EndedInputDigest and EndedStartVersion, unless zero, describe an import that was completed while this run was reading.
	EndedInputDigest  uint64
	EndedStartVersion Version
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

// ImportTable exists while a shard retains tombstones for imports.
type ImportTable struct {
	Runs []ImportRun
	// MinStartVersion is the version after which every deletion is in State.Tombstones. Earlier runs have ended.
	MinStartVersion Version
	// RestoredVersion is the greatest version that a restore has assigned.
	RestoredVersion Version
	// RetainedUntil is the ShardMetadata.WriteIDTime after which a table without runs is deleted.
	RetainedUntil Timestamp
	// UpdatedAt is the latest ShardMetadata.WriteIDTime that the table has seen.
	UpdatedAt Timestamp
	// MaxStartVersion is at least the start version of every run, also of a closed one or of one that MaxVersion may open.
	MaxStartVersion Version
	// EvictedParts lists the evicted runs that may still complete a part, in the order of their eviction.
	EvictedParts []ImportRun
}
