package maintenance

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// importShardParallelism bounds the shards that one request imports into at a time.
	importShardParallelism = 4
	// importPageParallelism bounds the pages of one shard that a request rewrites at a time.
	importPageParallelism = 8
	// maxSwapEntries bounds the keys of one swap, and so the size of its log entry.
	maxSwapEntries = 4096
	// importValueParallelism lets the values of a request reach each holder together, so that they share a sync. The
	// size of a request bounds their bytes. See journal/bulk-speed.md.
	importValueParallelism = 512
	// maxSwapRejections bounds the consecutive rejections of one shard's swaps.
	maxSwapRejections = 16
	// importStepTimeout bounds each put and swap of an import. After a timeout, a retry writes all copies again.
	importStepTimeout = 10 * time.Second
)

// shardImport imports a sorted run of one shard's entries, with one swap for each page that they fall in.
// A swap is rejected if the page or any of its keys changed after the view, so each one is atomic at its
// commit, and safe beside live writes.
type shardImport struct {
	maintainer *Maintainer
	shard      wire.ShardID
	request    *api.ImportRequest
	entries    []importEntry
	// swapLimit is the number of entries to try in the next swap. A rejection halves it.
	swapLimit      int
	rejectionCount int
	authorize      func(isRetry bool, done func(wire.Version, error))
	result         *api.ImportResult
	tasks          *importTasks
}

// importTasks joins the instances of shardImport for one shard, whose entries are in different pages.
type importTasks struct {
	runningCount int
	firstError   error
	done         func(error)
}

func (t *shardImport) finish(err error) {
	tasks := t.tasks
	tasks.firstError = cmp.Or(tasks.firstError, err)
	if tasks.runningCount--; tasks.runningCount == 0 {
		tasks.done(tasks.firstError)
	}
}

// splitAt passes the entries from the key end on to another task, so that their swaps need not wait for this one's.
func (t *shardImport) splitAt(end string) {
	count, _ := slices.BinarySearchFunc(t.entries, end, func(entry importEntry, key string) int { return strings.Compare(entry.Key, key) })
	if count == 0 || count == len(t.entries) || t.tasks.runningCount >= importPageParallelism {
		return
	}
	later := *t
	t.entries, later.entries, later.swapLimit, later.rejectionCount = t.entries[:count], t.entries[count:], maxSwapEntries, 0
	t.tasks.runningCount++
	later.importNextPage()
}

type importEntry struct {
	api.ImportEntry
	// reference is set once the value is in the p-store, so that a rejected swap does not store it again.
	reference     *wire.Reference
	copySequences []wire.CopySequence
}

// Import implements api.Operations.
func (i *Importer) Import(request api.ImportRequest, done func(api.ImportResult, error)) {
	if err := cmp.Or(i.Authorizer.CheckWriteIDs(request.ID), i.Authorizer.CheckWriteIDs(request.CancelIDs...)); err != nil {
		done(api.ImportResult{}, err)
		return
	}
	keys := make([]string, len(request.Entries))
	for position, entry := range request.Entries {
		keys[position] = entry.Key
	}
	isRestore := request.RestoreGeneration != 0
	authorize := func(isRetry bool, done func(wire.Version, error)) {
		if isRetry {
			i.Authorizer.RefreshCatalog(func(error) {
				i.Authorizer.AuthorizeKeys(request.TokenHash, keys, request.CreatesOnly(), isRestore, done)
			})
		} else {
			i.Authorizer.AuthorizeKeys(request.TokenHash, keys, request.CreatesOnly(), isRestore, done)
		}
	}
	start := func(err error) {
		if err != nil {
			done(api.ImportResult{}, err)
		} else {
			i.Maintainer.importEntries(request, authorize, done)
		}
	}
	authorize(false, func(_ wire.Version, err error) {
		if err != nil || isRestore {
			start(err)
		} else {
			i.CheckRestore(start)
		}
	})
}

// importEntries stores request. authorize returns a catalog version at which the request is allowed. With isRetry, it
// follows a rejection, and must refresh the catalog.
func (m *Maintainer) importEntries(request api.ImportRequest, authorize func(isRetry bool, done func(wire.Version, error)), done func(api.ImportResult, error)) {
	byShard := map[wire.ShardID][]importEntry{}
	for _, entry := range slices.Backward(request.Entries) {
		shard := wire.GetShard(entry.Key, m.directory.GetShardCount())
		byShard[shard] = append(byShard[shard], importEntry{ImportEntry: entry})
	}
	shards := slices.Sorted(maps.Keys(byShard))
	if _, err := m.directory.Catalog.Authorize(request.TokenHash, wire.RoleAdmin); err != nil && request.RestoreGeneration != 0 {
		done(api.ImportResult{}, err)
		return
	}
	var result api.ImportResult
	rpc.RunParallel(len(shards), importShardParallelism, func(position int, done func(error)) {
		entries := byShard[shards[position]]
		slices.SortStableFunc(entries, func(first, second importEntry) int { return strings.Compare(first.Key, second.Key) })
		task := &shardImport{
			maintainer: m, shard: shards[position], request: &request, swapLimit: maxSwapEntries, result: &result,
			authorize: authorize, tasks: &importTasks{runningCount: 1, done: done},
			entries: slices.CompactFunc(entries, func(first, second importEntry) bool { return first.Key == second.Key }),
		}
		task.cancelAttempts(request.CancelIDs)
	}, func(err error) { done(result, err) })
}

