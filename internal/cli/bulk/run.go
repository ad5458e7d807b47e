package bulk

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
)

// RunAction is a method of client.Client that sends a command of an import run to its shards.
type RunAction func(context.Context, *client.ImportRun) (client.ImportRunStatus, error)

// SendRunAction calls action with the timeout of one request.
func (cluster Cluster) SendRunAction(ctx context.Context, action RunAction, run *client.ImportRun) (client.ImportRunStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, cluster.RequestTimeout)
	defer cancel()
	return action(ctx, run)
}

// sendCleanupAction is SendRunAction with a short timeout, even if ctx has ended.
func (cluster Cluster) sendCleanupAction(ctx context.Context, action RunAction, run *client.ImportRun) (client.ImportRunStatus, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.ImportCleanupTimeout)
	defer cancel()
	return cluster.SendRunAction(ctx, action, run)
}

// StartImport starts run in its shards, and then calls publishID. Until that succeeds, nobody can send keys with the ID.
func (cluster Cluster) StartImport(ctx context.Context, run *client.ImportRun, publishID func(client.ImportRunStatus) error) error {
	status, err := cluster.SendRunAction(ctx, cluster.Client.OpenImportRun, run)
	if err == nil {
		err = publishID(status)
	}
	if err != nil {
		_, _ = cluster.sendCleanupAction(ctx, cluster.Client.AbortImportRun, run) // A run without keys is harmless, and expires.
	}
	return err
}

// RunOptions describe one command that imports keys.
type RunOptions struct {
	// ID, unless empty, names an import that another command has started, and that another will end.
	ID string
	// Action names what the checkpoint is valid for. It starts with ImportAction.
	Action                    string
	InputPath, CheckpointPath string
	// Job, unless zero, lets a repetition find the run.
	Job Job
	// IsSameInput is the operator's statement that a command which has not read its file to the end had this content.
	IsSameInput bool
}

// Run is one process's use of an import run, from before it reads its input until its result.
type Run struct {
	Checkpoint *Checkpoint

	cluster Cluster
	// run is replaced and never modified once its renewal has started. A repetition may have no ID until SelectJob.
	run *client.ImportRun
	// isOwner means that this command starts and ends the run, which no other input shares.
	isOwner bool
	// isResumed means that an earlier process has saved the checkpoint, or recorded the job.
	isResumed bool
	// recordsJobs is that of jobList, and isSameInput that of RunOptions.
	recordsJobs, isSameInput bool
	// job is as the cluster has it. selected describes this process's input, and has the fields that Import appends to job.
	job, selected Job
	// initialStatus counts the keys that earlier processes have stored.
	initialStatus client.ImportRunStatus
	stopRenewal   context.CancelFunc
}

// OpenRun joins the import that options, its checkpoint or its job names, or else starts one. A new checkpoint is saved only
// once every shard has the run. After a success, the caller must call Import, Fail or Discard, and with a job first SelectJob.
func (cluster Cluster) OpenRun(ctx context.Context, options RunOptions) (*Run, error) {
	if options.ID != "" {
		options.Action, options.Job = options.Action+" --id "+options.ID, Job{}
	}
	checkpoint, isResumed, err := loadCheckpoint(options.CheckpointPath, fmt.Sprintf("%s, part %s, into cluster %s", options.Action, cluster.Part, cluster.Sharding.ClusterID))
	if err == nil {
		err = checkpoint.checkInputSource(options.InputPath, options.Job.Source.getNumber())
	}
	run := &Run{
		Checkpoint: checkpoint, cluster: cluster, run: &client.ImportRun{Shards: cluster.Sharding.ListShards()},
		isOwner: options.ID == "", isResumed: isResumed, isSameInput: options.IsSameInput, job: options.Job, selected: options.Job, stopRenewal: func() {},
	}
	var list jobList
	if err == nil {
		list, err = cluster.listJobs(ctx, run.run.Shards)
	}
	switch run.recordsJobs = list.recordsJobs; {
	case err != nil:
	case options.ID != "":
		if listed, _ := list.findID(options.ID); list.recordsJobs && (listed.Job == "" || strings.HasPrefix(listed.Job, partsBegun)) {
			run.run.Job = partsBegun
		}
		run.run.ID = options.ID
		err = run.resumeImport(ctx, func(refusal error) error { return refusal })
	case checkpoint.state.ImportID != "":
		listed, _ := list.findID(checkpoint.state.ImportID)
		run.job, run.run.ID, run.run.Fence = listed.job, checkpoint.state.ImportID, max(checkpoint.state.Fence, listed.Fence)+1
		err = run.resumeImport(ctx, func(refusal error) error {
			// Unlike abortImport, this keeps the record of the job, which refuses a repetition without the checkpoint.
			_, _ = cluster.sendCleanupAction(ctx, cluster.Client.AbortImportRun, run.run) // After an error, the run expires.
			if run.hasJob() {
				return fmt.Errorf("%w. The same input also needs --job with a new name", checkpoint.newRefusal(refusal))
			}
			return checkpoint.newRefusal(refusal)
		})
	default:
		err = run.openJob(ctx, list)
	}
	if err != nil {
		return nil, err
	}
	return run, nil
}

