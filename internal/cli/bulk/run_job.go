package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

// A run with a Job is a named import whose name the cluster finds. A process selects it in two steps, because it must start
// before it reads its input: first by the job's source, and then by the digest of what it has read.

// openJob resumes the run of an earlier process with the same source, or else starts one. Unless isSourceExact, it
// leaves a run with a digest to SelectJob, because that may be the job of another input.
func (run *Run) openJob(ctx context.Context, isSourceExact bool) error {
	listed, exists := run.known.findJob(func(listed listedJob) bool {
		return listed.job.HasSameSource(run.job) && (isSourceExact || !listed.isFinished && listed.job.InputDigest == 0)
	})
	switch {
	case !exists:
		return run.startImport(ctx)
	case listed.isFinished || listed.IsAborted() || listed.job.InputDigest != 0 || listed.ShardCount == len(run.run.Shards):
		return run.continueJob(ctx, listed)
	}
	// That process has not started in every shard, so it has read and stored nothing.
	run.run.ID, run.job = listed.ID, listed.job
	run.abortImport(ctx)
	return run.startImport(ctx)
}

// continueJob makes listed the run of this process, unless it is complete.
func (run *Run) continueJob(ctx context.Context, listed listedJob) error {
	run.stopRenewal()
	run.run, run.job, run.isResumed = &client.ImportRun{ID: listed.ID, Shards: run.run.Shards, Fence: listed.Fence + 1}, listed.job, true
	explainRefusal := func(refusal error) error {
		return fmt.Errorf("the job of %s cannot be continued safely: %w. Its stored keys remain. %s", listed.job.FormatStart(), refusal, NewJobAdvice)
	}
	switch {
	case listed.IsAborted():
		return explainRefusal(errors.New(`"import abort" or the recovery of a shard has ended it`))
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
	return run.known.newRepetitionError(listed.job, listed.job.IsStored)
}

// SelectJob follows the reading of the input, whose content digest identifies. If an earlier process had that input, this
// one continues its job, or returns the result of Job.NewRepetitionError. instant becomes Job.Instant. After an error, the
// caller must not use run.
func (run *Run) SelectJob(ctx context.Context, digest uint64, instant time.Time) error {
	read := Job{Command: run.job.Command, InputDigest: max(1, digest), Instant: instant}
	if !run.hasJob() || run.job.HasSameInput(read) {
		return nil
	}
	listed, exists := run.known.findJob(func(listed listedJob) bool { return listed.job.HasSameInput(read) })
	switch isUnused := run.job.InputDigest == 0; {
	case exists:
		// The checkpoint must never name the aborted run, so it goes first. A resumption saves it again.
		if err := run.RemoveCheckpoint(); err != nil {
			return err
		}
		if isUnused {
			run.abortImport(ctx)
		}
		return run.continueJob(ctx, listed)
	case !isUnused:
		// The file has another content with the same source.
		run.job, run.isResumed = Job{Command: run.job.Command, Source: run.job.Source, StartedAt: time.Now()}, false
		if err := run.startImport(ctx); err != nil {
			return err
		}
	}
	run.selected = read
	return nil
}

func (run *Run) hasJob() bool { return run.job.Command != 0 && run.known.recordsJobs }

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

// checkOverlap follows an import that has skipped keys. A delayed request of a killed import may have stored their older values.
// It needs all keys processed, because it offers "import finish".
func (run *Run) checkOverlap(ctx context.Context) error {
	list, err := run.cluster.listJobs(ctx, run.run.Shards)
	own, _ := list.findID(run.run.ID)
	ids := own.OverlappingRuns
	if slices.Contains(ids, own.ID) {
		ids = slices.DeleteFunc(ids, func(id string) bool { return id == own.ID })
		for _, earlier := range list.jobs {
			if earlier.ID < own.ID && earlier.StoredCount > 0 {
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
			return fmt.Errorf(`the skipped keys may have the values of the earlier import %[1]s, which may have stored keys meanwhile, and is not finished. `+
				`If that import should win, complete it and repeat this command, or accept the result with "shiftkv import finish %[2]s". `+
				`Otherwise run "shiftkv import abort %[1]s". %[3]s`, id, own.ID, NewJobAdvice)
		}
	}
	return err
}