func (m *Maintainer) newImportOperation(shard wire.ShardID) pstore.Operation {
	operation := m.newOperation(shard)
	operation.Deadline += importStepTimeout - stepTimeout
	return operation
}

// cancelAttempts stops earlier attempts before this one starts, and adds their counts to the result.
func (t *shardImport) cancelAttempts(ids []wire.WriteID) {
	if len(ids) == 0 || t.request.IsShardCancelled[t.shard] {
		t.importNextPage()
		return
	}
	command := wire.ImportCommand{Action: wire.ImportCancelAttempts, ID: t.request.ID, PreviousIDs: ids}
	request := api.ImportRunRequest{Shards: []wire.ShardID{t.shard}, Command: command, TokenHash: t.request.TokenHash}
	t.maintainer.commitImportCommand(request, func(result api.ImportRunResult, err error) {
		if err != nil {
			t.finish(err)
			return
		}
		t.result.CreatedCount += result.Counts.CreatedCount
		t.result.OverwrittenCount += result.Counts.OverwrittenCount
		t.importNextPage()
	})
}

func (t *shardImport) importNextPage() {
	if len(t.entries) == 0 || t.tasks.firstError != nil {
		t.finish(nil)
		return
	}
	t.authorize(t.rejectionCount > 0, func(catalogVersion wire.Version, err error) {
		if err != nil {
			t.finish(err)
			return
		}
		t.loadPage(func(r *rewrite, entries []importEntry, err error) {
			if err != nil {
				t.finish(err)
				return
			}
			r.swap.CatalogVersion, r.swap.ImportID, r.parallelism = catalogVersion, t.request.ID, importParallelism
			r.token = wire.GetTokenTag(t.request.TokenHash)
			t.commitEntries(r, entries)
		})
	})
}

// loadPage loads the page of the first entry, and returns the entries for the next swap.
func (t *shardImport) loadPage(done func(*rewrite, []importEntry, error)) {
	m := t.maintainer
	request := wire.ViewRequest{Key: t.entries[0].Key, ImportRun: t.request.Run, ImportFence: t.request.Fence, LastImportKey: t.entries[len(t.entries)-1].Key}
	m.groups.RequestView(t.shard, request, m.newOperation(t.shard).Deadline, func(view *wire.View, err error) {
		if err == nil {
			err = checkRestore(view, t.request.RestoreGeneration)
		}
		if err == nil && t.request.RestoreGeneration == 0 {
			err = checkRun(view)
		}
		if err != nil {
			done(nil, nil, err)
			return
		}
		t.splitAt(view.End)
		count := 1
		for count < min(t.swapLimit, len(t.entries)) && (view.End == "" || t.entries[count].Key < view.End) {
			count++
		}
		m.loadRewrite(view, func(r *rewrite, err error) { done(r, t.entries[:count], err) })
	})
}

// checkRestore accepts a view from the restore of generation, or for generation zero from an open shard.
func checkRestore(view *wire.View, generation wire.Generation) error {
	switch {
	case generation == 0 && view.IsRestoring:
		return api.ErrRestoring
	case generation == 0 && view.IsDiverged:
		return api.ErrUnavailable
	case generation != 0 && (!view.IsRestoring || view.Version.GetGeneration() != generation):
		return api.ErrRestoreEnded
	}
	return nil
}

// checkRun accepts a view whose run may store keys.
func checkRun(view *wire.View) error {
	if len(view.Imports) != 1 {
		return getImportError(view.Shard, wire.StatusImportUnknown)
	}
	return getImportError(view.Shard, view.Imports[0].Status)
}

func hasValue(record *wire.Record, value []byte) bool {
	if record.Value != nil {
		return record.Value.Digest == sha256.Sum256(value)
	}
	return bytes.Equal(record.Inline, value)
}

