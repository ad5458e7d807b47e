package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// abortedJob replaces the job of a restore that has ended without storing every key.
const abortedJob = "aborted"

// LastRestore is the cluster's last restore of all shards.
type LastRestore struct {
	// Job is zero if no command can repeat it.
	Job bulk.Job
	// ReadAt is the cluster time of GetLastRestore.
	ReadAt time.Time
	run    client.RestoreRun
	// addsOverwrite means that this command has --overwrite, and that of run lacked it.
	addsOverwrite bool
}

// GetLastRestore returns what a restore with options may repeat.
func GetLastRestore(ctx context.Context, cluster bulk.Cluster, options RestoreOptions) (LastRestore, error) {
	if err := CheckTokenPrefix(cluster); err != nil {
		return LastRestore{}, err
	}
	record, err := getRestoreRecord(ctx, cluster)
	last := newLastRestore(record.Run, options)
	last.ReadAt = record.ClusterTime.ToTime()
	return last, err
}

// newLastRestore treats an added --overwrite as another job once the restore has ended. Until every key is stored, both
// meanings have one result. In between it is ambiguous, and Complete refuses it.
func newLastRestore(run client.RestoreRun, options RestoreOptions) LastRestore {
	addsOverwrite := (options.MayOverwrite || options.DeleteExtraKeys) && !strings.HasPrefix(run.ID, overwriteRunPrefix)
	if run.Phase == wire.RestoreEnded && addsOverwrite {
		return LastRestore{run: run}
	}
	return LastRestore{Job: bulk.ParseJob(run.Job), run: run, addsOverwrite: addsOverwrite}
}

// IsInProgress reports that shards may be closed.
func (last LastRestore) IsInProgress() bool {
	return last.run.Phase != 0 && last.run.Phase != wire.RestoreEnded
}

// IsImported reports that the restore is that of job, and has stored every key. Clients may have written since.
func (last LastRestore) IsImported(job bulk.Job) bool {
	return last.run.Phase >= wire.RestoreOpening && last.Job.HasSameInput(job)
}

// Complete needs IsImported. It opens the remaining shards, or returns the result of bulk.Job.NewRepetitionError.
func (last LastRestore) Complete(ctx context.Context, cluster bulk.Cluster) (RestoreTotals, error) {
	totals := RestoreTotals{Generation: last.run.Generation, WasImported: true}
	if last.addsOverwrite {
		return totals, fmt.Errorf("%w: the restore of %s without --overwrite has stored every key, and clients may have written since. "+
			"To complete it and keep those writes, omit --overwrite. %s", ErrNothingRestored, last.Job.FormatStart(), bulk.NewJobAdvice)
	}
	states, err := getRestorableStates(ctx, cluster)
	if err != nil {
		return totals, err
	}
	// If every shard is open, the earlier process may have succeeded, whether or not it has recorded wire.RestoreEnded.
	var refusal error
	if !slices.ContainsFunc(states, isRestoring) {
		result := last.newRepetitionError(ctx, cluster, states)
		if last.run.Phase == wire.RestoreEnded {
			return totals, result
		}
		if _, isComplete := errors.AsType[bulk.CompleteJobError](result); !isComplete {
			refusal = result
		}
	}
	if _, err := openShards(ctx, cluster, func(_ int, generation uint64) bool { return generation <= last.run.Generation }); err != nil {
		return totals, err
	}
	endRun(ctx, cluster, last.run)
	return totals, refusal
}

// newRepetitionError returns the result of repeating the restore while the shards, which have states, are all open.
func (last LastRestore) newRepetitionError(ctx context.Context, cluster bulk.Cluster, states []client.RestoreState) error {
	if slices.ContainsFunc(states, func(state client.RestoreState) bool { return state.Generation > last.run.Generation }) {
		return last.Job.NewRepetitionError(time.Now(), "a shard has been reset or recovered since, and may have lost its keys")
	}
	return cluster.NewRepetitionError(ctx, last.Job)
}

// endRun follows the opening of every shard. The restore is complete also if it fails.
func endRun(ctx context.Context, cluster bulk.Cluster, run client.RestoreRun) {
	_ = commitPhase(context.WithoutCancel(ctx), cluster, run, wire.RestoreEnded)
}

// checkNotImported refuses a new run that would erase the writes since an earlier one of the same job has opened the shards.
func (last LastRestore) checkNotImported(job bulk.Job) error {
	switch {
	case last.IsImported(job):
		return errors.New("another process has stored every key of this job meanwhile: repeat the command")
	case last.run.Phase == wire.RestoreOpening && last.Job.Command == 0 && last.run.Job != abortedJob:
		return errors.New(`the restore of another release has stored every key, and clients may have written since: ` +
			`"shiftkv backup abort-restore --accept-data-loss" opens the remaining shards, and loses nothing in this case`)
	}
	return nil
}

// checkNotReplaced refuses job if another command has ended or followed it, because clients may have written since.
func checkNotReplaced(record client.RestoreRecord, job bulk.Job) error {
	for _, run := range slices.Backward(record.ReplacedRuns) {
		// The repetition of a restore without --overwrite erases nothing.
		if replaced := bulk.ParseJob(run.Job); strings.HasPrefix(run.RunID, overwriteRunPrefix) && replaced.MayHaveSameInput(job) {
			return fmt.Errorf(`the same command has started a job at %s, but another restore has followed it, or "backup abort-restore" or the move to this cluster has ended it. %s`,
				replaced.FormatStart(), bulk.NewJobAdvice)
		}
	}
	return nil
}
