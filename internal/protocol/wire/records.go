package wire

import "encoding/binary"

//msgp:vartuple Reference Record Page WriteRecord Position Entry State HardState TimeRange CancelledPrefix

// Holders lists the nodes that synced a copy, nearest region first, as big-endian 16-bit IDs.
type Holders string

// NewHolders packs ids.
func NewHolders(ids []NodeID) Holders {
	packed := make([]byte, 0, 2*len(ids))
	for _, id := range ids {
		packed = binary.BigEndian.AppendUint16(packed, uint16(id))
	}
	return Holders(packed)
}

// GetNodes unpacks the list.
func (h Holders) GetNodes() []NodeID {
	ids := make([]NodeID, len(h)/2)
	for index := range ids {
		ids[index] = NodeID(h[2*index])<<8 | NodeID(h[2*index+1])
	}
	return ids
}

// Reference locates and verifies an immutable object of the p-store.
type Reference struct {
	Digest  Digest
	Size    uint32
	Seed    Seed
	Holders Holders
	// Epoch is the shard's epoch when the object was created, or an earlier one.
	Epoch    Epoch
	PlacedAt Timestamp
}

// Record is the state of one key. Its value is Value if that is not nil, and otherwise Inline.
type Record struct {
	Key         string
	Version     Version
	IsTombstone bool
	Inline      []byte
	Value       *Reference
}

// GetLiveVersion returns the record's version, or zero for a tombstone.
func (r *Record) GetLiveVersion() Version {
	if r.IsTombstone {
		return 0
	}
	return r.Version
}

// GetValueSize returns the size of the value in bytes.
func (r *Record) GetValueSize() int {
	if r.Value != nil {
		return int(r.Value.Size)
	}
	return len(r.Inline)
}

// Page is one row of a shard's page table. It covers the keys from Start up to the next row's Start.
type Page struct {
	Start string
	// Object holds the sorted records. If RecordCount is zero there is no object, and only the seed is set.
	Object      Reference
	RecordCount int
	// OldestEpoch and OldestPlacedAt are the minimums over the object and the values that it refers to.
	OldestEpoch    Epoch
	OldestPlacedAt Timestamp
	// MinCopyCount is the least copy count of the same objects, in the holder set of version CountedVersion.
	MinCopyCount   uint8
	CountedVersion Version
	Substitutes    Substitutes
	// Revision counts the PageRepairs of this row, and the values in its range that got new copies at the same version.
	Revision uint32
	// HasFewHolders is placement.HolderSet.HasFewHolders of any of those objects, at the last count. No absence outdates it.
	HasFewHolders bool `format:"8"`
	// IsDrained is placement.HolderSet.IsDrained of all of those objects, in the same holder set as MinCopyCount.
	IsDrained bool `format:"8"`
}

// WriteRecord is the recorded result of a write ID.
type WriteRecord struct {
	// ID is the write ID with the key's hash mixed into its last 8 bytes, which scopes it to that key.
	ID          WriteID
	Fingerprint uint64
	Status      Status
	Version     Version
	// IDSalt is zero, except in a result of formats 5 and 6, whose replay compares it.
	IDSalt uint32
	// IsLate marks the result of a Write or a Cancel with IsIDOld, from format 7 on.
	IsLate bool
}

// Position identifies an entry of one group's log. An empty log ends at the zero value.
type Position struct {
	Term  uint64
	Index uint64
}

// InitialPosition is the position of the state from which a group starts.
var InitialPosition = Position{Term: 1, Index: 1}

// IsBefore compares by term first.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// GetNewer returns the newer of p and other.
func (p Position) GetNewer(other Position) Position {
	if p.IsBefore(other) {
		return other
	}
	return p
}

// Entry is an entry of a Raft log. Command is empty, or the result of EncodeCommand.
type Entry struct {
	Position Position
	Command  []byte
}

// HardState is the part of a member's Raft state that must be synced, apart from the log.
type HardState struct {
	Term uint64
	Vote uint64
	// Applied is the member's checkpoint when it last wrote its log. It serves only to detect a divergence.
	Applied Checkpoint
	// UnverifiedTerm, unless zero, is the first term after this member recovered from disks alone.
	UnverifiedTerm uint64
}

// State is a snapshot of a shard's state machine.
type State struct {
	Shard     ShardID
	Epoch     Epoch
	Applied   Position
	Metadata  ShardMetadata
	Watermark Epoch
	Pages     []Page
	Recent    []Record
	Results   []WriteRecord
	// Successor is not nil once the group is sealed.
	Successor *Descriptor
	// CopySequences has the sequence of the newest committed copy sequence of each node, indexed by its ID.
	CopySequences []uint64
	// ResultCharges and RecentCharges are empty while Results and Recent are below half of their limits.
	ResultCharges []Charge
	RecentCharges []Charge
	// PieceCount is the number of StatePiece records that hold further items. It is set only on a disk.
	PieceCount uint32
	// Imports is nil for an empty table. Tombstones are those that it retains.
	Imports    *ImportTable
	Tombstones []Record
	// Salvage is nil unless a restore has kept or dropped a part of the state.
	Salvage *Salvage
	// TermEnds has the last entry of the last terms before that of Applied. It is not part of the digest.
	TermEnds []Position
	// LegacyImports and LegacyTombstones hold a legacy.Imports. They are empty after the first entry of format 7.
	LegacyImports    []byte
	LegacyTombstones []Record
	// ChangeSequence is ChangePosition.Sequence. Segments and then Changes have the retained changes, up to it.
	ChangeSequence uint64
	Segments       []Segment
	Changes        []Change
	ChangedKeys    []ChangedKey
	// LateResultCharges is ResultCharges for the late results and their own limit.
	LateResultCharges []Charge `format:"8"`
	// UsedIDTimes covers each client's write ID that a command has named. ExpiredIDTimes is its value at the last
	// correction of the write ID floor. Those IDs stay expired.
	UsedIDTimes    []TimeRange `format:"8"`
	ExpiredIDTimes []TimeRange `format:"8"`
	// CancelledPrefixes replace the raising of ShardMetadata.CancelledIDTime.
	CancelledPrefixes []CancelledPrefix `format:"8"`
}

// CancelledPrefix fails each client's write ID before IDTime that has no result, for the keys that start with Prefix.
type CancelledPrefix struct {
	Prefix string
	IDTime Timestamp
}

// TimeRange includes Start, and excludes End.
type TimeRange struct {
	Start Timestamp
	End   Timestamp
}
