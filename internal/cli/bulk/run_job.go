package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// A run with a Job is a named import whose name the cluster finds. One rule selects it:
//
//   - A job is identified by its Command and its InputDigest, which is the hash of the whole input.
//   - A command records its start before it reads. If it ends before it has the digest, only its own Source continues it.
//   - A command that cannot tell whether it is an earlier job is refused, and names the flags that decide.
//
// See journal/jobs.md.

// openJob starts a run, unless an earlier process with the same source has started one. SelectJob decides which run is used.
func (run *Run) openJob(ctx context.Context, list jobList) error {
	listed, exists := list.findJob(func(listed listedJob) bool { return listed.IsOwn && listed.job.HasSameSource(run.job) })
	if exists {
		if run.job, run.isResumed = listed.job, true; listed.hasStartedIn(run.run.Shards) {
			return nil
		}
		run.run.ID, run.isResumed = listed.ID, false
		run.abortImport(ctx)
	}
	// The IDs order the starts that may have one input, so a new one follows those whatever this machine's clock says.
	startedAt := time.Now()
	for _, listed := range list.jobs {
		if next := listed.StartedAt.Add(time.Millisecond); listed.job.mayHaveSameSource(run.job) && next.After(startedAt) {
			startedAt = next
		}
	}
	return run.startImport(ctx, publicapi.NewWriteIDAt(startedAt).String())
}

// SelectJob follows the reading of the input, whose content digest identifies. If an earlier process had that input, this
// one continues its job, or returns the result of Job.NewRepetitionError. instant becomes Job.Instant. After an error, the
// caller must not use run.
func (run *Run) SelectJob(ctx context.Context, digest uint64, instant time.Time) error {
	run.selected.InputDigest, run.selected.Instant = max(1, digest), instant
	if !run.hasJob() || run.run.ID != "" && run.job.HasSameInput(run.selected) {
		return nil
	}
	list, err := run.cluster.listJobs(ctx, run.run.Shards)
	if err != nil {
		return run.Fail(ctx, new(ImportTotals), err)
	}
	listed, err := run.selectJob(list)
	if err != nil {
		return errors.Join(err, run.Discard(ctx))
	}
	if listed.ID == run.run.ID {
		return nil
	}
	if run.run.ID != "" {
		// The checkpoint must never name the aborted run, so it goes first. A resumption saves it again.
		if err := run.RemoveCheckpoint(); err != nil {
			return err
		}
		run.abortImport(ctx)
	}
	return run.continueJob(ctx, listed)
}

// selectJob returns the run of the job that this process has read.
func (run *Run) selectJob(list jobList) (listedJob, error) {
	// own is the run that the process has started or that its checkpoint names, and may have no ID.
	read, own := run.selected, run.run
	if listed, exists := list.findJob(func(listed listedJob) bool { return listed.IsOwn && listed.job.HasSameInput(read) }); exists {
		return listed, nil
	}
	// The oldest start keeps the most writes.
	oldestIndex := slices.IndexFunc(list.jobs, func(listed listedJob) bool {
		return listed.ID == own.ID || listed.job.InputDigest == 0 && listed.hasStartedIn(own.Shards) && listed.job.mayHaveSameSource(read)
	})
	var oldest listedJob
	if oldestIndex >= 0 {
		oldest = list.jobs[oldestIndex]
	}
	// The job belongs to the token that has recorded its digest, or else to the first that has started it. A start by this
	// process is the last, also if it was concurrent.
	isFirstStart := oldest.IsOwn && (oldest.ID != own.ID || run.isResumed)
	// Another token could record any job, so its record is no evidence for continuing or for a success.
	if listed, exists := list.findJob(func(listed listedJob) bool {
		return !listed.IsOwn && listed.job.MayHaveSameInput(read) && (listed.job.InputDigest != 0 || !isFirstStart && listed.hasStartedIn(own.Shards))
	}); exists {
		if listed.IsAborted() {
			return listed, listed.job.newRefusal(errJobAborted)
		}
		return listed, fmt.Errorf("another token has started this job at %s, and only that token can continue it. %s", listed.job.FormatStart(), NewJobAdvice)
	}
	if oldestIndex >= 0 {
		if oldest.job.Source == read.Source || run.isSameInput {
			return oldest, nil
		}
		return oldest, fmt.Errorf("the command of %s has not read its file to the end, so this one may be a copy or a correction. "+
			"If the content is the same, add --same-input, which keeps the writes since then. %s", oldest.job.FormatStart(), NewJobAdvice)
	}
	return listedJob{}, fmt.Errorf("the input has changed since its job started, or the cluster has lost that job. %s", NewJobAdvice)
}

