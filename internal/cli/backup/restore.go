package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// ErrNothingRestored marks the failure of a restore that has not changed the cluster.
var ErrNothingRestored = errors.New("nothing was restored")

// RestoreOptions modify Restore.
type RestoreOptions struct {
	bulk.ImportOptions
	// MayOverwrite accepts a cluster with other data than the backup's.
	MayOverwrite bool
	// DeleteExtraKeys implies MayOverwrite, and deletes the keys that the backup lacks.
	DeleteExtraKeys bool
}

// RestoreTotals describes a restore.
type RestoreTotals struct {
	bulk.ImportTotals
	Generation uint64 `json:"generation"`
	// ExtraKeyCount counts the keys that the cluster had and the backup lacks, DeletedCount included.
	ExtraKeyCount int64 `json:"extra_key_count"`
	DeletedCount  int64 `json:"deleted_count"`
}

type restorer struct {
	cluster bulk.Cluster
	sorter  *shardsort.Sorter
	options RestoreOptions
}

// Restore stores a verified backup, whose entries are in sorter. It closes every shard before it changes any, and
// opens them once all are complete. Every run starts a new generation, also one that resumes from a checkpoint.
func Restore(ctx context.Context, cluster bulk.Cluster, summary Summary, sorter *shardsort.Sorter, options RestoreOptions) (RestoreTotals, error) {
	options.MayOverwrite = options.MayOverwrite || options.DeleteExtraKeys
	job := &restorer{cluster: cluster, sorter: sorter, options: options}
	states, err := getRestorableStates(ctx, cluster)
	if err == nil {
		err = job.checkContent(ctx, summary, states)
	}
	if err != nil {
		return RestoreTotals{}, fmt.Errorf("%w: %w", ErrNothingRestored, err)
	}
	// The clock covers the generations that the source started after the backup.
	job.options.RestoreGeneration = max(summary.Generation+1, getMaxGeneration(states)+1, publicapi.GetClockGeneration(time.Now()))
	totals, err := job.restoreShards(ctx)
	return totals, explainForbidden(err)
}

func getRestorableStates(ctx context.Context, cluster bulk.Cluster) ([]client.RestoreState, error) {
	if err := checkTokenPrefix(cluster); err != nil {
		return nil, err
	}
	states, err := getRestoreStates(ctx, cluster)
	if shard := slices.IndexFunc(states, func(state client.RestoreState) bool { return state.IsReset }); shard >= 0 {
		err = fmt.Errorf("complete the restore with --shard %d first", shard)
	}
	return states, err
}

func (job *restorer) restoreShards(ctx context.Context) (totals RestoreTotals, err error) {
	cluster := job.cluster
	totals.Generation = job.options.RestoreGeneration
	err = cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) error {
		return cluster.Client.StartRestore(ctx, shard, totals.Generation)
	})
	if err != nil {
		return totals, err
	}
	// Extra keys go first, because scanning an empty cluster costs nothing.
	if totals.ExtraKeyCount, err = job.processExtraKeys(ctx); err != nil {
		return totals, err
	}
	if job.options.DeleteExtraKeys {
		totals.DeletedCount = totals.ExtraKeyCount
	}
	if totals.ImportTotals, err = cluster.Import(ctx, job.sorter, job.options.ImportOptions); err != nil {
		return totals, err
	}
	return totals, cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) error {
		return cluster.Client.FinishRestore(ctx, shard, totals.Generation)
	})
}

// processExtraKeys counts the keys that the backup lacks, and with DeleteExtraKeys deletes them.
func (job *restorer) processExtraKeys(ctx context.Context) (int64, error) {
	var extraKeyCount atomic.Int64
	deletion := client.ImportOptions{IsDelete: true, RestoreGeneration: job.options.RestoreGeneration, RequestTimeout: job.cluster.RequestTimeout}
	err := job.cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		saved, err := job.newCursor(shard)
		if err != nil {
			return err
		}
		return job.cluster.ScanShard(ctx, client.ScanRequest{Shard: shard, IsForRestore: true}, func(entries []client.Entry) (err error) {
			var extra []client.Entry
			for _, entry := range entries {
				if err := saved.seekKey(entry.Key); err != nil {
					return err
				}
				if saved.entry.Key != entry.Key {
					extra = append(extra, entry)
				}
			}
			if extraKeyCount.Add(int64(len(extra))); job.options.DeleteExtraKeys {
				_, err = job.cluster.Client.Import(ctx, extra, deletion)
			}
			return err
		})
	})
	return extraKeyCount.Load(), err
}

// AbortRestore opens the shards that an incomplete restore has closed, and returns their count.
func AbortRestore(ctx context.Context, cluster bulk.Cluster) (int64, error) {
	states, err := getRestorableStates(ctx, cluster)
	if err != nil {
		return 0, err
	}
	var openedCount atomic.Int64
	err = cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) error {
		if !states[shard].IsRestoring {
			return nil
		}
		openedCount.Add(1)
		return cluster.Client.FinishRestore(ctx, shard, states[shard].Generation)
	})
	return openedCount.Load(), explainForbidden(err)
}
