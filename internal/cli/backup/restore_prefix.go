package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
)

// RestorePrefix stores the entries of a finished sorter, which are those of a verified backup under options.Prefix, and ends run.
// It closes no shard, and keeps every write and deletion since the start of run.
func RestorePrefix(ctx context.Context, cluster bulk.Cluster, run *bulk.Run, summary Summary, sorter *shardsort.Sorter, options RestoreOptions) (totals RestoreTotals, err error) {
	options.MayOverwrite = options.MayOverwrite || options.DeleteExtraKeys
	job := &restorer{cluster: cluster, summary: summary, sorter: sorter, options: options, isPartial: make([]bool, cluster.Sharding.ShardCount+1)}
	// An earlier process that may have stored keys has passed this check, and later writes are no reason to stop.
	if recorded, _ := run.GetJob(); recorded.InputDigest == 0 {
		if err := job.checkContent(ctx); errors.Is(err, errOtherData) {
			return totals, errors.Join(fmt.Errorf("%w: %w", ErrNothingRestored, err), run.Discard(ctx))
		} else if err != nil {
			return totals, fmt.Errorf("%w: %w", ErrNothingRestored, run.Fail(ctx, &totals.ImportTotals, err))
		}
	}
	imported, err := run.ImportAndDelete(ctx, sorter, options.ImportOptions, func() (_ bool, err error) {
		totals.ExtraKeyCount, totals.DeletedCount, err = job.deleteUnchangedKeys(ctx, run)
		return options.DeleteExtraKeys && totals.DeletedCount < totals.ExtraKeyCount, err
	})
	totals.ImportTotals = imported
	return totals, err
}

// deleteUnchangedKeys counts the keys that the backup lacks, and with DeleteExtraKeys deletes those from before the start of run.
func (job *restorer) deleteUnchangedKeys(ctx context.Context, run *bulk.Run) (_, _ int64, err error) {
	cluster, options := job.cluster, job.options
	var extraKeyCount, deletedCount atomic.Int64
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(bulk.MaxConcurrentWrites)
	err = job.visitExtraEntries(ctx, false, func(_ context.Context, extra []client.Entry) error {
		if extraKeyCount.Add(int64(len(extra))); !options.DeleteExtraKeys {
			return nil
		}
		for _, entry := range extra {
			deletions.Go(func() error {
				return cluster.RunRequest(ctx, func(ctx context.Context) error {
					return deleteUnchangedKey(ctx, cluster, run, entry.Key, &deletedCount)
				})
			})
		}
		return nil
	})
	err = cmp.Or(deletions.Wait(), err)
	return extraKeyCount.Load(), deletedCount.Load(), err
}

// deleteUnchangedKey keeps a key that was written after the start of run.
func deleteUnchangedKey(ctx context.Context, cluster bulk.Cluster, run *bulk.Run, key string, deletedCount *atomic.Int64) error {
	startVersion, err := run.GetStartVersion(cluster.Sharding.GetShard(key))
	if err != nil {
		return err
	}
	current, err := cluster.Client.Head(ctx, key)
	if err == nil && current.Version <= startVersion {
		if _, err = cluster.Client.Delete(ctx, key, client.IfVersion(current.Version), client.AllowRecreation()); err == nil {
			deletedCount.Add(1)
		}
	}
	if err == nil || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrConflict) {
		return nil
	}
	return fmt.Errorf("delete the key %q: %w", key, err)
}
