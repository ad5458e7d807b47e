package publicapi

import (
	"encoding/base64"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// ChangesPath reads the change feed. It takes a POST, because the cursor of many shards does not fit in a URL.
	ChangesPath = "/v1/changes"
	// maxShardCursorSize bounds the text of one shard's part of a cursor, which has a key during the scan.
	maxShardCursorSize = (wire.MaxKeySize + 96) * 4 / 3
	// The default and the limit of ChangesRequest.MaxBytes.
	DefaultChangesSize = 1 << 20
	MaxChangesSize     = 4 << 20
)

// GetMaxChangesRequestSize limits the body of that request in a cluster of shardCount shards.
func GetMaxChangesRequestSize(shardCount int) int { return 1<<20 + shardCount*maxShardCursorSize }

// ChangesRequest is the body of POST /v1/changes. An empty body means the zero value.
type ChangesRequest struct {
	// Cursor is empty for a new one, which starts with the current keys unless SkipsCurrentKeys is set.
	Cursor           string `json:"cursor,omitzero"`
	SkipsCurrentKeys bool   `json:"skip_current_keys,omitzero"`
	// At most one of Prefix and PrefixBase64 is set.
	Prefix              string `json:"prefix,omitzero"`
	PrefixBase64        []byte `json:"prefix_base64,omitzero"`
	IncludesOverwritten bool   `json:"include_overwritten,omitzero"`
	// MaxBytes is the approximate limit on the keys and values of the response.
	MaxBytes int `json:"max_bytes,omitzero"`
}

// ChangesResponse answers a ChangesRequest.
type ChangesResponse struct {
	Changes []Change `json:"changes"`
	Cursor  string   `json:"cursor"`
	// IsCaughtUp means that Cursor follows every current key, and every change that was acknowledged before the request.
	IsCaughtUp bool `json:"is_caught_up"`
	// CompleteUntil is the result of GetCompleteUntil for Cursor.
	CompleteUntil time.Time `json:"complete_until,omitzero"`
	// ClockSteppedBackAt is when the node's process last saw the cluster time step back by over 6 s, by the present time.
	ClockSteppedBackAt time.Time `json:"clock_stepped_back_at,omitzero"`
	// UnavailableShards have not advanced. Another request tries them again.
	UnavailableShards []int `json:"unavailable_shards,omitzero"`
}

// Change is one saved write or delete, or with IsCurrentKey a key that existed at the start of the cursor.
type Change struct {
	JSONKey
	JSONValue
	Version       uint64    `json:"version,string"`
	TokenID       string    `json:"token_id,omitzero"`
	Time          time.Time `json:"time,omitzero"`
	IsDeleted     bool      `json:"deleted"`
	IsCurrentKey  bool      `json:"current,omitzero"`
	IsOverwritten bool      `json:"overwritten,omitzero"`
}

// EncodeCursor returns the text of cursor, which has a checksum.
func EncodeCursor(cursor *wire.FeedCursor) string {
	return base64.RawURLEncoding.EncodeToString(wire.EncodeDiskRecord(cursor))
}

// DecodeCursor reverses EncodeCursor. It refuses a cursor that lacks the position of a shard, because that shard would
// start at its end.
func DecodeCursor(text string) (cursor wire.FeedCursor, _ *Problem) {
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	isValid := err == nil && wire.DecodeDiskRecord(data, &cursor) == nil && len(cursor.Shards) > 0
	previous := wire.SystemShard
	for _, shard := range cursor.Shards {
		isValid, previous = isValid && shard.Shard > previous && len(shard.NextKey) <= wire.MaxKeySize, shard.Shard
	}
	if !isValid {
		return wire.FeedCursor{}, ErrInvalidCursor.WithDetail("it is damaged or truncated, or is no cursor")
	}
	if index := slices.IndexFunc(cursor.Shards, func(shard wire.ShardCursor) bool { return shard.Position.Generation == 0 }); index >= 0 {
		return wire.FeedCursor{}, ErrCursorExpired.WithDetail("shard %d did not answer when the cursor was created, so it has no start there", cursor.Shards[index].Shard)
	}
	return cursor, nil
}

// GetCompleteUntil returns the time before which every acknowledged change of shards has been read, or zero if there is none.
func GetCompleteUntil(shards ...wire.ShardCursor) time.Time {
	earliest := shards[0].CompleteUntil
	for _, shard := range shards {
		earliest = min(earliest, shard.CompleteUntil)
	}
	if earliest == 0 {
		return time.Time{}
	}
	return earliest.ToTime()
}
