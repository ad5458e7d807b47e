package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrNothingRestored marks the failure of a restore that has not changed the cluster.
var ErrNothingRestored = errors.New("nothing was restored")

// overwriteRunPrefix starts the ID of a run if any command of its job has had MayOverwrite. Other data is no reason to abort that job.
const overwriteRunPrefix = "overwrite-"

// RestoreOptions modify Restore.
type RestoreOptions struct {
	bulk.ImportOptions
	// MayOverwrite accepts a cluster with other data than the backup's.
	MayOverwrite bool
	// DeleteExtraKeys implies MayOverwrite, and deletes the keys that the backup lacks.
	DeleteExtraKeys bool
	// MayDropLostPages accepts that the keys of a lost page become absent if the backup lacks them. DeleteExtraKeys implies it.
	MayDropLostPages bool
	// Prefix is set only for RestorePrefix.
	Prefix string
	// Job is set only for Restore, and has its InputDigest.
	Job bulk.Job
}

// RestoreTotals describes a restore.
type RestoreTotals struct {
	bulk.ImportTotals
	Generation uint64 `json:"generation"`
	// ExtraKeyCount counts the keys that the cluster had and the backup lacks, DeletedCount included.
	ExtraKeyCount int64 `json:"extra_key_count"`
	DeletedCount  int64 `json:"deleted_count"`
	// WasImported reports that an earlier run had stored every key, so this one only opened the shards.
	WasImported bool       `json:"was_imported,omitempty"`
	LostRanges  LostRanges `json:"lost_ranges,omitempty"`
	// The remaining fields are set by the restore of one shard, from its publicapi.Salvage.
	IsStateKept     bool                 `json:"is_state_kept,omitempty"`
	UndecidedCount  uint64               `json:"undecided_count,omitempty"`
	UndecidedRanges []publicapi.KeyRange `json:"undecided_ranges,omitempty"`
}

type restorer struct {
	cluster bulk.Cluster
	summary Summary
	sorter  *shardsort.Sorter
	options RestoreOptions
	run     client.RestoreRun
	// previous is the cluster's record before run.
	previous client.RestoreRecord
	// isPartial is indexed by shard, and reports that an earlier run may have imported a part of its keys.
	isPartial  []bool
	lostRanges LostRanges
}

// Restore stores a verified backup, whose entries are in sorter. It closes every shard before it changes any, and
// opens them once all are complete. Every run starts a new generation, also one that resumes from a checkpoint.
// It refuses a job that has stored every key, which needs LastRestore.Complete.
func Restore(ctx context.Context, cluster bulk.Cluster, summary Summary, sorter *shardsort.Sorter, options RestoreOptions) (RestoreTotals, error) {
	options.MayOverwrite = options.MayOverwrite || options.DeleteExtraKeys
	job := &restorer{cluster: cluster, summary: summary, sorter: sorter, options: options}
	if err := job.prepareRun(ctx); err != nil {
		return RestoreTotals{}, fmt.Errorf("%w: %w", ErrNothingRestored, errors.Join(err, job.undoPreviousRun(ctx, err)))
	}
	totals, err := job.restoreShards(ctx)
	if err == nil {
		endRun(ctx, cluster, job.run)
	}
	return totals, explainForbidden(err)
}

// prepareRun selects job.run, and changes no key and no restore record.
func (job *restorer) prepareRun(ctx context.Context) error {
	record, err := getRestoreRecord(ctx, job.cluster)
	if err != nil {
		return err
	}
	states, err := getRestorableStates(ctx, job.cluster)
	if err != nil {
		return err
	}
	last := newLastRestore(record.Run, job.options)
	if err := last.checkNotImported(job.options.Job); err != nil {
		return err
	}
	job.previous = record
	name, hasOverwrite := job.options.Job.String(), job.options.MayOverwrite
	if last.Job.HasSameInput(job.options.Job) {
		name, hasOverwrite = record.Run.Job, hasOverwrite || strings.HasPrefix(record.Run.ID, overwriteRunPrefix)
	} else if err := checkNotReplaced(record, job.options.Job); err != nil {
		return err
	}
	job.run = newRun(record, max(job.summary.Generation, getMaxGeneration(states))+1, name, wire.RestoreClosing)
	job.run.DeletesExtraKeys, job.run.SourceIDs = job.options.DeleteExtraKeys, job.summary.formatSourceIDs()
	if hasOverwrite {
		job.run.ID = overwriteRunPrefix + job.run.ID
	}
	for _, state := range states {
		job.isPartial = append(job.isPartial, isPartlyImported(state, record.Run))
	}
	if slices.Contains(job.isPartial, true) {
		job.run.Phase = wire.RestoreImporting
	}
	if !slices.ContainsFunc(states, isRestoring) {
		if err := job.checkImportPossible(ctx, record, states); err != nil {
			return err
		}
	}
	if err = job.checkContent(ctx); err == nil && job.options.MayOverwrite {
		err = job.checkPages(ctx)
	}
	return err
}

// undoPreviousRun follows the refusal of prepareRun. If the same job was interrupted before it changed a key, and has now
// found other data, it reopens the shards. It returns an error if an earlier run keeps the cluster closed.
func (job *restorer) undoPreviousRun(ctx context.Context, refusal error) (err error) {
	previous := job.previous.Run
	if previous.Phase != wire.RestoreClosing && previous.Phase != wire.RestoreImporting {
		return nil
	}
	isSameJob := previous.Job == job.run.Job && !strings.HasPrefix(previous.ID, overwriteRunPrefix)
	if errors.Is(refusal, errOtherData) && isSameJob && previous.Phase == wire.RestoreClosing && job.run.Phase == wire.RestoreClosing {
		if _, err = abortRun(ctx, job.cluster, job.previous); err == nil {
			return nil
		}
	}
	return errors.Join(err, errors.New(`an earlier restore keeps the cluster closed: complete it, or open the shards as they are with "shiftkv backup abort-restore --accept-data-loss"`))
}

