package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func getRestoreRecord(ctx context.Context, cluster bulk.Cluster) (record client.RestoreRecord, err error) {
	err = cluster.RunRequest(ctx, func(ctx context.Context) (err error) {
		record, err = cluster.Client.GetRestoreRecord(ctx)
		return err
	})
	return record, explainForbidden(err)
}

// newRun returns a run that the cluster accepts only while it has record.
func newRun(record client.RestoreRecord, minGeneration uint64, job string, phase wire.RestorePhase) client.RestoreRun {
	// The clock covers the generations that the source started after the backup.
	generation := max(minGeneration, record.MaxGeneration+1, publicapi.GetClockGeneration(record.ClusterTime.ToTime()))
	return client.RestoreRun{Generation: generation, ID: rand.Text(), Job: job, Phase: phase, Previous: record.Run.GetRevision()}
}

// isPartlyImported reports whether an earlier run may have imported a part of a shard's keys.
func isPartlyImported(state client.RestoreState, last client.RestoreRun) bool {
	return state.IsRestoring && (last.Phase == wire.RestoreImporting || state.Generation > last.Generation)
}

func commitPhase(ctx context.Context, cluster bulk.Cluster, run client.RestoreRun, phase wire.RestorePhase) error {
	run.Phase = phase
	return explainForbidden(cluster.RunRequest(ctx, func(ctx context.Context) error { return cluster.Client.UpdateRestoreRun(ctx, run) }))
}

// openShards opens the closed shards whose generation isSelected accepts, and returns their count. A shard that fails
// does not stop the others.
func openShards(ctx context.Context, cluster bulk.Cluster, isSelected func(shard int, generation uint64) bool) (int64, error) {
	var openedCount atomic.Int64
	var firstError atomic.Pointer[error]
	_ = cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) error { // Every call returns nil.
		state, err := cluster.Client.GetRestoreState(ctx, shard)
		switch {
		case state.IsReset:
			err = fmt.Errorf("complete the restore with --shard %d", shard)
		case state.IsRestoring && isSelected(shard, state.Generation):
			if err = cluster.Client.FinishRestore(ctx, shard, state.Generation); err == nil {
				openedCount.Add(1)
			}
		}
		if err != nil {
			firstError.CompareAndSwap(nil, new(fmt.Errorf("shard %d: %w", shard, err)))
		}
		return nil
	})
	if err := firstError.Load(); err != nil {
		return openedCount.Load(), explainForbidden(*err)
	}
	return openedCount.Load(), nil
}

// AbortRestore opens the shards that an incomplete restore has closed, and returns their count.
func AbortRestore(ctx context.Context, cluster bulk.Cluster) (int64, error) {
	if err := CheckTokenPrefix(cluster); err != nil {
		return 0, err
	}
	record, err := getRestoreRecord(ctx, cluster)
	if err != nil {
		return 0, err
	}
	return abortRun(ctx, cluster, record)
}

// abortRun changes nothing unless record is still the cluster's.
func abortRun(ctx context.Context, cluster bulk.Cluster, record client.RestoreRecord) (int64, error) {
	// A new run refuses the delayed requests of every earlier one.
	run := newRun(record, 0, abortedJob, cmp.Or(record.Run.Phase, wire.RestoreEnded))
	if record.Run.Job == "" {
		run.Job = ""
	}
	if err := commitPhase(ctx, cluster, run, run.Phase); err != nil {
		return 0, err
	}
	// A shard that a program of format 2 closed has no record.
	openedCount, err := openShards(ctx, cluster, func(_ int, generation uint64) bool {
		return run.Job == "" || generation < run.Generation
	})
	err = errors.Join(err, commitPhase(ctx, cluster, run, wire.RestoreEnded))
	if err != nil {
		err = fmt.Errorf("opened %d shards, but failed: %w", openedCount, err)
	}
	return openedCount, err
}