var errJobAborted = errors.New(`"import abort", the recovery of a shard or the move to this cluster has ended it`)

func (job Job) newRefusal(reason error) error {
	return fmt.Errorf("the job of %s cannot be continued safely: %w. Its stored keys remain. %s", job.FormatStart(), reason, NewJobAdvice)
}

// continueJob makes listed the run of this process, unless it is complete.
func (run *Run) continueJob(ctx context.Context, listed listedJob) error {
	run.run, run.job, run.isResumed = &client.ImportRun{ID: listed.ID, Shards: run.run.Shards, Fence: listed.Fence + 1}, listed.job, true
	explainRefusal := listed.job.newRefusal
	switch {
	case listed.IsAborted():
		return explainRefusal(errJobAborted)
	case !listed.isFinished:
		return run.resumeImport(ctx, explainRefusal)
	case listed.JobShardCount < len(run.run.Shards):
		// Only a shard that still has the run is sure to have had its keys.
		return explainRefusal(fmt.Errorf("only %d of %d shards remember it, and the others may have lost its keys", listed.JobShardCount, len(run.run.Shards)))
	}
	if listed.ShardCount > 0 {
		if _, err := run.cluster.SendRunAction(ctx, run.cluster.Client.FinishImportRun, run.run); err != nil {
			return fmt.Errorf("finish the job of %s in the remaining shards: %w", listed.job.FormatStart(), err)
		}
	}
	if listed.Refusal != "" {
		return listed.job.NewRepetitionError(time.Now(), "a restore has changed keys since")
	}
	return listed.job.NewRepetitionError(time.Now(), describeLaterChanges(listed.LaterChanges, listed.job.IsStored))
}

func (run *Run) hasJob() bool { return run.job.Command != 0 && run.recordsJobs }

// GetJob returns the job as the cluster has it, and whether an earlier process has started it.
func (run *Run) GetJob() (_ Job, isResumed bool) { return run.job, run.isResumed }

// extendJob records job, which differs from that of run only in appended fields.
func (run *Run) extendJob(ctx context.Context, job Job) error {
	if !run.hasJob() || job == run.job {
		return nil
	}
	extended := *run.run
	run.job, extended.Job = job, job.String()
	_, err := run.cluster.SendRunAction(ctx, run.cluster.Client.RenewImportRun, &extended)
	return err
}

// AnnounceWrites precedes ordinary writes that may revert another job, so that its repetition reports no success.
func (run *Run) AnnounceWrites(ctx context.Context) error {
	if !run.recordsJobs {
		return nil
	}
	announced := *run.run
	announced.WritesKeys = true
	_, err := run.cluster.SendRunAction(ctx, run.cluster.Client.RenewImportRun, &announced)
	return err
}

// checkOverlap follows an import that has skipped keys. A delayed request of a killed import may have stored their older values.
// It needs all keys processed, because it offers "import finish".
func (run *Run) checkOverlap(ctx context.Context) error {
	list, err := run.cluster.listJobs(ctx, run.run.Shards)
	own, _ := list.findID(run.run.ID)
	ids := own.OverlappingRuns
	if slices.Contains(ids, own.ID) {
		ids = slices.DeleteFunc(ids, func(id string) bool { return id == own.ID })
		for _, earlier := range list.jobs {
			if earlier.ID != own.ID && earlier.StoredCount > 0 {
				ids = append(ids, earlier.ID)
			}
		}
	}
	for _, id := range ids {
		if earlier, _ := list.findID(id); !earlier.isFinished && !own.isFinished {
			job := run.job
			job.IsProcessed = true
			if err := run.extendJob(ctx, job); err != nil {
				return err
			}
			if earlier.ID != "" && !earlier.IsOwn {
				return fmt.Errorf(`the skipped keys may have the values of another token's import of %s, which has stored keys meanwhile, and is not finished. `+
					`If that import should win, accept the result with "shiftkv import finish %s". %s`, earlier.StartedAt.Format(time.RFC3339), own.ID, NewJobAdvice)
			}
			return fmt.Errorf(`the skipped keys may have the values of the earlier import %[1]s, which may have stored keys meanwhile, and is not finished. `+
				`If that import should win, complete it and repeat this command, or accept the result with "shiftkv import finish %[2]s". `+
				`Otherwise run "shiftkv import abort %[1]s". %[3]s`, id, own.ID, NewJobAdvice)
		}
	}
	return err
}
