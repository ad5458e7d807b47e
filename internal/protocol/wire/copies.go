package wire

import "slices"

//msgp:vartuple CopySequence HolderState PageCopies PageRepair
//msgp:tuple PutReply AddCopyRequest InventoryRequest InventoryReply InspectPageRequest InspectPageReply
//msgp:tuple CopySequenceRequest CopySequenceReply CopySummary RepairRequest RepairReply

// CopySequence states that Node has synced its copy number Sequence of a shard. The shard commits it with the
// reference to that copy, so a disk with a lower sequence is an old image.
type CopySequence struct {
	Node     NodeID
	Sequence uint64
	// FirstSequence is the first that the process has issued since it last found its disk behind the shard. It is zero
	// before format version 3, whose sequences have no process tag.
	FirstSequence uint64
}

// CopySequenceStep separates two sequences of a process. A sequence modulo CopySequenceStep is the random tag of its process.
const CopySequenceStep = 1 << 20

// GetProcessTag returns the tag of the process that issued the copy sequence.
func (c CopySequence) GetProcessTag() uint64 { return c.Sequence % CopySequenceStep }

// HolderState is a node's disk record for the copies of one shard.
type HolderState struct {
	Shard ShardID
	// Sequence is that of the last copy sequence.
	Sequence uint64
	// NeedsRefill means that the disk may lack copies that references list.
	NeedsRefill bool
	// AddedEpoch is at least the epoch of each object in an AddCopyRequest.
	AddedEpoch Epoch
	// CoveredSequence, unless zero, is a committed sequence up to which the disk has every listed copy, or NeedsRefill.
	CoveredSequence uint64 `format:"8"`
}

// PageCopies updates the row of the page table that has Start, Seed and Revision. Page describes the counts.
type PageCopies struct {
	Start          string
	Seed           Seed
	Revision       uint32
	MinCopyCount   uint8
	CountedVersion Version
	Repair         *PageRepair
	HasFewHolders  bool `format:"8"`
	IsDrained      bool `format:"8"`
}

// PageRepair lists new copies of the objects of a page's key range, without a rewrite of the page.
type PageRepair struct {
	// Holders are those of the page itself.
	Holders     Holders
	Substitutes Substitutes
	// Recent replaces the records in recent that have the same key and version.
	Recent []Record
}

// Substitutes changes the holders of the values that an immutable page refers to. It packs pairs of an old and a
// new node like Holders. In a list without the new node, a pair replaces the old one, or adds it if they are equal.
type Substitutes string

// Apply returns holders after every pair, in order.
func (s Substitutes) Apply(holders Holders) Holders {
	if s == "" {
		return holders
	}
	nodes := holders.GetNodes()
	for pairs := Holders(s).GetNodes(); len(pairs) >= 2; pairs = pairs[2:] {
		switch index := slices.Index(nodes, pairs[0]); {
		case slices.Contains(nodes, pairs[1]):
		case index >= 0:
			nodes[index] = pairs[1]
		case pairs[0] == pairs[1]:
			nodes = append(nodes, pairs[1])
		}
	}
	return NewHolders(nodes)
}

// PutReply reports a synced copy, with the sequences of its CopySequence.
type PutReply struct {
	Sequence      uint64
	FirstSequence uint64
}

// AddCopyRequest asks a node to fetch an existing object and sync a copy. The reply is a PutReply.
type AddCopyRequest struct {
	Shard  ShardID
	Object Reference
}

// CopySequenceRequest asks a member, behind a barrier, for the sender's newest committed copy sequence.
type CopySequenceRequest struct {
	Group GroupAddress
}

// CopySequenceReply has the sequence of that copy sequence, or zero.
type CopySequenceReply struct {
	Sequence uint64
}

// InventoryRequest asks a member, behind a barrier, for the sender's copies in a run of pages that overlaps Ranges.
type InventoryRequest struct {
	Group GroupAddress
	// Nonce is the same in each repeat of a request.
	Nonce uint64
	// Ranges are sorted and disjoint.
	Ranges []KeyRange
	// WaitMillis is how long the member may wait for other nodes that need the same pages.
	WaitMillis uint32
	// NeedsDatagrams asks for one page, whose reply needs no stream.
	NeedsDatagrams bool `format:"8"`
}

// InventoryReply has the references to the pages and values of Keys that list the asker.
type InventoryReply struct {
	// Sequence is that of the asker's newest committed copy sequence.
	Sequence uint64
	Keys     KeyRange
	Held     []Reference
	// IsComplete is false if Held lacks the values of an unreachable page.
	IsComplete bool
}

// InspectPageRequest asks the holder of a page about the values that the page refers to.
type InspectPageRequest struct {
	Page        GetRequest
	Substitutes Substitutes
	// Holders is sorted.
	Holders Holders
}

// InspectPageReply has the counts that Page describes, over the values only, and the records whose value lists one of
// InspectPageRequest.Holders.
type InspectPageReply struct {
	MinCopyCount   uint8
	CountedVersion Version
	Held           []Record
	HasFewHolders  bool `format:"8"`
	IsDrained      bool `format:"8"`
}

// CopySummary describes the copies of a shard's objects, without those on absent, draining and removed nodes.
type CopySummary struct {
	// HolderVersion is the version of the holder set in which the member has counted.
	HolderVersion Version
	// MinCopyCount is the least copy count of an object outside the uncounted pages.
	MinCopyCount int
	// UnderReplicatedPageCount counts the pages whose key range has an object with too few copies.
	UnderReplicatedPageCount int
	// UncountedPageCount counts the pages that were not counted since a node last left or returned. During a removal, it
	// also counts such segments of the change feed.
	UncountedPageCount int
	// HasFewHolders reports an object with at most half of its copies, even if those on absent nodes count.
	HasFewHolders bool `format:"8"`
	// IsDrained is placement.HolderSet.IsDrained of every object outside the uncounted pages.
	IsDrained bool `format:"8"`
}

// RepairRequest asks a node to add the copies that the objects of View lack, and to commit their references.
type RepairRequest struct {
	View View
}

// RepairReply has the bytes that a repair wrote, and those that a relocation of its key range would write.
type RepairReply struct {
	WrittenBytes uint64
	RangeBytes   uint64
}
