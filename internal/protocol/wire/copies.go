package wire

//msgp:vartuple Receipt HolderState PageCopies
//msgp:tuple PutReply AddCopyRequest InventoryRequest InventoryReply InspectPageRequest InspectPageReply
//msgp:tuple CopySummary RepairRequest RepairReply

// Receipt states that Node has synced its copy number Sequence of a shard. The shard commits it with the
// reference to that copy, so a disk with a lower sequence is an old image.
type Receipt struct {
	Node     NodeID
	Sequence uint64
}

// HolderState is a node's disk record for the copies of one shard.
type HolderState struct {
	Shard ShardID
	// Sequence is that of the last receipt.
	Sequence uint64
	// NeedsRefill means that the disk may lack copies that references list.
	NeedsRefill bool
	// AddedEpoch is the greatest epoch of an object in an AddCopyRequest.
	AddedEpoch Epoch
}

// PageCopies updates the row of the page table that has Start and Seed. Page describes the other fields.
type PageCopies struct {
	Start          string
	Seed           Seed
	Holders        Holders
	MinCopyCount   uint8
	CountedVersion Version
}

// PutReply reports a synced copy, with the sequence of its receipt.
type PutReply struct {
	Sequence uint64
}

// AddCopyRequest asks a node to fetch an existing object and sync a copy. The reply is a PutReply.
type AddCopyRequest struct {
	Shard  ShardID
	Object Reference
}

// InventoryRequest asks a member, behind a barrier, about the sender's copies in up to PageCount pages, from
// the one that covers Start.
type InventoryRequest struct {
	Group     GroupAddress
	Start     string
	PageCount uint8
}

// InventoryReply describes the key range up to End, which is empty after the last page.
type InventoryReply struct {
	// Sequence is that of the asker's newest committed receipt.
	Sequence uint64
	// Pages has every page of the range that has records, and Values the values in recent that list the asker.
	Pages  []Reference
	Values []Reference
	End    string
}

// InspectPageRequest asks the holder of a page about the values that the page refers to.
type InspectPageRequest struct {
	Page        GetRequest
	ListsValues bool
}

// InspectPageReply has the counts that Page describes, over the values only. With ListsValues, it also has the
// values that list the asker.
type InspectPageReply struct {
	MinCopyCount   uint8
	CountedVersion Version
	Values         []Reference
}

// CopySummary describes the copies of a shard's objects, without those on absent, draining and removed nodes.
type CopySummary struct {
	// HolderVersion is the version of the holder set in which the member has counted.
	HolderVersion Version
	// MinCopyCount is the least copy count of an object outside the uncounted pages.
	MinCopyCount int
	// UnderReplicatedPageCount counts the pages whose key range has an object with too few copies.
	UnderReplicatedPageCount int
	// UncountedPageCount counts the pages that were not counted since a node last left or returned.
	UncountedPageCount int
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
