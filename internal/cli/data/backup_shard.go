package data

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// shardRestoreOptions are the flags of the restore of one shard.
type shardRestoreOptions struct {
	shard        wire.ShardID
	mayOverwrite bool
	waivedNodes  []wire.NodeID
	preference   backup.Preference
	// acceptedCode identifies the keys that may become stale.
	acceptedCode string
}

// restoreShard resets a lost shard, imports the keys that no member has kept from input, and then opens it to clients.
func restoreShard(ctx context.Context, command *cobra.Command, flags *importFlags, cluster bulk.Cluster, input backupInput, request shardRestoreOptions) error {
	shard := request.shard
	sorter, err := flags.newSorter(cluster)
	if err != nil {
		return err
	}
	defer sorter.Close()
	cluster.Part = bulk.Part{Number: int(shard), Count: cluster.Sharding.ShardCount}
	summary, err := input.readInto(ctx, command, cluster, sorter)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	fmt.Fprint(command.ErrOrStderr(), summary.Salvage.FormatLines())
	if err := summary.CheckCluster(cluster.Sharding.ClusterID); err != nil && !request.mayOverwrite {
		return fmt.Errorf("nothing was restored: %w; --overwrite accepts that", err)
	}
	restore := adminapi.ShardRestore{
		Shard: shard, Generation: wire.Generation(summary.Generation + 1), AcceptsDataLoss: true, WaivedNodes: request.waivedNodes,
	}
	if summary.ClusterID == cluster.Sharding.ClusterID {
		restore.BackupVersion, restore.BackupEndVersion = summary.GetVersionBounds(int(shard), request.preference)
		if isDirectory(input.path) && summary.ShardVersions != nil {
			// An archive has every change up to its last one, so it can be ordered with any state.
			restore.BackupVersion, restore.BackupEndVersion = summary.GetVersionBounds(int(shard), backup.PreferBackup)
		}
	}
	settings, err := flags.connection.Load()
	if err != nil {
		return err
	}
	acceptedLosses, err := startShardRestore(ctx, command, settings, &restore, request.acceptedCode)
	if err != nil {
		return fmt.Errorf("start the restore of shard %d: %w", shard, err)
	}
	totals := backup.RestoreTotals{Generation: uint64(restore.Generation)}
	// A checkpoint of an earlier reset lists keys that the new state lacks, so the action names the generation.
	err = flags.runImport(command, cluster, sorter, fmt.Sprintf("restore in generation %d", restore.Generation), func(options bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
		// The imports need the write ID floor of the reset.
		if err := cluster.RunRequest(ctx, func(ctx context.Context) error {
			_, err := cluster.Client.GetRestoreState(ctx, int(shard))
			return err
		}); err != nil {
			return totals.ImportTotals, err
		}
		salvage, err := backup.SalvageShard(ctx, cluster, int(shard), totals.Generation)
		if err != nil {
			return totals.ImportTotals, err
		}
		if err := checkResetResult(restore, salvage, acceptedLosses, request.acceptedCode); err != nil {
			return totals.ImportTotals, err
		}
		// An interrupted run may have imported another backup into the empty state.
		if salvage.SourceVersion != nil && *salvage.SourceVersion == 0 {
			if totals.DeletedCount, err = backup.DeleteExtraKeys(ctx, cluster, sorter, totals.Generation); err != nil {
				return totals.ImportTotals, err
			}
		}
		if totals.IsStateKept, totals.UndecidedCount = salvage.KeepsRecords, salvage.UndecidedCount; len(salvage.LostRanges) > 0 {
			totals.LostRanges = backup.LostRanges{int(shard): salvage.LostRanges}
			options.Checkpoint.LimitKeyCount(int(shard), 0)
		}
		options.RestoreGeneration, totals.UndecidedRanges = totals.Generation, salvage.UndecidedRanges
		totals.ImportTotals, err = cluster.Import(ctx, sorter, options)
		return totals.ImportTotals, err
	})
	if err == nil {
		// The command cannot be repeated once the shard is open, so an interruption must not hide these lists.
		fmt.Fprint(command.ErrOrStderr(), describeAffectedKeys(shard, totals))
		err = backup.WaitForWriteIDs(ctx, cluster, summary, command.ErrOrStderr())
	}
	if err == nil {
		fmt.Fprintln(command.ErrOrStderr(), "Waiting until the leases of the removed nodes have expired. If a writer's clock was ahead, that adds up to 5 minutes.")
		err = finishShardRestore(ctx, settings, newRetryReporter(command), restore)
	}
	if err != nil {
		return fmt.Errorf("shard %d refuses clients until this command succeeds: %w", shard, err)
	}
	return printFinalResult(command, flags.isJSON, totals, "Restored %d keys of shard %d in generation %d.\n%s",
		totals.StoredCount, shard, totals.Generation, describeShardRestore(totals)+describeAffectedKeys(shard, totals))
}

