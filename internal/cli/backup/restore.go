package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// deleteParallelism bounds the deletions in progress in one shard.
const deleteParallelism = 8

// RestoreOptions modify Restore.
type RestoreOptions struct {
	bulk.ImportOptions
	// DeleteExtraKeys deletes the keys that the backup lacks, unless they were written in the new generation.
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
	cluster         bulk.Cluster
	sorter          *shardsort.Sorter
	deleteExtraKeys bool
	generation      uint64

	extraKeyCount, deletedCount atomic.Int64
}

// Restore stores a verified backup, whose entries are in sorter. Every run starts a new generation, also
// one that resumes from a checkpoint.
func Restore(ctx context.Context, cluster bulk.Cluster, summary Summary, sorter *shardsort.Sorter, options RestoreOptions) (RestoreTotals, error) {
	job := &restorer{cluster: cluster, sorter: sorter, deleteExtraKeys: options.DeleteExtraKeys}
	if err := job.startGeneration(ctx, summary); err != nil {
		return RestoreTotals{}, fmt.Errorf("start a new generation: %w", err)
	}
	// Extra keys go first, because scanning an empty cluster costs nothing.
	err := cluster.VisitShards(ctx, job.findExtraKeys)
	totals := RestoreTotals{Generation: job.generation, ExtraKeyCount: job.extraKeyCount.Load(), DeletedCount: job.deletedCount.Load()}
	if err == nil {
		totals.ImportTotals, err = cluster.Import(ctx, sorter, options.ImportOptions)
	}
	return totals, err
}

func (job *restorer) startGeneration(ctx context.Context, summary Summary) error {
	if err := checkTokenPrefix(job.cluster); err != nil {
		return err
	}
	current, err := getGeneration(ctx, job.cluster)
	if err != nil {
		return err
	}
	// The clock covers the generations that the source started after the backup.
	job.generation = max(summary.Generation+1, current+1, publicapi.GetClockGeneration(time.Now()))
	return explainForbidden(job.cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		return job.cluster.RunRequest(ctx, func(ctx context.Context) error {
			return job.cluster.Client.StartGeneration(ctx, shard, job.generation)
		})
	}))
}

// findExtraKeys merges the cluster's keys of one shard with the backup's.
func (job *restorer) findExtraKeys(ctx context.Context, shard int) error {
	reader, err := job.sorter.NewReader(shard, job.cluster.Parallelism)
	if err != nil {
		return err
	}
	var saved client.Entry
	addedCount := 1
	return job.cluster.ScanShard(ctx, client.ScanRequest{Shard: shard}, func(entries []client.Entry) error {
		var extraKeys []string
		for _, entry := range entries {
			for addedCount > 0 && saved.Key < entry.Key {
				if saved, addedCount, err = reader.ReadEntry(); err != nil {
					return err
				}
			}
			if saved.Key != entry.Key {
				extraKeys = append(extraKeys, entry.Key)
			}
		}
		job.extraKeyCount.Add(int64(len(extraKeys)))
		if !job.deleteExtraKeys {
			return nil
		}
		return job.deleteKeys(ctx, extraKeys)
	})
}

func (job *restorer) deleteKeys(ctx context.Context, keys []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deleteParallelism)
	for _, key := range keys {
		group.Go(func() error {
			err := job.cluster.RunRequest(ctx, func(ctx context.Context) error { return job.deleteOldKey(ctx, key) })
			if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrConflict) {
				return fmt.Errorf("delete key %q: %w", key, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (job *restorer) deleteOldKey(ctx context.Context, key string) error {
	metadata, err := job.cluster.Client.Head(ctx, key)
	if err != nil || metadata.Version>>publicapi.GenerationShift >= job.generation {
		return err
	}
	if _, err = job.cluster.Client.Delete(ctx, key, client.IfVersion(metadata.Version)); err == nil {
		job.deletedCount.Add(1)
	}
	return err
}
