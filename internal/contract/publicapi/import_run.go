package publicapi

import "github.com/jorvik-press/shiftkv/internal/contract/entrycodec"

// RunPath opens an import run with GET, and ends it with POST.
const RunPath = "/v1/shards/run"

// MaxRunShards limits the shards that one request to RunPath lists.
const MaxRunShards = 256

// The values of the parameter "action" of POST /v1/shards/run.
const (
	RunSuspend  = "suspend"
	RunAbort    = "abort"
	RunComplete = "complete"
	RunPrepare  = "prepare"
	RunAbandon  = "abandon"
)

// The values of the parameter "earlier_input" of RunPath.
const (
	EarlierInputSame  = "same"
	EarlierInputOther = "other"
)

// ErrImportEnded is the ErrWriteCancelled of an import.
var ErrImportEnded = &Problem{Type: ErrWriteCancelled.Type, Status: ErrWriteCancelled.Status, Title: "The import has ended"}

// RunResponse is the body of a successful request to RunPath. It covers the listed shards that had the run.
type RunResponse struct {
	// StartVersions is indexed by shard.
	StartVersions    map[int]string `json:"start_versions"`
	StoredCount      int            `json:"stored_count"`
	CreatedCount     int            `json:"created_count"`
	OverwrittenCount int            `json:"overwritten_count"`
}

// ResolveRepeatedKeys returns a copy of entries in which each has the last value of its key. A run stores a key
// only once, and the entries may be divided between its requests.
func ResolveRepeatedKeys(entries []entrycodec.Entry) []entrycodec.Entry {
	lastIndexes, resolved := make(map[string]int, len(entries)), make([]entrycodec.Entry, len(entries))
	for index, entry := range entries {
		lastIndexes[entry.Key] = index
	}
	for index, entry := range entries {
		resolved[index] = entries[lastIndexes[entry.Key]]
	}
	return resolved
}
