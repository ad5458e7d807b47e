package data

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/connection"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup", Short: "Create, follow, verify or restore a backup, and undo a token's writes", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newBackupCreateCommand(), newBackupVerifyCommand(), newBackupRestoreCommand(), newBackupAbortRestoreCommand(),
		newBackupFollowCommand(), newBackupStatusCommand(), newBackupHistoryCommand(), newBackupUndoCommand())
	return command
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create FILE",
		Short: "Write every key and value of a running cluster to a file",
		Long: `Write every key and value of a running cluster to a file. The token needs the role backup or admin.

The backup has every write that was acknowledged before it started, or a newer one of the same key. It is
not a snapshot across keys. FILE appears only when it is complete, and may replace an earlier backup of
the same cluster that has at most twice as many keys. If a shard cannot commit for --timeout, an earlier
backup in FILE stays, the new one is saved as FILE.unversioned, and the exit code is 1.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addBulkFlags(command)
	flags.addParallelFlags(command)
	signing.AddSigningFlag(command)
	mayReplaceAny := command.Flags().Bool("overwrite", false, "replace FILE even if it is a backup of another cluster, or of over twice as many keys")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if arguments[0] == "-" {
			return errors.New("a backup cannot go to standard output, because it is written atomically; name a file")
		}
		return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			key, err := signing.LoadSigningKey(command)
			if err != nil {
				return err
			}
			progress := startProgress(command, "saving", -1)
			summary, err := backup.Create(ctx, cluster, arguments[0], key, *mayReplaceAny, progress.addCount)
			progress.stopDrawing()
			if err != nil {
				return fmt.Errorf("create backup: %w", err)
			}
			if summary.ShardVersions == nil {
				fmt.Fprintln(command.ErrOrStderr(), `The backup lacks shard_versions, because a shard did not commit within --timeout. Keep an earlier one for "restore --shard".`)
			}
			return printResult(command, flags.isJSON, summary, "Saved %s.\n", describeBackup(summary))
		})
	}
	return command
}

func describeBackup(summary backup.Summary) string {
	return fmt.Sprintf("%d keys (%s) of cluster %q, read from %s to %s", summary.KeyCount, humanize.Bytes(uint64(summary.ByteCount)),
		summary.ClusterID, summary.StartedAt.Format(time.RFC3339), summary.FinishedAt.Format(time.RFC3339))
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:          "verify FILE|DIR",
		Short:        "Check that a backup or an archive is complete and intact",
		Long:         "Check that a backup, or the archive of \"backup follow\", is complete, intact and signed.\nThis needs no cluster, and ignores the connection flags.",
		Args:         cobra.ExactArgs(1),
		SilenceUsage: true,
	}
	connection.AddFlags(command, defaultTimeout)
	signing.AddVerificationFlags(command)
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if isDirectory(arguments[0]) {
			return verifyArchive(command, arguments[0], *isJSON)
		}
		summary, err := readBackup(command.Context(), command, arguments[0], func(client.Entry) error { return nil })
		if err != nil {
			return err
		}
		if summary.Salvage != nil {
			err := printResult(command, *isJSON, summary, "The file has %s.\n%s", describeBackup(summary), summary.Salvage.FormatLines())
			return cmp.Or(err, error(salvagedBackupError{}))
		}
		return printResult(command, *isJSON, summary, "The backup is intact: %s.\n", describeBackup(summary))
	}
	return command
}

type salvagedBackupError struct{}

func (salvagedBackupError) Error() string {
	return "the backup is undamaged, but it was salvaged and may be incomplete, so its restore needs --accept-data-loss"
}

func (salvagedBackupError) ExitCode() int { return 2 }

// checkDataLossFlag prints the report of a salvaged backup. options.MayDropLostPages is the flag --accept-data-loss.
func checkDataLossFlag(command *cobra.Command, summary backup.Summary, options backup.RestoreOptions) error {
	fmt.Fprint(command.ErrOrStderr(), summary.Salvage.FormatLines())
	switch {
	case summary.Salvage != nil && !options.MayDropLostPages:
		return salvagedBackupError{}
	case summary.Salvage == nil && options.MayDropLostPages && !options.MayOverwrite && !options.DeleteExtraKeys:
		return errors.New("--accept-data-loss needs --shard, --overwrite or --delete-extra-keys, or a salvaged backup")
	}
	return nil
}

func readBackup(ctx context.Context, command *cobra.Command, path string, visit func(client.Entry) error) (summary backup.Summary, err error) {
	err = readInput(ctx, command, path, func(input io.Reader) error {
		key, err := signing.LoadVerificationKey(command)
		if err != nil {
			return err
		}
		if summary, err = backup.ReadSigned(input, key, visit); err != nil {
			return fmt.Errorf("read %q: %w", path, err)
		}
		return nil
	})
	return summary, err
}

func newBackupRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE|DIR",
		Short: "Store the keys of a backup in a cluster of any size",
		Long: `Store the keys of a backup in a cluster of any size. The token needs the roles admin and write.

The whole file is verified before anything changes. A cluster with other data than the backup's needs
--overwrite, or --delete-extra-keys. Clients get "unavailable" until the restore is complete: after a failure,
run the command again. A repetition keeps the writes since the first command, so a new restore of the same
input needs --job NAME. If every copy of an index page is lost, --overwrite also needs --accept-data-loss.

DIR is the archive of "backup follow". Its newest state is restored, or with --time that of a point in time.

