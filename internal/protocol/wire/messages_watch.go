package wire

//msgp:tuple PollRequest ShardPosition PollResults ChangedKeysRequest ChangedKeys

// PollRequest asks a relay which keys have changed in some shards of one bundle. It is a notice, because PollResults
// may answer it in several parts.
type PollRequest struct {
	// ID is unique for its sender, also across processes.
	ID uint64
	// Shards is sorted.
	Shards []ShardPosition
}

// ShardPosition is the position up to which a node knows the changes of Shard. It is zero if the node knows none.
type ShardPosition struct {
	Shard    ShardID
	Position ChangePosition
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

// ChangedKeys lists the last changes of Shard up to Position, without a gap.
type ChangedKeys struct {
	Shard    ShardID
	Position ChangePosition
	// Hashes has the upper 32 bits of the KeyHash of each change, in little-endian order, oldest first.
	Hashes []byte
}
