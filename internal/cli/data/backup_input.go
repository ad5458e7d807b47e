package data

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// backupInput is what a restore reads: the keys under prefix in a backup file, or in an archive at instant.
type backupInput struct {
	path, prefix, temporaryDirectory string
	// instant is zero for the newest state.
	instant time.Time
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return path != "-" && err == nil && info.IsDir()
}

// checkPrefixFlag keeps an unset shell variable from selecting all keys.
func checkPrefixFlag(command *cobra.Command, prefix string) error {
	if command.Flags().Changed("prefix") && prefix == "" {
		return errors.New("--prefix is empty; omit it to select all keys")
	}
	return nil
}

func newBackupInput(command *cobra.Command, path, timeText, prefix, temporaryDirectory string) (input backupInput, err error) {
	input = backupInput{path: path, prefix: prefix, temporaryDirectory: temporaryDirectory}
	if command.Flags().Changed("time") {
		if input.instant, err = archive.ParseTime(timeText, time.Now()); err != nil {
			return input, fmt.Errorf("--time: %w", err)
		}
		if !isDirectory(path) {
			return input, fmt.Errorf(`--time needs the directory of "backup follow", and %q is no directory`, path)
		}
	}
	return input, checkPrefixFlag(command, prefix)
}

// sortingReceiver adds the keys of the cluster's part to a sorter.
type sortingReceiver struct {
	cluster  bulk.Cluster
	sorter   *shardsort.Sorter
	progress progressBar
}

func (receiver sortingReceiver) AddEntry(entry client.Entry) error {
	receiver.progress.addCount(1)
	if shard := receiver.cluster.Sharding.GetShard(entry.Key); receiver.cluster.Part.ContainsShard(shard) {
		return receiver.sorter.Add(shard, entry)
	}
	return nil
}

func (receiver sortingReceiver) DeleteKey(key string) error {
	if shard := receiver.cluster.Sharding.GetShard(key); receiver.cluster.Part.ContainsShard(shard) {
		return receiver.sorter.Delete(shard, key)
	}
	return nil
}

// readInto verifies all that it reads.
func (input backupInput) readInto(ctx context.Context, command *cobra.Command, cluster bulk.Cluster, sorter *shardsort.Sorter) (backup.Summary, error) {
	receiver := sortingReceiver{cluster: cluster, sorter: sorter}
	if !isDirectory(input.path) {
		return readBackup(ctx, command, input.path, func(entry client.Entry) error {
			if !strings.HasPrefix(entry.Key, input.prefix) {
				return nil
			}
			return receiver.AddEntry(entry)
		})
	}
	opened, err := archive.Open(input.path, input.temporaryDirectory)
	if err != nil {
		return backup.Summary{}, err
	}
	defer opened.Close()
	receiver.progress = startProgress(command, "reading", -1)
	summary, err := opened.ReadState(ctx, input.instant, input.prefix, receiver)
	if receiver.progress.stopDrawing(); err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "Read the state of cluster %q at %s.\n", summary.ClusterID, archive.FormatTime(summary.FinishedAt))
	}
	return summary, err
}

// restorePrefix starts its import before it reads the backup, so that every write after the command's start wins.
func restorePrefix(ctx context.Context, command *cobra.Command, flags *importFlags, cluster bulk.Cluster, input backupInput, options backup.RestoreOptions) error {
	if prefixes := cluster.Sharding.GetTokenPrefixes(); !wire.HasAnyPrefix(options.Prefix, prefixes) {
		return fmt.Errorf("--prefix %q is outside the token's prefixes %q", options.Prefix, prefixes)
	}
	sorter, err := flags.newSorter(cluster)
	if err != nil {
		return err
	}
	defer sorter.Close()
	run, err := cluster.OpenRun(ctx, bulk.RunOptions{Action: bulk.ImportAction})
	if err != nil {
		return fmt.Errorf("%w: %w", backup.ErrNothingRestored, err)
	}
	summary, err := input.readInto(ctx, command, cluster, sorter)
	if err == nil && sorter.GetEntryCount() == 0 && !options.DeleteExtraKeys {
		err = fmt.Errorf("the backup has no key that starts with %q", options.Prefix)
	}
	if err == nil {
		err = errors.Join(checkDataLossFlag(command, summary, options), sorter.Finish())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%w: %w", backup.ErrNothingRestored, err), run.Discard(ctx))
	}
	var totals backup.RestoreTotals
	err = flags.runWithCheckpoint(command, sorter, run.Checkpoint, "", func(importOptions bulk.ImportOptions) (_ bulk.ImportTotals, err error) {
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
