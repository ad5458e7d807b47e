package api

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// ScanRequest asks for the keys of Shard that start with Prefix and are not less than Start.
type ScanRequest struct {
	Shard  wire.ShardID
	Prefix string
	Start  string
	// Limit is the greatest number of entries to return. With zero, the result has only Version.
	Limit         int
	IncludeValues bool
	// IsForRestore accepts a shard that is being restored, and so may lack keys.
	IsForRestore bool
	Origin       Origin
}

// ScanResult is a run of consecutive keys. It may be shorter than the limit, or empty, before the end.
type ScanResult struct {
	Entries []ScanEntry
	// NextStart continues the scan. It is empty when the scan is complete.
	NextStart string
	// Version is less than the version of every later write in the shard.
	Version wire.Version
}

// ScanEntry is a key that exists. Its holders reveal placement, so only administrators may see them.
type ScanEntry struct {
	Key     string
	Version wire.Version
	Size    int
	Value   []byte
	// ValueHolders is empty for a value that is stored inside its record.
	ValueHolders []wire.NodeID
	// PageHolders is empty for a record that is not in a page yet.
	PageHolders []wire.NodeID
	// PlacedAt is the older of the value's and the page's placement time, or zero if neither exists.
	PlacedAt wire.Timestamp
}

// ImportRequest stores Entries, which may belong to any shards. If a key repeats, its last entry counts.
// Every page that a request touches is rewritten, so a request is cheapest when its keys are a
// consecutive run of one shard (see wire.GetShard).
type ImportRequest struct {
	// ID names this attempt. It stores nothing more once it is cancelled or has expired, as a write ID does.
	ID wire.WriteID
	// CancelIDs lists earlier attempts with the same entries. After a success, none of them can take effect.
	CancelIDs []wire.WriteID
	// IsShardCancelled has the shards in which an earlier request with ID has cancelled CancelIDs, and taken their counts.
	IsShardCancelled map[wire.ShardID]bool
	Entries          []ImportEntry
	// IfAbsent skips the keys that exist.
	IfAbsent  bool
	TokenHash wire.Digest
	// Origin.Age shortens no timeout, because each page has its own.
	Origin Origin
	// Run must be open in the shards of Entries, and accept Fence, except in a restore. It skips the keys that changed after its start.
	Run   wire.WriteID
	Fence wire.ImportFence
	// RestoreGeneration is zero for open shards, and otherwise names their restore. It needs the admin role.
	RestoreGeneration wire.Generation
	// IsDelete deletes the keys of Entries.
	IsDelete bool
}

// CreatesOnly reports that the request can neither overwrite nor delete a key.
func (request *ImportRequest) CreatesOnly() bool {
	return request.IfAbsent && !request.IsDelete && request.RestoreGeneration == 0
}

// ImportEntry is one key and its value.
type ImportEntry struct {
	Key   string
	Value []byte
}

// ImportResult counts the distinct keys of an ImportRequest.
type ImportResult struct {
	StoredCount  int
	SkippedCount int
	// Of the stored keys, CreatedCount were absent, and OverwrittenCount had another value.
	CreatedCount     int
	OverwrittenCount int
}
