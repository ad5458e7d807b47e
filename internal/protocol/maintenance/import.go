package maintenance

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// importShardParallelism bounds the shards that one request imports into at a time.
	importShardParallelism = 4
	// maxSwapEntries bounds the keys of one swap, and so the size of its log entry.
	maxSwapEntries = 4096
	// maxSwapRejections bounds the consecutive rejections of one shard's swaps.
	maxSwapRejections = 16
)

// shardImport imports one shard's entries in key order, with one swap for each page that they fall in.
// A swap is rejected if the page or any of its keys changed after the view, so each one is atomic at its
// commit, and safe beside live writes.
type shardImport struct {
	maintainer *Maintainer
	shard      wire.ShardID
	id         wire.WriteID
	ifAbsent   bool
	// mayRestore allows the import into a shard that is being restored.
	mayRestore bool
	entries    []importEntry
	// swapLimit is the number of entries to try in the next swap. A rejection halves it.
	swapLimit      int
	rejectionCount int
	authorize      func(done func(wire.Version, error))
	result         *api.ImportResult
	done           func(error)
}

type importEntry struct {
	api.ImportEntry
	// reference is set once the value is in the p-store, so that a rejected swap does not store it again.
	reference *wire.Reference
}

// Import stores request. authorize returns a catalog version at which the request is allowed; its second
// and later calls follow a rejection, and must refresh the catalog.
func (m *Maintainer) Import(request api.ImportRequest, authorize func(isRetry bool, done func(wire.Version, error)), done func(api.ImportResult, error)) {
	byShard := map[wire.ShardID][]importEntry{}
	for _, entry := range slices.Backward(request.Entries) {
		shard := wire.GetShard(entry.Key, m.directory.GetShardCount())
		byShard[shard] = append(byShard[shard], importEntry{ImportEntry: entry})
	}
	shards := slices.Sorted(maps.Keys(byShard))
	_, adminError := m.directory.Catalog.Authorize(request.TokenHash, wire.RoleAdmin)
	var result api.ImportResult
	rpc.RunParallel(len(shards), importShardParallelism, func(position int, done func(error)) {
		entries := byShard[shards[position]]
		slices.SortStableFunc(entries, func(first, second importEntry) int { return strings.Compare(first.Key, second.Key) })
		task := &shardImport{
			maintainer: m, shard: shards[position], id: request.ID, ifAbsent: request.IfAbsent, swapLimit: maxSwapEntries, result: &result, done: done,
			mayRestore: adminError == nil && !request.IfAbsent,
			entries:    slices.CompactFunc(entries, func(first, second importEntry) bool { return first.Key == second.Key }),
		}
		task.authorize = func(done func(wire.Version, error)) { authorize(task.rejectionCount > 0, done) }
		task.cancelAttempts(request.CancelIDs)
	}, func(err error) { done(result, err) })
}

// cancelAttempts stops earlier attempts before this one starts. One that resumed later would take a fresh
// view, and overwrite writes that were acknowledged after the import.
func (t *shardImport) cancelAttempts(ids []wire.WriteID) {
	m := t.maintainer
	rpc.RunParallel(len(ids), importParallelism, func(position int, done func(error)) {
		command := wire.Command{Cancel: &wire.Cancel{ID: ids[position]}}
		m.groups.Propose(t.shard, wire.ClassMaintenance, command, m.newOperation(t.shard).Deadline, func(result wire.Result, err error) {
			if err == nil && result.Status != wire.StatusCancelled && result.Status != wire.StatusIDExpired {
				err = api.ErrUnavailable
			}
			done(err)
		})
	}, func(err error) {
		if err != nil {
			t.done(err)
		} else {
			t.importNextPage()
		}
	})
}

func (t *shardImport) importNextPage() {
	if len(t.entries) == 0 {
		t.done(nil)
		return
	}
	t.authorize(func(catalogVersion wire.Version, err error) {
		if err != nil {
			t.done(err)
			return
		}
		t.loadPage(func(r *rewrite, entries []importEntry, err error) {
			if err != nil {
				t.done(err)
				return
			}
			r.swap.CatalogVersion, r.swap.ImportID, r.parallelism = catalogVersion, t.id, importParallelism
			t.commitEntries(r, entries)
		})
	})
}

// loadPage loads the page of the first entry, and returns the entries for the next swap.
func (t *shardImport) loadPage(done func(*rewrite, []importEntry, error)) {
	m := t.maintainer
	m.groups.GetView(t.shard, t.entries[0].Key, 0, m.newOperation(t.shard).Deadline, func(view *wire.View, err error) {
		if err == nil && view.IsRestoring && !t.mayRestore {
			err = api.ErrUnavailable
		}
		if err != nil {
			done(nil, nil, err)
			return
		}
		count := 1
		for count < min(t.swapLimit, len(t.entries)) && (view.End == "" || t.entries[count].Key < view.End) {
			count++
		}
		m.loadRewrite(view, func(r *rewrite, err error) { done(r, t.entries[:count], err) })
	})
}

func (t *shardImport) commitEntries(r *rewrite, entries []importEntry) {
	m := t.maintainer
	var selected []*importEntry
	for position := range entries {
		_, exists := slices.BinarySearchFunc(r.records, entries[position].Key, func(record wire.Record, key string) int { return strings.Compare(record.Key, key) })
		if !exists || !t.ifAbsent {
			selected = append(selected, &entries[position])
		}
	}
	finish := func(err error) { t.finishSwap(len(entries), len(selected), err) }
	if len(selected) == 0 {
		finish(nil)
		return
	}
	watermark := m.directory.GetDescriptor(t.shard).Watermark
	rpc.RunParallel(len(selected), importParallelism, func(position int, done func(error)) {
		entry := selected[position]
		if len(entry.Value) <= m.config.InlineValueSize || entry.reference != nil && entry.reference.Epoch >= watermark {
			done(nil)
			return
		}
		m.objects.Put(m.newOperation(t.shard), entry.Key, entry.Value, func(reference *wire.Reference, err error) {
			entry.reference = reference
			done(err)
		})
	}, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		r.addImportedRecords(selected)
		r.commitPages(finish)
	})
}

func (r *rewrite) addImportedRecords(entries []*importEntry) {
	imported := make([]wire.Record, len(entries))
	for position, entry := range entries {
		imported[position] = wire.Record{Key: entry.Key, Version: r.view.Version + 1, Value: entry.reference}
		if entry.reference == nil {
			imported[position].Inline = entry.Value
		}
		r.swap.ImportedKeys = append(r.swap.ImportedKeys, wire.HashKey(entry.Key))
	}
	merged, replaced := index.MergeRecords(r.records, imported)
	r.records, r.superseded = merged, append(r.superseded, replaced...)
}

func (t *shardImport) finishSwap(entryCount, storedCount int, err error) {
	switch {
	case err == nil:
		t.result.StoredCount += storedCount
		t.result.SkippedCount += entryCount - storedCount
		t.entries, t.rejectionCount, t.swapLimit = t.entries[entryCount:], 0, maxSwapEntries
		t.importNextPage()
	case !errors.Is(err, errSwapRejected):
		t.done(err)
	case t.rejectionCount == maxSwapRejections:
		t.done(api.ErrUnavailable)
	default:
		t.rejectionCount++
		t.swapLimit = max(1, entryCount/2)
		t.importNextPage()
	}
}
