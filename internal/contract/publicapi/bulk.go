package publicapi

import (
	"errors"
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The paths of the bulk operations. Each needs a token.
const (
	KeysPath       = "/v1/keys"
	ImportPath     = "/v1/import"
	ShardsPath     = "/v1/shards"
	ScanPath       = "/v1/shards/scan"
	VersionPath    = "/v1/shards/version"
	GenerationPath = "/v1/shards/generation"
)

// EntriesContentType is the media type of a body in the encoding of package entrycodec.
const EntriesContentType = "application/vnd.shiftkv.entries"

// ScanContentType is the media type of a ScanResponse.
const ScanContentType = "application/vnd.shiftkv.scan"

// Limits on the body of POST /v1/import. The largest key and value fit.
const (
	MaxImportEntries  = 4096
	MaxImportBodySize = 1<<20 + 4<<10
)

// MaxCancelIDs limits the earlier attempts that one POST /v1/import cancels.
const MaxCancelIDs = 128

// MaxPageLength limits the keys in one response to GET /v1/keys or GET /v1/shards/scan.
const MaxPageLength = 1000

// ShardsResponse is the body of GET /v1/shards.
type ShardsResponse struct {
	ClusterID  string `json:"cluster_id"`
	ShardCount int    `json:"shard_count"`
	// Predecessors are those of the EndpointList.
	Predecessors []string `json:"predecessors,omitempty"`
	// TokenPrefixes are the key prefixes to which the request's token is limited, in ascending order. TokenPrefix is the first.
	TokenPrefix   []byte   `json:"token_prefix_base64,omitempty"`
	TokenPrefixes []string `json:"token_prefixes,omitempty"`
	// WriteDelayMilliseconds is the time for which shards still refuse new write IDs after a recovery.
	WriteDelayMilliseconds int64 `json:"write_delay_ms,omitempty"`
}

// VersionResponse is the body of GET /v1/shards/version.
type VersionResponse struct {
	Version uint64 `json:"version,string"`
}

// ImportResponse is the body of a successful POST /v1/import.
type ImportResponse struct {
	// ProcessedCount is the number of leading entries that are complete. The client sends the others again.
	ProcessedCount int `json:"processed_count"`
	StoredCount    int `json:"stored_count"`
	SkippedCount   int `json:"skipped_count"`
	// Of the stored keys, CreatedCount were absent, and OverwrittenCount had another value.
	CreatedCount     int `json:"created_count"`
	OverwrittenCount int `json:"overwritten_count"`
}

// KeysResponse is the body of GET /v1/keys.
type KeysResponse struct {
	Keys []ListedKey `json:"keys"`
	// NextAfter is the parameter "after" of the next page. It is nil on the last page.
	NextAfter *JSONKey `json:"next_after,omitempty"`
}

// ListedKey describes a key that exists.
type ListedKey struct {
	JSONKey
	Version uint64 `json:"version,string"`
	Size    int    `json:"size"`
}

// GetKey returns the key's bytes.
func (key JSONKey) GetKey() string { return key.Text + string(key.Base64) }

// ScanResponse is the body of GET /v1/shards/scan: NextStart as one field, then the entries.
type ScanResponse struct {
	// NextStart is the parameter "start" of the next page. It is empty on the last page.
	NextStart string
	Entries   []entrycodec.Entry
}

// Encode returns the body.
func (response ScanResponse) Encode() []byte {
	size := len(response.NextStart) + entrycodec.MaxOverhead
	for _, entry := range response.Entries {
		size += entry.GetSize()
	}
	return entrycodec.Append(entrycodec.AppendField(make([]byte, 0, size), response.NextStart), response.Entries...)
}

// DecodeScanResponse returns values that are parts of body.
func DecodeScanResponse(body []byte) (ScanResponse, error) {
	nextStart, rest, err := entrycodec.CutField(body)
	if err != nil {
		return ScanResponse{}, err
	}
	entries, err := entrycodec.Decode(rest, MaxPageLength)
	return ScanResponse{NextStart: string(nextStart), Entries: entries}, err
}

// GenerationResponse is the body of a successful GET or POST /v1/shards/generation.
type GenerationResponse struct {
	Generation *uint64 `json:"generation"`
	// IsRestoring reports that the shard is closed to clients. IsReset adds that it is being restored alone.
	IsRestoring bool `json:"is_restoring,omitempty"`
	IsReset     bool `json:"is_reset,omitempty"`
	// NewestWriteTime answers a GET with a time that the ID of no saved write exceeds.
	NewestWriteTime wire.Timestamp `json:"newest_write_time,omitempty"`
	// WriteIDFloor answers a GET with the time before which all write IDs have expired.
	WriteIDFloor wire.Timestamp `json:"write_id_floor,omitempty"`
	// Version answers a GET with the shard's version counter.
	Version uint64 `json:"version,string,omitempty"`
}

// The values of the parameter "restore" of POST /v1/shards/generation.
const (
	RestoreStart  = "start"
	RestoreFinish = "finish"
)

// The bits of a version from GenerationShift upward are its generation, which each restore raises.
const (
	GenerationShift = wire.VersionGenerationShift
	// MaxGeneration leaves the version counter room to grow without overflow.
	MaxGeneration = math.MaxUint64>>GenerationShift - 1
)

// GetClockGeneration returns the number of minutes from 2025-01-01 UTC to now.
func GetClockGeneration(now time.Time) uint64 { return wire.GetClockGeneration(now) }

// ValidateGeneration checks that a restore may start generation at the time now. A cluster that a fast clock has created,
// and its backups, need a lead. The limit grows every 2 minutes, so that no request can use up all generations.
func ValidateGeneration(generation uint64, now time.Time) error {
	if generation == 0 || generation > min(MaxGeneration, (GetClockGeneration(now)+MaxGeneration)/2) {
		return errors.New("the generation must be positive, and at most halfway from the minutes since 2025-01-01 UTC to 2^24 - 2")
	}
	return nil
}