func (run *Run) startImport(ctx context.Context, id string) error {
	if run.run = (&client.ImportRun{ID: id, Shards: run.run.Shards}); run.hasJob() {
		run.run.Job = run.job.String()
	} else {
		run.run.IsTransient = run.Checkpoint.path == ""
	}
	return run.cluster.StartImport(ctx, run.run, func(status client.ImportRunStatus) error { return run.joinImport(ctx, status) })
}

// abortImport also discards the job, so the next command is a new one. It needs no result, because a run without keys is
// harmless, and expires.
func (run *Run) abortImport(ctx context.Context) {
	run.stopRenewal()
	discarded := *run.run
	if run.hasJob() {
		discarded.Job = run.job.String()
	}
	_, _ = run.cluster.sendCleanupAction(ctx, run.cluster.Client.AbortImportRun, &discarded)
}

// joinImport saves the checkpoint, and keeps the run open.
func (run *Run) joinImport(ctx context.Context, status client.ImportRunStatus) error {
	run.initialStatus = status
	state := &run.Checkpoint.state
	state.ImportID, state.Fence, state.StartVersions = run.run.ID, run.run.Fence, status.StartVersions
	if err := run.Checkpoint.saveState(); err != nil {
		return err
	}
	ctx, run.stopRenewal = context.WithCancel(ctx)
	go run.cluster.Client.KeepImportRunOpen(ctx, run.run)
	return nil
}

// resumeImport passes a permanent refusal through explainRefusal.
func (run *Run) resumeImport(ctx context.Context, explainRefusal func(error) error) error {
	action := run.cluster.Client.ResumeImportRun
	if run.Checkpoint.state.IsComplete || run.job.IsStored {
		// No key remains, and the import may have been finished.
		action = run.cluster.Client.RenewImportRun
	}
	status, err := run.cluster.SendRunAction(ctx, action, run.run)
	switch {
	case err == nil:
		return run.joinImport(ctx, status)
	case errors.Is(err, client.ErrWriteCancelled):
		return explainRefusal(err)
	default:
		return err
	}
}

// Discard ends a run whose input was refused, and removes its checkpoint, unless an earlier process has started them.
func (run *Run) Discard(ctx context.Context) error {
	if run.stopRenewal(); run.isResumed {
		return nil
	}
	if run.isOwner {
		run.abortImport(ctx)
	}
	return run.RemoveCheckpoint()
}

// Fail stops the requests of a run of its own, because a later import would skip a key that one of them stores. It ends
// a run that no process can resume, saves the checkpoint, corrects totals, and returns failure with its own errors.
func (run *Run) Fail(ctx context.Context, totals *ImportTotals, failure error) error {
	run.stopRenewal()
	action := run.cluster.Client.SuspendImportRun
	if run.GetOpenID() == "" {
		action = run.cluster.Client.AbortImportRun
	}
	if run.isOwner && run.run.ID != "" {
		status, err := run.cluster.sendCleanupAction(ctx, action, run.run)
		if run.correctTotals(totals, status, false); err != nil {
			failure = errors.Join(failure, client.ErrImportUnsettled)
		}
	}
	return errors.Join(failure, run.Checkpoint.saveState())
}