func getRestorableStates(ctx context.Context, cluster bulk.Cluster) ([]client.RestoreState, error) {
	if err := CheckTokenPrefix(cluster); err != nil {
		return nil, err
	}
	states, err := getRestoreStates(ctx, cluster)
	if shard := slices.IndexFunc(states, func(state client.RestoreState) bool { return state.IsReset }); shard >= 0 {
		err = fmt.Errorf("complete the restore with --shard %d first", shard)
	}
	return states, err
}

// closeShards compares again without MayOverwrite, because clients could write during the first comparison.
func (job *restorer) closeShards(ctx context.Context) error {
	cluster := job.cluster
	if err := commitPhase(ctx, cluster, job.run, job.run.Phase); err != nil {
		return err
	}
	err := cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) error {
		return cluster.Client.StartRestore(ctx, shard, job.run.Generation)
	})
	if err == nil && !job.options.MayOverwrite {
		err = job.checkContent(ctx)
	}
	if !errors.Is(err, errOtherData) || job.run.Phase != wire.RestoreClosing {
		return err
	}
	_, undoError := abortRun(ctx, cluster, client.RestoreRecord{Run: job.run, MaxGeneration: job.run.Generation})
	if undoError != nil {
		return errors.Join(err, undoError)
	}
	return fmt.Errorf("%w: %w", ErrNothingRestored, err)
}

func (job *restorer) finishShards(ctx context.Context) error {
	return job.cluster.RunShardRequests(ctx, func(ctx context.Context, shard int) error {
		return job.cluster.Client.FinishRestore(ctx, shard, job.run.Generation)
	})
}

func (job *restorer) restoreShards(ctx context.Context) (totals RestoreTotals, err error) {
	cluster := job.cluster
	totals.Generation, job.options.RestoreGeneration = job.run.Generation, job.run.Generation
	if err = job.closeShards(ctx); err == nil {
		err = commitPhase(ctx, cluster, job.run, wire.RestoreImporting)
	}
	if err == nil {
		totals.LostRanges, err = job.lostRanges, job.dropLostPages(ctx)
	}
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
	if totals.ExtraKeyCount == totals.DeletedCount {
		job.run.SourceChangeCount = job.summary.getChangeCount()
	}
	if err := commitPhase(ctx, cluster, job.run, wire.RestoreOpening); err != nil {
		return totals, err
	}
	return totals, job.finishShards(ctx)
}

// processExtraKeys counts the keys that the backup lacks, and with DeleteExtraKeys deletes them.
func (job *restorer) processExtraKeys(ctx context.Context) (int64, error) {
	var extraKeyCount atomic.Int64
	deletion := client.ImportOptions{IsDelete: true, RestoreGeneration: job.options.RestoreGeneration, RequestTimeout: job.cluster.RequestTimeout}
	err := job.visitExtraEntries(ctx, false, func(ctx context.Context, extra []client.Entry) (err error) {
		if extraKeyCount.Add(int64(len(extra))); job.options.DeleteExtraKeys {
			_, err = job.cluster.Client.Import(ctx, extra, deletion)
		}
		return err
	})
	return extraKeyCount.Load(), err
}

// checkFreedSpace refuses a restore onto full disks, unless it first deletes at least as many bytes as it stores.
func (job *restorer) checkFreedSpace(ctx context.Context) (err error) {
	var freedSize atomic.Int64
	if job.options.DeleteExtraKeys {
		err = job.visitExtraEntries(ctx, true, func(_ context.Context, extra []client.Entry) error {
			for _, entry := range extra {
				freedSize.Add(int64(entry.GetSize()))
			}
			return nil
		})
	}
	var storedSize int64
	if err == nil {
		err = job.sorter.VisitEntries(func(_ int, entry client.Entry) error {
			storedSize += int64(len(entry.Key) + len(entry.Value))
			return ctx.Err()
		})
	}
	if err == nil && freedSize.Load() < storedSize {
		return publicapi.ErrDiskFull.WithDetail("the restore would store %d bytes and delete %d; add space or delete keys first", storedSize, freedSize.Load())
	}
	return err
}

func (job *restorer) newScan(shard int, includeValues bool) client.ScanRequest {
	return client.ScanRequest{Shard: shard, Prefix: job.options.Prefix, IncludeValues: includeValues, IsForRestore: job.options.Prefix == ""}
}

// visitExtraEntries passes the entries whose keys the backup lacks to visit, concurrently.
func (job *restorer) visitExtraEntries(ctx context.Context, includeValues bool, visit func(context.Context, []client.Entry) error) error {
	return job.cluster.VisitShards(ctx, func(ctx context.Context, shard int) error {
		saved, err := job.newCursor(shard)
		if err != nil {
			return err
		}
		return job.cluster.ScanShard(ctx, job.newScan(shard, includeValues), func(entries []client.Entry) error {
			var extra []client.Entry
			for _, entry := range entries {
				if err := saved.seekKey(entry.Key); err != nil {
					return err
				}
				if saved.entry.Key != entry.Key {
					extra = append(extra, entry)
				}
			}
			return visit(ctx, extra)
		})
	})
}
