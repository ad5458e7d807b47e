package data

import (
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
	"github.com/jorvik-press/shiftkv/internal/cli/shardsort"
)

// The bounds on --sort-memory.
const (
	minSortMemory = 1 << 20
	maxSortMemory = 16 << 30
)

// importFlags are the flags that import and "backup restore" share.
type importFlags struct {
	*bulkFlags
	checkpointPath, temporaryDirectory, sortMemory string
	keysPerSecond                                  int
	isSameInput                                    bool
}

func addImportFlags(command *cobra.Command) *importFlags {
	flags := &importFlags{bulkFlags: addBulkFlags(command)}
	flags.addParallelFlags(command)
	flags.addJobFlag(command)
	command.Flags().BoolVar(&flags.isSameInput, "same-input", false, "continue the job that has read another copy of this file or archive")
	command.Flags().StringVar(&flags.checkpointPath, "checkpoint", "", "record the progress in `FILE`, and resume from it if it exists")
	command.Flags().StringVar(&flags.temporaryDirectory, "temp-dir", os.TempDir(), "`DIRECTORY` with room for a sorted copy of the keys and values")
	command.Flags().StringVar(&flags.sortMemory, "sort-memory", "256MiB", "`SIZE` of the sort buffer")
	command.Flags().IntVar(&flags.keysPerSecond, "rate", 0, "send at most this `NUMBER` of keys per second (default unlimited)")
	return flags
}

// newSorter also validates the flags, before any input is read.
func (flags *importFlags) newSorter(cluster bulk.Cluster) (*shardsort.Sorter, error) {
	if flags.keysPerSecond < 0 {
		return nil, fmt.Errorf("--rate is %d, and must be positive", flags.keysPerSecond)
	}
	size, err := humanize.ParseBytes(flags.sortMemory)
	if err != nil || size < minSortMemory || size > maxSortMemory {
		return nil, fmt.Errorf("--sort-memory is %q, and must be a size from 1MiB to 16GiB", flags.sortMemory)
	}
	return shardsort.New(shardsort.Config{ShardCount: cluster.Sharding.ShardCount, MemorySize: int(size), TemporaryDirectory: flags.temporaryDirectory})
}

// runImport finishes sorter, opens the checkpoint and calls run. action names what a checkpoint is valid for.
func (flags *importFlags) runImport(
	command *cobra.Command, cluster bulk.Cluster, sorter *shardsort.Sorter, action string, run func(bulk.ImportOptions) (bulk.ImportTotals, error),
) error {
	if err := sorter.Finish(); err != nil {
		return err
	}
	job := fmt.Sprintf("%s of input %016x, part %s, into cluster %s", action, sorter.GetDigest(), cluster.Part, cluster.Sharding.ClusterID)
	checkpoint, err := bulk.OpenCheckpoint(flags.checkpointPath, job)
	if err != nil {
		return err
	}
	return flags.runWithCheckpoint(command, sorter, checkpoint, "", run)
}

// runWithRun is runWithCheckpoint for the keys of run.
func (flags *importFlags) runWithRun(command *cobra.Command, sorter *shardsort.Sorter, run *bulk.Run, store func(bulk.ImportOptions) (bulk.ImportTotals, error)) error {
	job, isResumed := run.GetJob()
	reportResumedJob(command, job, isResumed)
	return flags.runWithCheckpoint(command, sorter, run.Checkpoint, run.GetOpenID(), store)
}

// runWithCheckpoint calls run with a progress bar, and says after a failure how to continue. openID, unless
// empty, names an import that a failure does not end.
func (flags *importFlags) runWithCheckpoint(
	command *cobra.Command, sorter *shardsort.Sorter, checkpoint *bulk.Checkpoint, openID string, run func(bulk.ImportOptions) (bulk.ImportTotals, error),
) error {
	progress := startProgress(command, "importing", sorter.GetEntryCount())
	totals, err := run(bulk.ImportOptions{KeysPerSecond: flags.keysPerSecond, Checkpoint: checkpoint, ReportProgress: progress.addCount})
	progress.stopDrawing()
	if err == nil || errors.Is(err, backup.ErrNothingRestored) {
		return err
	}
	fmt.Fprint(command.ErrOrStderr(), describeImportTotals(totals))
	isRestoreOfShards := command.Name() == "restore" && !command.Flags().Changed("prefix")
	switch {
	case errors.Is(err, client.ErrWriteCancelled):
		fmt.Fprintln(command.ErrOrStderr(), "Some keys may have been stored.")
	case flags.checkpointPath == "" && (openID != "" || isRestoreOfShards):
		fmt.Fprintln(command.ErrOrStderr(), "Some keys may have been stored. The same command continues, and keeps later writes.")
	case flags.checkpointPath == "":
		fmt.Fprintln(command.ErrOrStderr(), "Some keys may have been stored. The same command starts again, and overwrites the writes since then.")
	default:
		fmt.Fprintf(command.ErrOrStderr(), "Some keys may have been stored. The same command resumes from %q.\n", flags.checkpointPath)
	}
	if openID != "" {
		fmt.Fprintf(command.ErrOrStderr(), "If you do not continue, run \"shiftkv import abort %s\", which also stops its delayed requests.\n", openID)
	}
	return err
}
