package data

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// restoreBackup restores all shards. Its job is in the cluster's restore record, because the shards refuse runs while they
// are closed. Until the restore has that record, an age needs a bulk.JobRecord.
func restoreBackup(ctx context.Context, command *cobra.Command, flags *importFlags, cluster bulk.Cluster, input backupInput, options backup.RestoreOptions) (totals backup.RestoreTotals, err error) {
	job, err := input.newJob(flags.jobName, options.DeleteExtraKeys)
	var last backup.LastRestore
	if err == nil {
		last, err = backup.GetLastRestore(ctx, cluster, options)
	}
	// A refusal for other data is no attempt of the command that adds --overwrite.
	recorded := bulk.NewJob(job.Source, "age", job.Command, options.MayOverwrite)
	isResumed := isDirectory(input.path) && last.Job.HasSameSource(job)
	switch {
	case err != nil:
	case isResumed:
		if job = last.Job; !last.IsImported(job) {
			err = input.checkAge(job)
		}
	case !input.time.isAge():
	case last.IsInProgress():
		err = fmt.Errorf("another restore keeps the cluster closed, so it cannot record from when the age in --time counts: give an absolute time. Counted from now, it is %s",
			archive.FormatTime(input.instant))
	default:
		// The record outlasts the correction of a wrong clock on this machine.
		var record bulk.JobRecord
		recorded.StartedAt = last.ReadAt
		record, err = cluster.RecordJob(ctx, recorded)
		job.StartedAt, isResumed = record.Job.StartedAt, record.IsResumed
	}
	if err != nil {
		return totals, fmt.Errorf("%w: %w", backup.ErrNothingRestored, err)
	}
	if input.time.isAge() {
		defer func() {
			if _, isComplete := errors.AsType[bulk.CompleteJobError](err); err == nil || isComplete {
				cluster.DiscardJobRecord(ctx, recorded)
			}
		}()
	}
	if last.IsImported(job) && !input.mayDifferFrom(job, flags) {
		return last.Complete(ctx, cluster)
	}
	reportResumedJob(command, job, isResumed)
	sorter, summary, err := input.readJobInput(ctx, command, flags, cluster, &job)
	if err != nil {
		return totals, fmt.Errorf("%w: %w", backup.ErrNothingRestored, err)
	}
	defer sorter.Close()
	if last.IsImported(job) {
		return last.Complete(ctx, cluster)
	}
	// The backup's own cluster keeps the results of its writes.
	if err = checkDataLossFlag(command, summary, options); err == nil && summary.ClusterID != cluster.Sharding.ClusterID {
		err = backup.WaitForWriteIDs(ctx, cluster, summary, command.ErrOrStderr())
	}
	if err != nil {
		return totals, fmt.Errorf("%w: %w", backup.ErrNothingRestored, err)
	}
	err = flags.runImport(command, cluster, sorter, "restore", func(importOptions bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
		options.ImportOptions, options.Job = importOptions, job
		totals, err = backup.Restore(ctx, cluster, summary, sorter, options)
		totals.RepeatedCount = 0 // It counts the older versions in an archive.
		if err != nil && !errors.Is(err, backup.ErrNothingRestored) {
			fmt.Fprintln(command.ErrOrStderr(), `The cluster may refuse clients until a restore succeeds: see "shiftkv status".`)
		}
		return totals.ImportTotals, err
	})
	return totals, err
}

// restorePrefix starts its import before it reads the backup, so that every write after the job's start wins.
func restorePrefix(ctx context.Context, command *cobra.Command, flags *importFlags, cluster bulk.Cluster, input backupInput, options backup.RestoreOptions) error {
	if prefixes := cluster.Sharding.GetTokenPrefixes(); !wire.HasAnyPrefix(options.Prefix, prefixes) {
		return fmt.Errorf("--prefix %q is outside the token's prefixes %q", options.Prefix, prefixes)
	}
	job, err := input.newJob(flags.jobName, options.DeleteExtraKeys, options.MayOverwrite || options.DeleteExtraKeys)
	var run *bulk.Run
	if err == nil {
		run, err = cluster.OpenRun(ctx, bulk.RunOptions{Action: bulk.ImportAction, Job: job, IsSameInput: flags.isSameInput})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", backup.ErrNothingRestored, err)
	}
	job, _ = run.GetJob()
	var totals backup.RestoreTotals
	if err := input.checkAge(job); err != nil {
		return fmt.Errorf("%w: %w", backup.ErrNothingRestored, run.Fail(ctx, &totals.ImportTotals, err))
	}
	sorter, summary, err := input.readJobInput(ctx, command, flags, cluster, &job)
	if err == nil {
		defer sorter.Close()
		err = checkPrefixInput(command, summary, sorter, options)
	}
	switch {
	// An archive grows, so no failure to read one is final.
	case err != nil && (mayRepetitionSucceed(ctx, err) || isDirectory(input.path)):
		err = run.Fail(ctx, &totals.ImportTotals, err)
	case err != nil:
		err = errors.Join(err, run.Discard(ctx))
	default:
		err = run.SelectJob(ctx, job.InputDigest, job.Instant)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", backup.ErrNothingRestored, err)
	}
	err = flags.runWithRun(command, sorter, run, func(importOptions bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
		options.ImportOptions = importOptions
		totals, err = backup.RestorePrefix(ctx, cluster, run, summary, sorter, options)
		totals.RepeatedCount = 0 // It counts the older versions in an archive.
		return totals.ImportTotals, err
	})
	if err != nil {
		return err
	}
	return printFinalResult(command, flags.isJSON, totals, "Restored %d keys that start with %q.\n%s",
		totals.StoredCount, options.Prefix, describeImportTotals(totals.ImportTotals)+describeExtraKeys(totals, options))
}

func checkPrefixInput(command *cobra.Command, summary backup.Summary, sorter *shardsort.Sorter, options backup.RestoreOptions) error {
	if sorter.GetEntryCount() == 0 && !options.DeleteExtraKeys {
		return fmt.Errorf("the backup has no key that starts with %q", options.Prefix)
	}
	return checkDataLossFlag(command, summary, options)
}
