package wire

//msgp:vartuple KeyRange Salvage ResetSource
//msgp:tuple SurvivorRequest SurvivorReply UndecidedChange

// KeyRange has the keys from Start up to End. An empty End means no upper bound.
type KeyRange struct {
	Start string
	End   string
}

// NewSingleKeyRange returns the range that has only key.
func NewSingleKeyRange(key string) KeyRange { return KeyRange{Start: key, End: key + "\x00"} }

// ContainsKey reports whether key is in the range.
func (r KeyRange) ContainsKey(key string) bool { return key >= r.Start && (r.End == "" || key < r.End) }

// Salvage records what a restoring shard has kept and lost. It is immutable, and is deleted when the shard opens.
type Salvage struct {
	// HasResetSource means that the state descends from a ResetSource.
	HasResetSource bool
	// KeepsRecords means that the state is newer than the backup, which may therefore fill only LostRanges.
	KeepsRecords bool
	// UndecidedCount is that of the ResetSource.
	UndecidedCount uint64
	// LostRanges covers the pages and values that were dropped, because no holder had a copy.
	LostRanges []KeyRange
	// KeepsDerivedResults means that the state has the result of every recent request without an ID that precedes one of its records.
	KeepsDerivedResults bool
}

// ResetSource names the committed state of a lost group from which a reset group starts.
type ResetSource struct {
	Group      GroupAddress
	Checkpoint Checkpoint
	Nodes      []NodeID
	Version    Version
	Watermark  Epoch
	// UndecidedCount counts the later log entries, which no surviving member knows to be committed.
	UndecidedCount uint64
	// SurvivorNodes is set only in a stored descriptor of format 6 or earlier, and is not read.
	SurvivorNodes []NodeID
	// DrawnAt is that of Group, so the state has every earlier commit.
	DrawnAt     Timestamp
	IsRestoring bool
	// IsOutdated means that the state lacks imports of a completed restore, so the backup overwrites its keys.
	IsOutdated bool
	// UndecidedRanges covers the keys that the entries of UndecidedCount would change.
	UndecidedRanges []KeyRange
	// RetainsDerivedResults is false only in a stored descriptor of format 3. Only package legacy reads it.
	RetainsDerivedResults bool
}

// PrecedesRestore reports whether the state is from before the end of the restore in generation.
func (source *ResetSource) PrecedesRestore(generation Generation) bool {
	current := source.Version.GetGeneration()
	return current < generation || current == generation && source.IsRestoring
}

// HasCheckpoint compares the digests only if they are of one format version, because an upgrade may interrupt a reset.
func (source *ResetSource) HasCheckpoint(checkpoint Checkpoint) bool {
	return source.Checkpoint.Position == checkpoint.Position && !source.Checkpoint.Digest.Contradicts(checkpoint.Digest)
}

// SurvivorRequest asks a node for its newest committed state of Group.Shard.
type SurvivorRequest struct {
	Group GroupAddress
	// Committed, unless zero, is a position that another member of Group has applied.
	Committed Position
}

// SurvivorReply answers a SurvivorRequest.
type SurvivorReply struct {
	// Descriptor is the newest that the responder knows.
	Descriptor *Descriptor
	// Source has no Nodes if the responder has no state.
	Source ResetSource
	// Committed is the newest position that the responder has ever applied, and Last the end of its log.
	Committed, Last  Position
	UndecidedChanges []UndecidedChange
}

// UndecidedChange has the keys that an unapplied log entry would change.
type UndecidedChange struct {
	Position Position
	Keys     KeyRange
	// Record, unless nil, is what a write would store.
	Record *Record `format:"8"`
}