// selectEntries returns the entries to store over records, and what storing them does.
func (t *shardImport) selectEntries(records []wire.Record, view *wire.View, entries []importEntry) (selected []*importEntry, counts api.ImportResult, err error) {
	var run *wire.ImportView
	if t.request.RestoreGeneration == 0 {
		run = &view.Imports[0]
	}
	for position := range entries {
		entry := &entries[position]
		current, exists := findRecord(records, entry.Key)
		switch {
		case !exists && isDeletedDuringRun(run, entry.Key), isKeyKept(view, entry.Key, exists):
			continue
		case !exists:
			counts.CreatedCount++
		case run != nil && records[current].Version > run.Run.StartVersion:
			// An equal value is normally that of an earlier attempt. A restored one may be older or newer than the run.
			if hasValue(&records[current], entry.Value) {
				counts.StoredCount++
			} else if records[current].Version <= run.RestoredVersion && !t.request.IfAbsent {
				return nil, counts, fmt.Errorf("shard %d: %w", t.shard, api.ErrImportRestored)
			}
			continue
		case t.request.IfAbsent:
			continue
		case t.request.IsDelete || !hasValue(&records[current], entry.Value):
			counts.OverwrittenCount++
		}
		counts.StoredCount++
		selected = append(selected, entry)
	}
	return selected, counts, nil
}

func findRecord(records []wire.Record, key string) (position int, exists bool) {
	return slices.BinarySearchFunc(records, key, func(record wire.Record, key string) int { return strings.Compare(record.Key, key) })
}

func isDeletedDuringRun(run *wire.ImportView, key string) (isDeleted bool) {
	if run != nil {
		_, isDeleted = slices.BinarySearch(run.DeletedKeys, key)
	}
	return isDeleted
}

func (t *shardImport) commitEntries(r *rewrite, entries []importEntry) {
	m := t.maintainer
	selected, counts, err := t.selectEntries(r.records, r.view, entries)
	finish := func(err error) { t.finishSwap(len(entries), counts, err) }
	if len(selected) == 0 {
		finish(err)
		return
	}
	r.swap.ImportRun, r.swap.ImportFence = t.request.Run, t.request.Fence
	r.swap.ImportCounts = wire.ImportCounts{StoredCount: len(selected), CreatedCount: counts.CreatedCount, OverwrittenCount: counts.OverwrittenCount}
	// unproposed holds the values that no earlier swap refers to.
	var unproposed []*wire.Reference
	watermark := m.directory.GetDescriptor(t.shard).Watermark
	rpc.RunParallel(len(selected), importValueParallelism, func(position int, done func(error)) {
		entry := selected[position]
		if len(entry.Value) <= m.config.InlineValueSize || entry.reference != nil && entry.reference.Epoch >= watermark && !m.objects.HasInactiveHolder(entry.reference) {
			done(nil)
			return
		}
		operation := m.newImportOperation(t.shard)
		operation.IsFeedValue = true
		if len(selected) > importParallelism && len(entry.Value) <= valueBatchSize {
			// A batched put allows for the bytes of the others before it hedges.
			operation.SyncDelay = pstore.MinSyncDelay
		}
		m.objects.Put(operation, entry.Key, entry.Value, func(reference *wire.Reference, copySequences []wire.CopySequence, err error) {
			if entry.reference, entry.copySequences = reference, copySequences; err == nil {
				unproposed = append(unproposed, reference)
			}
			done(err)
		})
	}, func(err error) {
		if err != nil {
			m.objects.DeleteLater(t.shard, unproposed...)
			finish(err)
			return
		}
		r.addImportedRecords(selected, t.request.IsDelete)
		r.commitPages(finish)
	})
}

func (r *rewrite) addImportedRecords(entries []*importEntry, isDelete bool) {
	imported := make([]wire.Record, len(entries))
	for position, entry := range entries {
		imported[position] = wire.Record{Key: entry.Key, Version: r.view.Version + 1, IsTombstone: isDelete, Value: entry.reference}
		if entry.reference == nil {
			imported[position].Inline = entry.Value
		}
		r.copies.sequences = append(r.copies.sequences, entry.copySequences...)
		r.swap.ImportedKeys = append(r.swap.ImportedKeys, wire.HashKey(entry.Key))
	}
	r.swap.ImportedRecords = imported
	merged, replaced := page.MergeRecords(r.records, imported)
	r.records, r.superseded = merged, append(r.superseded, replaced...)
}

func (t *shardImport) finishSwap(entryCount int, counts api.ImportResult, err error) {
	switch {
	case err == nil:
		t.result.StoredCount += counts.StoredCount
		t.result.SkippedCount += entryCount - counts.StoredCount
		t.result.CreatedCount += counts.CreatedCount
		t.result.OverwrittenCount += counts.OverwrittenCount
		t.entries, t.rejectionCount, t.swapLimit = t.entries[entryCount:], 0, maxSwapEntries
		t.importNextPage()
	case !errors.Is(err, errSwapRejected):
		t.finish(err)
	case t.rejectionCount == maxSwapRejections:
		t.finish(api.ErrUnavailable)
	default:
		t.rejectionCount++
		t.swapLimit = max(1, entryCount/2)
		t.importNextPage()
	}
}