// Import stores the entries of a finished sorter, checks that no shard has lost them, and ends a run of its own.
// The totals are valid also with an error. After a success, the caller prints the result and calls RemoveCheckpoint.
func (run *Run) Import(ctx context.Context, sorter *shardsort.Sorter, options ImportOptions) (ImportTotals, error) {
	return run.ImportAndDelete(ctx, sorter, options, nil)
}

// ImportAndDelete is Import, and calls deleteKeys, unless it is nil, before the end. Many deletions would keep the run from
// storing keys, so they come last, and a repetition that finds them begun stores nothing.
func (run *Run) ImportAndDelete(ctx context.Context, sorter *shardsort.Sorter, options ImportOptions, deleteKeys func() (hasSkippedKeys bool, _ error)) (totals ImportTotals, err error) {
	options.run = run.run
	job := run.job
	if job.InputDigest == 0 {
		job.InputDigest, job.Instant = run.selected.InputDigest, run.selected.Instant
	}
	if err = run.extendJob(ctx, job); err == nil && !job.IsStored {
		totals, err = run.cluster.Import(ctx, sorter, options)
	}
	mayHaveSkippedKeys := job.IsStored || totals.SkippedCount+totals.ResumedCount > 0
	if job.IsStored = true; err == nil && deleteKeys != nil {
		if err = run.extendJob(ctx, job); err == nil {
			err = run.AnnounceWrites(ctx)
		}
		if err == nil {
			var hasSkippedKeys bool
			hasSkippedKeys, err = deleteKeys()
			mayHaveSkippedKeys = mayHaveSkippedKeys || hasSkippedKeys
		}
	}
	if err == nil && run.hasJob() && !options.IfAbsent && mayHaveSkippedKeys {
		err = run.checkOverlap(ctx)
	}
	if err == nil {
		err = run.completeImport(ctx, &totals)
	}
	if err != nil {
		err = run.Fail(ctx, &totals, err)
	}
	return totals, err
}

func (run *Run) completeImport(ctx context.Context, totals *ImportTotals) error {
	run.stopRenewal()
	// A finished import cannot be resumed, so the checkpoint must say first that no key remains.
	run.Checkpoint.state.IsComplete = true
	if err := run.Checkpoint.saveState(); err != nil {
		return err
	}
	action := run.cluster.Client.RenewImportRun
	if run.isOwner {
		action = run.cluster.Client.FinishImportRun
	}
	status, err := run.cluster.SendRunAction(ctx, action, run.run)
	if err == nil && !run.isOwner {
		err = run.recordCompletePart(ctx)
	}
	if err != nil {
		return fmt.Errorf("all keys were processed, but not every shard has confirmed that it has them: %w", err)
	}
	if run.isOwner {
		run.correctTotals(totals, status, true)
	}
	return nil
}

// correctTotals takes the shards' counts, which include the attempts whose response was lost. They would also include
// the keys of other processes, so only the owner calls it.
func (run *Run) correctTotals(totals *ImportTotals, status client.ImportRunStatus, isComplete bool) {
	initial := run.initialStatus
	totals.CreatedCount = max(totals.CreatedCount, int64(status.CreatedCount-initial.CreatedCount))
	totals.OverwrittenCount = max(totals.OverwrittenCount, int64(status.OverwrittenCount-initial.OverwrittenCount))
	unreportedCount := int64(status.StoredCount-initial.StoredCount) - totals.StoredCount
	if isComplete && unreportedCount > 0 && unreportedCount <= totals.SkippedCount {
		totals.StoredCount, totals.SkippedCount = totals.StoredCount+unreportedCount, totals.SkippedCount-unreportedCount
	}
}

// RemoveCheckpoint leaves the job as the only record of the import.
func (run *Run) RemoveCheckpoint() error { return run.Checkpoint.finish(nil) }

// GetStartVersion returns a version that is less than that of every write in shard since the import's start.
func (run *Run) GetStartVersion(shard int) (uint64, error) {
	return strconv.ParseUint(run.initialStatus.StartVersions[shard], 10, 64)
}

// GetOpenID returns the ID of an import that stays open after a failure, or an empty string.
func (run *Run) GetOpenID() string {
	// Nothing identifies the job of a pipe until that has been read.
	if run.run.IsTransient || run.hasJob() && run.job.Source == (Source{}) && run.job.InputDigest == 0 && run.Checkpoint.path == "" {
		return ""
	}
	return run.run.ID
}
