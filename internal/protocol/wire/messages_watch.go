package wire

//msgp:tuple PollRequest PolledShard PollResults ChangedKeysRequest ChangedKeys

// PollRequest asks a relay which keys have changed in some shards of one bundle. It is a notice, because PollResults
// may answer it in several parts.
type PollRequest struct {
	// ID is unique for its sender, also across processes.
	ID uint64
	// Shards is sorted.
	Shards []PolledShard
}

// PolledShard describes what a node follows in Shard.
type PolledShard struct {
	Shard ShardID
	// Position is that up to which the node knows the changes. It is zero if the node knows none.
	Position ChangePosition
	// KeyCount is the number of followed keys. Filter, unless empty, has their hashes in the form of ChangedKeys.Hashes.
	KeyCount uint32
	Filter   []byte
}

// PollResults answers some shards of a PollRequest, each behind a barrier that started after the request had arrived.
type PollResults struct {
	ID     uint64
	Shards []ChangedKeys
}

// ChangedKeysRequest asks a member, behind a barrier for all keys, for the changes after the first element of Since
// for which it can list them.
type ChangedKeysRequest struct {
	Group GroupAddress
	Since []ChangePosition
}

// ChangedKeys lists changes of Shard up to Position.
type ChangedKeys struct {
	Shard    ShardID
	Position ChangePosition
	// Hashes has the upper 32 bits of the KeyHash of each change, in little-endian order.
	Hashes []byte
	Form   ListForm
	// AfterSequence belongs to ListFiltered.
	AfterSequence uint64
}

// ListForm says which changes a ChangedKeys has. A relay shortens a list that is much longer than PolledShard.Filter would be.
type ListForm uint8

const (
	// ListLast has the last changes without a gap, oldest first.
	ListLast ListForm = iota
	// ListFiltered has those hashes of the filter that have changed after AfterSequence.
	ListFiltered
	// ListWithheld has none, and asks for a filter.
	ListWithheld
)
