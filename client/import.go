package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/httpapi/protocol"
)

// Entry is one key and its value.
type Entry = entrycodec.Entry

// ImportOptions modify Import.
type ImportOptions struct {
	// IfAbsent skips the keys that exist.
	IfAbsent bool
}

// ImportResult describes the leading entries that Import has completed.
type ImportResult struct {
	ProcessedCount int
	StoredCount    int
	// SkippedCount counts the keys that IfAbsent skipped. After a retry, it includes those that the failed
	// attempt had stored.
	SkippedCount int
}

// Import stores entries in order, in requests of about 1 MiB, and retries on other nodes. It is not atomic:
// after an error, the first ProcessedCount entries are saved, and any of the others may be.
//
// Every index page that a request touches is rewritten. For speed, pass consecutive keys of one shard (see
// Sharding.GetShard) in ascending order, and run one call at a time for each shard, for many shards at once.
func (client *Client) Import(ctx context.Context, entries []Entry, options ImportOptions) (ImportResult, error) {
	var total ImportResult
	for index, entry := range entries {
		if err := entry.Validate(); err != nil {
			return total, fmt.Errorf("entry at index %d: %w", index, err)
		}
	}
	target := protocol.ImportPath
	if options.IfAbsent {
		target += "?if_absent=true"
	}
	for len(entries) > 0 {
		body, count := encodeImportBody(entries)
		var result protocol.ImportResponse
		request := &request{method: http.MethodPost, target: target, body: body, contentType: protocol.EntriesContentType}
		err := client.sendBulk(ctx, request, func(body []byte) bool {
			return json.Unmarshal(body, &result) == nil && result.ProcessedCount > 0 && result.ProcessedCount <= count
		})
		if err != nil {
			return total, err
		}
		total.ProcessedCount += result.ProcessedCount
		total.StoredCount += result.StoredCount
		total.SkippedCount += result.SkippedCount
		entries = entries[result.ProcessedCount:]
	}
	return total, nil
}

// encodeImportBody encodes as many leading entries as fit into one request.
func encodeImportBody(entries []Entry) (body []byte, count int) {
	size := 0
	for count < min(len(entries), protocol.MaxImportEntries) && size+entries[count].GetSize() <= protocol.MaxImportBodySize {
		size += entries[count].GetSize()
		count++
	}
	return entrycodec.Append(make([]byte, 0, size), entries[:count]...), count
}
