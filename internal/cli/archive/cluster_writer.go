package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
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
	run     *bulk.Run
	// hasRunEnded leaves only the start versions of run valid.
	hasRunEnded bool
	// recreated has the entries to import. conditions has a byte that marks a deletion, and a WriteCondition, for each key in values.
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
	if w.run != nil && !w.hasRunEnded {
		_ = w.run.Discard(ctx) // A run without keys is harmless, and expires.
	}
	for _, sorter := range []*shardsort.Sorter{w.recreated, w.conditions, w.values} {
		if sorter != nil {
			sorter.Close()
		}
	}
}

// AddWrite implements UndoWriter.
func (w *ClusterWriter) AddWrite(entry client.Entry, outcome UndoOutcome, condition WriteCondition) error {
	if outcome == OutcomeRecreated {
		return w.recreated.Add(w.cluster.Sharding.GetShard(entry.Key), entry)
	}
	encoded := append(binary.BigEndian.AppendUint64([]byte{0}, condition.Version), condition.ValueHash...)
	if outcome == OutcomeDeleted {
		encoded[0] = 1
	}
	return cmp.Or(w.conditions.Add(1, client.Entry{Key: entry.Key, Value: encoded}), w.values.Add(1, entry))
}

// Finish implements UndoWriter. It imports first, because many deletions would end the run.
func (w *ClusterWriter) Finish(ctx context.Context, report ReportFunc) error {
	if err := errors.Join(w.recreated.Finish(), w.conditions.Finish(), w.values.Finish()); err != nil {
		return err
	}
	if w.conditions.GetEntryCount() > 0 {
		if err := w.run.AnnounceWrites(ctx); err != nil {
			return err
		}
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
				return w.undoKey(ctx, entry, condition.Value[0] == 1, WriteCondition{binary.BigEndian.Uint64(condition.Value[1:]), condition.Value[9:]}, report)
			})
		}
		return cmp.Or(err, ctx.Err())
	})
	return cmp.Or(group.Wait(), err)
}

func (w *ClusterWriter) recreateKeys(ctx context.Context, report ReportFunc) error {
	run := w.run
	w.hasRunEnded = true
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

func (w *ClusterWriter) undoKey(ctx context.Context, entry client.Entry, isDeletion bool, condition WriteCondition, report ReportFunc) error {
	outcome := OutcomeRestored
	if isDeletion {
		outcome = OutcomeDeleted
	}
	err := w.cluster.RunRequest(ctx, func(ctx context.Context) error {
		conflict := w.writeKey(ctx, entry, isDeletion, condition.Version)
		if !errors.Is(conflict, client.ErrConflict) {
			return conflict
		}
		current, err := w.cluster.Client.Get(ctx, entry.Key)
		isAbsent, hash := errors.Is(err, client.ErrNotFound), sha256.Sum256(current.Value)
		startVersion, startError := w.run.GetStartVersion(w.cluster.Sharding.GetShard(entry.Key))
		switch {
		case err != nil && !isAbsent || startError != nil:
			return cmp.Or(startError, err)
		case isAbsent == isDeletion && bytes.Equal(current.Value, entry.Value):
			// A delayed request of an interrupted undo has this effect.
			outcome = OutcomeUnchanged
			return nil
		case !isAbsent && current.Version <= startVersion && bytes.Equal(hash[:], condition.ValueHash):
			return w.writeKey(ctx, entry, isDeletion, current.Version)
		}
		return conflict
	})
	if errors.Is(err, client.ErrConflict) {
		outcome = OutcomeConflict
	} else if err != nil {
		return fmt.Errorf("write the key %q: %w", entry.Key, err)
	}
	return report(entry.Key, outcome)
}

func (w *ClusterWriter) writeKey(ctx context.Context, entry client.Entry, isDeletion bool, version uint64) (err error) {
	if isDeletion {
		// The key was absent before the undone writes, so a create-only token gains no right that it lacked then.
		_, err = w.cluster.Client.Delete(ctx, entry.Key, client.IfVersion(version), client.AllowRecreation())
	} else {
		_, err = w.cluster.Client.Put(ctx, entry.Key, entry.Value, client.IfVersion(version))
	}
	return err
}
