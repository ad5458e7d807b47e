package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// maxBatchSize is the default body limit of nginx, and also the size of the largest value.
const maxBatchSize = 1 << 20

// maxSortedSize bounds the consecutive entries that Import sorts, and so the progress that an error can hide.
const maxSortedSize = 32 * maxBatchSize

// Entry is one key and its value.
type Entry = entrycodec.Entry

// ImportOptions modify Import.
type ImportOptions struct {
	// IfAbsent skips the keys that exist.
	IfAbsent bool
	// Run, unless nil, is the open run to which the call belongs. Otherwise the call has a run of its own.
	Run *ImportRun
	// MaxVersion, unless zero, is a result of GetShardVersion for the shard of all entries, from the last 72 hours.
	// The call's own run then starts at that version.
	MaxVersion uint64
	// RestoreGeneration, unless zero, imports into shards that StartRestore has closed. IsDelete then deletes the keys instead.
	RestoreGeneration uint64
	IsDelete          bool
	// RequestTimeout bounds each request with its retries. The default is 2 minutes.
	RequestTimeout time.Duration
}

// ImportResult describes the leading entries that Import has completed.
type ImportResult struct {
	ProcessedCount int
	StoredCount    int
	// SkippedCount counts the keys that changed after the import started, or that exist with IfAbsent.
	SkippedCount int
	// Of the stored keys, CreatedCount were absent, and OverwrittenCount had another value.
	CreatedCount, OverwrittenCount int
}

// Import stores entries in requests of up to 1 MiB, and retries on other nodes. If a key repeats, its last entry
// counts. The import starts by opening a run in the shards of entries, and every later write or delete wins over it.
//
// It is not atomic: after an error, the first ProcessedCount entries are complete, and any of the others may be.
// Without options.Run, no request takes effect after the call returns, unless the error is ErrImportUnsettled.
// For that, a call may last ImportCleanupTimeout longer than ctx.
//
// Every index page that a request touches is rewritten, so Import sorts up to 32 MiB at a time. For more speed, pass consecutive
// keys of one shard (see Sharding.GetShard) in ascending order, and run one call at a time for each shard, for many shards at once.
func (client *Client) Import(ctx context.Context, entries []Entry, options ImportOptions) (ImportResult, error) {
	for index, entry := range entries {
		if err := entry.Validate(); err != nil {
			return ImportResult{}, fmt.Errorf("entry at index %d: %w", index, err)
		}
	}
	hasOwnRun := options.Run == nil && options.RestoreGeneration == 0
	if !hasOwnRun && options.MaxVersion != 0 {
		return ImportResult{}, errors.New("the option MaxVersion excludes Run and RestoreGeneration")
	}
	if entries = publicapi.ResolveRepeatedKeys(entries); hasOwnRun && len(entries) > 0 {
		return client.importInOwnRun(ctx, entries, options)
	}
	return client.sendEntries(ctx, entries, options)
}