With --prefix, only the keys with that prefix are restored, and the cluster keeps serving all keys. A key that is
written or deleted meanwhile keeps that change. This needs only the role write.

With --shard and --accept-data-loss, it restores only a shard that has lost its majority permanently. Remove
the lost nodes first, with "shiftkv node remove --lost-shard". The newest state of the remaining nodes is kept,
and the backup fills in what is unreadable. Writes that only the lost nodes had are lost. If any other key may
become stale, the command lists it, changes nothing, and prints the code for --accept-stale-keys.
Any node can have that state, so every node must answer, be removed, or be listed in --without-nodes.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addImportFlags(command)
	signing.AddVerificationFlags(command)
	var options backup.RestoreOptions
	command.Flags().BoolVar(&options.MayOverwrite, "overwrite", false, "restore over other data: changed keys get their old values, and deleted keys return")
	command.Flags().BoolVar(&options.DeleteExtraKeys, "delete-extra-keys", false, "like --overwrite, and delete the cluster's keys that the backup lacks")
	shard := command.Flags().Uint16("shard", 0, "restore only this lost data `SHARD`; needs the administration API")
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that writes since the backup may be lost, with --shard, in lost index pages, or in a salvaged backup")
	waivedLists := command.Flags().StringArray("without-nodes", nil, "with --shard, do not wait for the nodes `IDS`, such as 0,5-7, and lose the writes that only they have")
	var shardOptions shardRestoreOptions
	command.Flags().Var(&shardOptions.preference, "prefer", "with --shard, "+backup.PreferenceUsage)
	command.Flags().StringVar(&shardOptions.acceptedCode, "accept-stale-keys", "", "with --shard, accept the list of possibly stale keys that the command has printed with this `CODE`")
	timeText := command.Flags().String("time", "", "restore an archive's state at this `TIME`, such as "+archive.TimeExamples)
	addPrefixFlags(command, &options.Prefix, "restore only the keys that start with `PREFIX`, while the cluster serves")
	command.MarkFlagsMutuallyExclusive("shard", "delete-extra-keys")
	command.MarkFlagsMutuallyExclusive("shard", "prefix")
	command.MarkFlagsMutuallyExclusive("shard", "job")
	command.MarkFlagsMutuallyExclusive("checkpoint", "prefix")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input, err := newBackupInput(command, arguments[0], *timeText, options.Prefix, flags.temporaryDirectory)
		if err != nil {
			return err
		}
		hasShard := command.Flags().Changed("shard")
		if hasShard && !*acceptsDataLoss {
			return errors.New("--shard needs --accept-data-loss: the shard's writes since the backup may be lost")
		}
		if shardOptions.waivedNodes, err = adminapi.ParseNodeIDs(*waivedLists); err != nil {
			return err
		}
		for _, name := range []string{"without-nodes", "prefer", "accept-stale-keys"} {
			if command.Flags().Changed(name) && !hasShard {
				return fmt.Errorf("--%s needs --shard", name)
			}
		}
		shardOptions.shard, shardOptions.mayOverwrite = wire.ShardID(*shard), options.MayOverwrite
		options.MayDropLostPages = *acceptsDataLoss
		return flags.runWithWritableCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			if hasShard {
				return restoreShard(ctx, command, flags, cluster, input, shardOptions)
			}
			if options.Prefix != "" {
				return restorePrefix(ctx, command, flags, cluster, input, options)
			}
			totals, err := restoreBackup(ctx, command, flags, cluster, input, options)
			if err != nil {
				return err
			}
			if totals.WasImported {
				return printFinalResult(command, flags.isJSON, totals, "Completed the restore in generation %d, which had stored every key. Later writes are kept.\n", totals.Generation)
			}
			details := describeImportTotals(totals.ImportTotals) + describeLostRanges(totals.LostRanges) + describeExtraKeys(totals, options)
			return printFinalResult(command, flags.isJSON, totals, "Restored %d keys in generation %d.\n%s", totals.StoredCount, totals.Generation, details)
		})
	}
	return command
}

func describeExtraKeys(totals backup.RestoreTotals, options backup.RestoreOptions) string {
	switch {
	case options.DeleteExtraKeys:
		return fmt.Sprintf("Deleted %d of %d keys that the backup lacks.\n", totals.DeletedCount, totals.ExtraKeyCount)
	case totals.ExtraKeyCount > 0:
		return fmt.Sprintf("Kept %d keys that the backup lacks. --delete-extra-keys deletes them.\n", totals.ExtraKeyCount)
	default:
		return ""
	}
}

func newBackupAbortRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abort-restore --accept-data-loss",
		Short: "Open a cluster whose restore cannot be completed",
		Long:  "Open a cluster whose restore cannot be completed. It then serves a mix of its earlier keys and the restored ones.",
		Args:  cobra.NoArgs,
	}
	flags := addBulkFlags(command)
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "confirm that keys of the backup may be absent or have other values")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*acceptsDataLoss {
			return errors.New("--accept-data-loss must be set: keys of the backup may be absent or have other values")
		}
		return flags.runWithCluster(command, func(ctx context.Context, cluster bulk.Cluster) error {
			openedCount, err := backup.AbortRestore(ctx, cluster)
			if err != nil {
				return err
			}
			return printFinalResult(command, flags.isJSON, map[string]int64{"opened_count": openedCount}, "Opened %d shards.\n", openedCount)
		})
	}
	return command
}