// startShardRestore resets the shard only if acceptedCode accepts the losses, which it returns. It returns none for a
// shard that is reset already.
func startShardRestore(
	ctx context.Context, command *cobra.Command, settings connection.Settings, restore *adminapi.ShardRestore, acceptedCode string,
) (losses backup.ResetLosses, _ error) {
	var generation wire.Generation
	sendStart := func(isDryRun bool) (*adminapi.Client, error) {
		return connection.CallAdmin(ctx, settings, newRetryReporter(command), func(admin *adminapi.Client, ctx context.Context) (*adminapi.Client, error) {
			restore.IsDryRun, restore.Time = isDryRun, wire.NewTimestamp(time.Now())
			started, err := adminapi.StartRestore.Send(ctx, admin, *restore)
			generation = started.Generation
			return admin, err
		})
	}
	admin, err := sendStart(true)
	if err == nil && generation == 0 {
		fmt.Fprintln(command.ErrOrStderr(), "Reading the state of the remaining nodes.")
		// One node caches the state of a scan.
		scanPage := func(ctx context.Context, scan adminapi.SurvivorScan) (adminapi.SurvivorPage, error) {
			return connection.CallAdmin(ctx, settings.WithAdminClient(admin), newRetryReporter(command), func(admin *adminapi.Client, ctx context.Context) (adminapi.SurvivorPage, error) {
				return admin.ScanSurvivors(ctx, scan)
			})
		}
		if losses, err = backup.PredictResetLosses(ctx, scanPage, *restore, fmt.Sprint("shard-", restore.Shard)); err != nil {
			return losses, err
		}
		if err := losses.CheckAccepted(acceptedCode); err != nil {
			return losses, fmt.Errorf("nothing was changed, because the reset would affect these keys:\n%w", err)
		}
		_, err = sendStart(false)
	}
	restore.IsDryRun, restore.Generation = false, generation
	return losses, err
}

// checkResetResult keeps the shard closed if it lacks more than was accepted. A copy may be lost after the prediction, and
// an earlier run may have started the reset with another backup.
func checkResetResult(restore adminapi.ShardRestore, salvage publicapi.Salvage, acceptedLosses backup.ResetLosses, acceptedCode string) error {
	if version := salvage.SourceVersion; salvage.KeepsRecords && version != nil && wire.Version(*version) < restore.BackupEndVersion {
		return fmt.Errorf("an earlier run has kept the state at version %d, which may lack writes of this backup: repeat that run's backup and flags", *version)
	}
	if losses := backup.ListResetLosses(int(restore.Shard), salvage); !losses.IsWithin(acceptedLosses) {
		losses.BackupVersion = restore.BackupVersion
		if err := losses.CheckAccepted(acceptedCode); err != nil {
			return fmt.Errorf("the reset has affected these keys:\n%w", err)
		}
	}
	return nil
}

func describeShardRestore(totals backup.RestoreTotals) string {
	if !totals.IsStateKept {
		return describeImportTotals(totals.ImportTotals) + "No node that answered had a complete state as new as the backup, so the backup's values replace all later writes and deletions.\n"
	}
	return "Kept the newest committed state of the remaining nodes. The backup supplied only unreadable keys.\nWrites that only the lost nodes had are lost.\n"
}

func describeAffectedKeys(shard wire.ShardID, totals backup.RestoreTotals) string {
	text := describeLostRanges(totals.LostRanges)
	if len(totals.UndecidedRanges) > 0 {
		text += "Discarded the last changes of these keys, which may have been reported as saved or as failed. Have their publishers check them:\n" +
			backup.LostRanges{int(shard): totals.UndecidedRanges}.FormatLines()
	}
	return text
}

func describeLostRanges(ranges backup.LostRanges) string {
	if len(ranges) == 0 {
		return ""
	}
	return "These pages or values had no copy left. Their unreadable keys now have the backup's values, or are absent if it lacks them:\n" + ranges.FormatLines()
}

// finishShardRestore keeps to one node while that answers, because each node measures the wait for the leases by itself.
func finishShardRestore(ctx context.Context, settings connection.Settings, reportRetry func(error), restore adminapi.ShardRestore) error {
	for current, isPinned := settings, false; ; {
		admin, err := connection.CallAdmin(ctx, current, reportRetry, func(admin *adminapi.Client, ctx context.Context) (*adminapi.Client, error) {
			restore.Time = wire.NewTimestamp(time.Now())
			_, err := adminapi.FinishRestore.Send(ctx, admin, restore)
			return admin, err
		})
		switch {
		case errors.Is(err, adminapi.ErrFencePending):
			current, isPinned = settings.WithAdminClient(admin), true
		case isPinned && adminapi.IsTransient(err):
			current, isPinned = settings, false
		default:
			return err
		}
	}
}
