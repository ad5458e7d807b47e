package protocol

// The paths of the bulk operations. Each needs a token.
const (
	ShardsPath = "/v1/shards"
	ImportPath = "/v1/import"
)

// EntriesContentType is the media type of a body in the encoding of package entrycodec.
const EntriesContentType = "application/vnd.shiftkv.entries"

// Limits on the body of POST /v1/import. The largest key and value fit.
const (
	MaxImportEntries  = 4096
	MaxImportBodySize = 1<<20 + 4<<10
)

// ShardsResponse is the body of GET /v1/shards. Neither field ever changes.
type ShardsResponse struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
}

// ImportResponse is the body of a successful POST /v1/import.
type ImportResponse struct {
	// ProcessedCount is the number of leading entries that are complete. The client sends the others again.
	ProcessedCount int `json:"processed_count"`
	StoredCount    int `json:"stored_count"`
	SkippedCount   int `json:"skipped_count"`
}
