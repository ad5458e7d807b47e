package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// Entry is one key and its value.
type Entry = entrycodec.Entry

// ImportOptions modify Import.
type ImportOptions struct {
	// IfAbsent skips the keys that exist.
	IfAbsent bool
	// RequestTimeout bounds each request with its retries. The default is 2 minutes.
	RequestTimeout time.Duration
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
// after an error, the first ProcessedCount entries are saved, and any of the others may be. After a
// success, no attempt of the call can take effect any more.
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
	for total.ProcessedCount < len(entries) {
		remaining := entries[total.ProcessedCount:]
		batch := &importBatch{entries: remaining[:countFittingEntries(remaining)], options: options, total: &total}
		for len(batch.entries) > 0 {
			if err := batch.sendRemainder(ctx, client); err != nil {
				return total, err
			}
		}
	}
	return total, nil
}

// countFittingEntries returns how many leading entries fit into one request.
func countFittingEntries(entries []Entry) int {
	size := 0
	for index, entry := range entries {
		if size += entry.GetSize(); index == publicapi.MaxImportEntries || size > publicapi.MaxImportBodySize {
			return index
		}
	}
	return len(entries)
}

// importBatch is the entries of one request that are not complete yet.
type importBatch struct {
	entries []Entry
	options ImportOptions
	total   *ImportResult
	// cancelIDs lists the attempts with an unknown outcome. If one resumed after the batch was complete, it
	// would overwrite newer writes, so every later attempt cancels them.
	cancelIDs []string
}

func (batch *importBatch) sendRemainder(ctx context.Context, client *Client) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(batch.options.RequestTimeout, defaultBulkTimeout))
	defer cancel()
	body := entrycodec.Append(nil, batch.entries...)
	var attemptID string
	var result publicapi.ImportResponse
	err := client.sendBulk(ctx, bulkRequest{
		buildAttempt: func(previous *reply) (*request, error) {
			if previous != nil && !previous.isUnsent && (previous.problem == nil || previous.retryAfter == 0) {
				if batch.cancelIDs = append(batch.cancelIDs, attemptID); len(batch.cancelIDs) > publicapi.MaxCancelIDs {
					return nil, fmt.Errorf("%w in %d attempts; last failure: %w", ErrUnavailable, len(batch.cancelIDs), previous.getError())
				}
			}
			attemptID = publicapi.NewWriteID().String()
			query := url.Values{"id": {attemptID}, "cancel": {strings.Join(batch.cancelIDs, ",")}, "if_absent": {strconv.FormatBool(batch.options.IfAbsent)}}
			return &request{
				method: http.MethodPost, target: publicapi.ImportPath + "?" + query.Encode(),
				body: body, contentType: publicapi.EntriesContentType, needsToken: true,
			}, nil
		},
		decode: func(body []byte) bool {
			return json.Unmarshal(body, &result) == nil && result.ProcessedCount > 0 && result.ProcessedCount <= len(batch.entries)
		},
	})
	if err == nil {
		batch.entries = batch.entries[result.ProcessedCount:]
		batch.total.ProcessedCount += result.ProcessedCount
		batch.total.StoredCount += result.StoredCount
		batch.total.SkippedCount += result.SkippedCount
	}
	return err
}
