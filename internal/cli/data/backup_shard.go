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
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// restoreShard resets a lost shard, imports the keys that no member has kept from input, and then opens it to clients.
func restoreShard(
	ctx context.Context, command *cobra.Command, flags *importFlags, cluster bulk.Cluster, input backupInput, shard wire.ShardID, mayOverwrite bool, waivedNodes []wire.NodeID,
) error {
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
	if err := summary.CheckCluster(cluster.Sharding.ClusterID); err != nil && !mayOverwrite {
		return fmt.Errorf("nothing was restored: %w; --overwrite accepts that", err)
	}
	restore := adminapi.ShardRestore{
		Shard: shard, Generation: wire.Generation(summary.Generation + 1), AcceptsDataLoss: true, Time: wire.NewTimestamp(time.Now()), WaivedNodes: waivedNodes,
	}
	if summary.ClusterID == cluster.Sharding.ClusterID {
		restore.BackupVersion, restore.BackupFinishedAt = wire.Version(summary.ShardVersions[int(shard)]), wire.NewTimestamp(summary.FinishedAt)
	}
	settings, err := flags.connection.Load()
	if err != nil {
		return err
	}
	restore, err = connection.CallAdmin(ctx, settings, newRetryReporter(command), func(admin *adminapi.Client, ctx context.Context) (adminapi.ShardRestore, error) {
		return adminapi.StartRestore.Send(ctx, admin, restore)
	})
	if err != nil {
		return fmt.Errorf("start the restore of shard %d: %w", shard, err)
	}
	totals := backup.RestoreTotals{Generation: uint64(restore.Generation)}
	// A checkpoint of an earlier reset lists keys that the new state lacks, so the action names the generation.
	err = flags.runImport(command, cluster, sorter, fmt.Sprintf("restore in generation %d", restore.Generation), func(options bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
		salvage, err := backup.SalvageShard(ctx, cluster, int(shard), totals.Generation)
		if err != nil {
			return totals.ImportTotals, err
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
