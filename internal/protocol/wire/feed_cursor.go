package wire

//msgp:vartuple FeedCursor ShardCursor

// FeedCursor is the whole state of a consumer of the change feed. Consumers store it as a disk record.
type FeedCursor struct {
	ClusterID ClusterID
	// PrefixHash is the hash of the PrefixList that selects the keys.
	PrefixHash KeyHash
	// Shards ascends. It has every data shard, except in the requests into which a client divides a cursor.
	Shards []ShardCursor
}

// ShardCursor is how far a consumer has read the change feed of one shard. It has nothing that reveals placement.
type ShardCursor struct {
	Shard ShardID
	// Position follows the last change that was read. It is zero in a new cursor, which starts at the shard's position.
	Position ChangePosition
	// IsScanning means that the current keys from NextKey on have yet to be read. Those are the keys with a version up to
	// StartVersion, the version counter at the start of the cursor. Any other key has a change after that start.
	IsScanning   bool
	NextKey      string
	StartVersion Version
	// Every change that was acknowledged before CompleteUntil has been read. It is zero while IsScanning.
	CompleteUntil Timestamp
	// CompleteVersion, unless zero, is a value of the version counter up to which every change has been read. The changes do not
	// show it, because an import raises the counter beyond its own version.
	CompleteVersion Version
}