func (client *Client) sendEntries(ctx context.Context, entries []Entry, options ImportOptions) (ImportResult, error) {
	var total ImportResult
	for total.ProcessedCount < len(entries) {
		run, isReordered := sortLeadingEntries(entries[total.ProcessedCount:])
		updated := total
		err := client.sendInOrder(ctx, run, options, &updated)
		// The completed part of a reordered run is not a prefix of entries.
		if err == nil || !isReordered {
			total = updated
		}
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// sortLeadingEntries returns up to maxSortedSize bytes of entries, in the order of their keys unless they fit into one request.
func sortLeadingEntries(entries []Entry) (run []Entry, isReordered bool) {
	count := 0
	for size := 0; count < len(entries) && size < maxSortedSize; count++ {
		size += entries[count].GetSize()
	}
	run = entries[:count]
	compareKeys := func(first, second Entry) int { return strings.Compare(first.Key, second.Key) }
	if batchCount, _ := measureBatch(run, maxBatchSize); batchCount == count || slices.IsSortedFunc(run, compareKeys) {
		return run, false
	}
	return slices.SortedStableFunc(slices.Values(run), compareKeys), true
}

// sendInOrder adds the result of each request to total.
func (client *Client) sendInOrder(ctx context.Context, entries []Entry, options ImportOptions, total *ImportResult) error {
	for len(entries) > 0 {
		entryCount, _ := measureBatch(entries, maxBatchSize)
		batch := &importBatch{entries: entries[:entryCount], options: options, total: total}
		for entries = entries[entryCount:]; len(batch.entries) > 0; {
			if err := batch.sendRemainder(ctx, client); err != nil {
				return err
			}
		}
	}
	return nil
}

// measureBatch returns the count and the size of the leading entries that fit into a request of maxSize bytes, at least one.
func measureBatch(entries []Entry, maxSize int) (entryCount, size int) {
	for index, entry := range entries {
		if index == publicapi.MaxImportEntries || index > 0 && size+entry.GetSize() > maxSize {
			return index, size
		}
		size += entry.GetSize()
	}
	return len(entries), size
}

// importBatch is the entries of one request that are not complete yet.
type importBatch struct {
	entries []Entry
	options ImportOptions
	total   *ImportResult
	// cancelIDs lists the attempts with an unknown outcome. Every later attempt cancels them, and reports their counts.
	cancelIDs []string
	// failedDuration is the part of RequestTimeout that was spent since the last success. Waiting for importWindow does not count.
	failedDuration time.Duration
}

// encodeRequest moves the key of an entry that exceeds maxBatchSize into the query.
func (batch *importBatch) encodeRequest(entryCount int) (url.Values, []byte) {
	query := url.Values{"if_absent": {strconv.FormatBool(batch.options.IfAbsent)}, "delete": {strconv.FormatBool(batch.options.IsDelete)}}
	if run := batch.options.Run; run != nil {
		run.addParameters(query)
	}
	if generation := batch.options.RestoreGeneration; generation != 0 {
		query.Set("restore", strconv.FormatUint(generation, 10))
	}
	if first := batch.entries[0]; first.GetSize() > maxBatchSize {
		query.Set("key", first.Key)
		// An abandoned attempt may still be sending the body after Import has returned.
		return query, bytes.Clone(first.Value)
	}
	return query, entrycodec.Append(nil, batch.entries[:entryCount]...)
}

var errWindowReduced = errors.New("a transfer was too slow for the requests in progress")

// sendRemainder returns nil without progress if the entries need a share of a smaller window.
func (batch *importBatch) sendRemainder(ctx context.Context, client *Client) error {
	entryCount := min(len(batch.entries), int(cmp.Or(client.importLimit.Load(), publicapi.MaxImportEntries)))
	share, err := client.importWindow.acquireShare(ctx, batch.entries[:entryCount])
	if err != nil {
		return err
	}
	startedAt := time.Now()
	err = batch.sendShare(ctx, client, share)
	client.importWindow.releaseShare(share, err == nil && time.Since(startedAt) < slowUploadDuration/2)
	if errors.Is(err, errWindowReduced) {
		batch.failedDuration += time.Since(startedAt)
		return nil
	}
	batch.failedDuration = 0
	return err
}

func (batch *importBatch) sendShare(ctx context.Context, client *Client, share importShare) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(batch.options.RequestTimeout, defaultBulkTimeout)-batch.failedDuration)
	defer cancel()
	query, body := batch.encodeRequest(share.entryCount)
	newWriteID := publicapi.NewWriteID
	if batch.options.RestoreGeneration != 0 {
		newWriteID = client.restoreClock.newWriteID
	}
	var attemptID string
	var attemptStartedAt time.Time
	var result publicapi.ImportResponse
	err := client.sendBulk(ctx, bulkRequest{
		buildAttempt: func(previous *reply) (*request, error) {
			if previous != nil && previous.status == http.StatusRequestEntityTooLarge {
				return nil, fmt.Errorf("a proxy refused a body of %d bytes with HTTP status 413; its limit must be at least %d", len(body), maxBatchSize)
			}
			if previous != nil && !previous.isUnsent && (previous.problem == nil || previous.retryAfter == 0) {
				if batch.cancelIDs = append(batch.cancelIDs, attemptID); len(batch.cancelIDs) > publicapi.MaxCancelIDs {
					return nil, fmt.Errorf("%w in %d attempts; last failure: %w", ErrUnavailable, len(batch.cancelIDs), previous.getError())
				}
			}
			if previous != nil && previous.isUploadTooSlow(time.Since(attemptStartedAt)) && !client.importWindow.isLinkFast(share.size) && client.importWindow.reduceLimit(share) {
				return nil, errWindowReduced
			}
			attemptID, attemptStartedAt = newWriteID().String(), time.Now()
			query.Set("id", attemptID)
			query.Set("cancel", strings.Join(batch.cancelIDs, ","))
			return &request{
				method: http.MethodPost, target: publicapi.ImportPath + "?" + query.Encode(),
				body: body, contentType: publicapi.EntriesContentType, needsToken: true,
			}, nil
		},
		decode: func(body []byte) bool {
			return json.Unmarshal(body, &result) == nil && result.ProcessedCount > 0 && result.ProcessedCount <= share.entryCount
		},
	})
	if err == nil {
		client.importWindow.recordSample(share.size, time.Since(attemptStartedAt))
		client.updateImportLimit(share.entryCount, result.ProcessedCount)
		batch.entries = batch.entries[result.ProcessedCount:]
		batch.total.ProcessedCount += result.ProcessedCount
		batch.total.StoredCount += result.StoredCount
		batch.total.SkippedCount += result.SkippedCount
		batch.total.CreatedCount += result.CreatedCount
		batch.total.OverwrittenCount += result.OverwrittenCount
	}
	return err
}

// updateImportLimit keeps the next bodies near the number of entries that a node processes, because the rest is sent again.
func (client *Client) updateImportLimit(sentCount, processedCount int) {
	if limit := client.importLimit.Load(); processedCount < sentCount || limit != 0 && int64(2*processedCount) > limit {
		client.importLimit.Store(int64(2 * processedCount))
	}
}
