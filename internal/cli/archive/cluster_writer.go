package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
)

// ClusterWriter is the UndoWriter of a cluster.
//
// An absent key has no version, so "If-None-Match: *" would undo a deletion that another token repeats meanwhile. An import
// run skips every key that was written or deleted after its start. So the run starts before the undo reads the end of the
// feed, and recreates the deleted keys. The other keys get conditional writes.
type ClusterWriter struct {
	cluster bulk.Cluster
	// run is nil once it has ended.
	run *bulk.Run
	// recreated has the entries to import. conditions has a version and an outcome for each key in values.
	recreated, conditions, values *shardsort.Sorter
}

// NewClusterWriter starts an import run. The caller must call Close.
func NewClusterWriter(ctx context.Context, cluster bulk.Cluster, temporaryDirectory string) (_ *ClusterWriter, err error) {
	w := &ClusterWriter{cluster: cluster}
	// The conditional writes stay in key order, which spreads them over the shards.
	for sorter, shardCount := range map[**shardsort.Sorter]int{&w.recreated: cluster.Sharding.ShardCount, &w.conditions: 1, &w.values: 1} {
		if err == nil {
			*sorter, err = shardsort.New(shardsort.Config{ShardCount: shardCount, MemorySize: sortMemorySize, TemporaryDirectory: temporaryDirectory})
		}
	}
	if err == nil {
		w.run, err = cluster.OpenRun(ctx, bulk.RunOptions{Action: bulk.ImportAction})
	}
	if err != nil {
		w.Close(ctx)
		return nil, err
	}
	return w, nil
}

// Close ends the run, unless Finish has.
func (w *ClusterWriter) Close(ctx context.Context) {
	if w.run != nil {
		_ = w.run.Discard(ctx) // A run without keys is harmless, and expires.
	}
	for _, sorter := range []*shardsort.Sorter{w.recreated, w.conditions, w.values} {
		if sorter != nil {
			sorter.Close()
		}
	}
}

// AddWrite implements UndoWriter.
func (w *ClusterWriter) AddWrite(entry client.Entry, outcome UndoOutcome, version uint64) error {
	if outcome == OutcomeRecreated {
		return w.recreated.Add(w.cluster.Sharding.GetShard(entry.Key), entry)
	}
	condition := append(binary.BigEndian.AppendUint64(nil, version), outcome...)
	return cmp.Or(w.conditions.Add(1, client.Entry{Key: entry.Key, Value: condition}), w.values.Add(1, entry))
}

// Finish implements UndoWriter. It imports first, because many deletions would end the run.
func (w *ClusterWriter) Finish(ctx context.Context, report ReportFunc) error {
	if err := errors.Join(w.recreated.Finish(), w.conditions.Finish(), w.values.Finish()); err != nil {
		return err
	}
	if err := w.recreateKeys(ctx, report); err != nil {
		return err
	}
	values, err := w.values.NewReader(1, 1)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulk.MaxConcurrentWrites)
	err = w.conditions.VisitEntries(func(_ int, condition client.Entry) error {
		entry, _, err := values.ReadEntry()
		if err == nil {
			group.Go(func() error {
				return w.writeKey(ctx, entry, UndoOutcome(condition.Value[8:]), binary.BigEndian.Uint64(condition.Value), report)
			})
		}
		return cmp.Or(err, ctx.Err())
	})
	return cmp.Or(group.Wait(), err)
}

func (w *ClusterWriter) recreateKeys(ctx context.Context, report ReportFunc) error {
	run := w.run
	w.run = nil
	if w.recreated.GetEntryCount() == 0 {
		return run.Discard(ctx)
	}
	totals, err := run.Import(ctx, w.recreated, bulk.ImportOptions{IfAbsent: true, Checkpoint: run.Checkpoint, ReportProgress: func(int) {}})
	if err != nil {
		return fmt.Errorf("recreate the deleted keys: %w", err)
	}
	// An import only counts the keys that it skips.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulk.MaxConcurrentWrites)
	err = w.recreated.VisitEntries(func(_ int, entry client.Entry) error {
		if totals.SkippedCount == 0 {
			return report(entry.Key, OutcomeRecreated)
		}
		group.Go(func() error { return w.checkRecreatedKey(ctx, entry, report) })
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err)
}

func (w *ClusterWriter) checkRecreatedKey(ctx context.Context, entry client.Entry, report ReportFunc) error {
	return w.cluster.RunRequest(ctx, func(ctx context.Context) error {
		switch item, err := w.cluster.Client.Get(ctx, entry.Key); {
		case err == nil && bytes.Equal(item.Value, entry.Value):
			return report(entry.Key, OutcomeRecreated)
		case err == nil || errors.Is(err, client.ErrNotFound):
			return report(entry.Key, OutcomeConflict)
		default:
			return fmt.Errorf("read the key %q: %w", entry.Key, err)
		}
	})
}

func (w *ClusterWriter) writeKey(ctx context.Context, entry client.Entry, outcome UndoOutcome, version uint64, report ReportFunc) error {
	err := w.cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
		if outcome == OutcomeDeleted {
			// The key was absent before the undone writes, so a create-only token gains no right that it lacked then.
			_, err = w.cluster.Client.Delete(ctx, entry.Key, client.IfVersion(version), client.AllowRecreation())
		} else {
			_, err = w.cluster.Client.Put(ctx, entry.Key, entry.Value, client.IfVersion(version))
		}
		return err
	})
	if errors.Is(err, client.ErrConflict) {
		outcome = OutcomeConflict
	} else if err != nil {
		return fmt.Errorf("write the key %q: %w", entry.Key, err)
	}
	return report(entry.Key, outcome)
}
