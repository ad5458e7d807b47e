package data

import (
	"cmp"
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
)

// backupInput is what a restore reads: the keys under prefix in a backup file, or in an archive at instant.
type backupInput struct {
	path, prefix, temporaryDirectory string
	// time is empty, and instant zero, for the newest state.
	time    timeFlag
	instant time.Time
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return path != "-" && err == nil && info.IsDir()
}

func newBackupInput(command *cobra.Command, path, timeText, prefix, temporaryDirectory string) (input backupInput, err error) {
	input = backupInput{path: path, prefix: prefix, temporaryDirectory: temporaryDirectory}
	if command.Flags().Changed("time") {
		if input.time, err = parseTimeFlag("time", timeText); err != nil {
			return input, err
		}
		input.instant = input.time.resolveTime(time.Now())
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
	opened, err := openSignedArchive(command, input.path, input.temporaryDirectory)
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

// newJob takes the options that make a restore of this input another job.
func (input backupInput) newJob(options ...any) (bulk.Job, error) {
	source, err := input.describeSource()
	return bulk.NewJob(source, append(options, "restore", input.prefix, input.time.getIdentity())...), err
}

func (input backupInput) describeSource() (bulk.Source, error) {
	if !isDirectory(input.path) {
		return describeFile(input.path), nil
	}
	id, instance, err := archive.ReadID(input.path)
	if !input.instant.IsZero() {
		instance = "" // The copies of an archive differ only in their newest state.
	}
	return bulk.NewArchiveSource(id, instance), err
}

// mayDifferFrom reports that job has read the newest state of another copy of the archive.
func (input backupInput) mayDifferFrom(job bulk.Job, flags *importFlags) bool {
	source, _ := input.describeSource() // The reading of the input reports an error.
	return !flags.isSameInput && source != job.Source
}

// checkAge is bulk.Job.CheckAge if --time has an age.
func (input backupInput) checkAge(job bulk.Job) error {
	if !input.time.isAge() {
		return nil
	}
	return job.CheckAge(time.Now())
}

// readJobInput returns a finished sorter with the input of job, and sets its InputDigest and Instant. The repetition of a
// job reads an archive at the same point.
func (input backupInput) readJobInput(ctx context.Context, command *cobra.Command, flags *importFlags, cluster bulk.Cluster, job *bulk.Job) (*shardsort.Sorter, backup.Summary, error) {
	isArchive := isDirectory(input.path)
	mayDiffer := isArchive && input.mayDifferFrom(*job, flags)
	for input.instant = input.time.resolveTime(job.StartedAt); ; input.instant = job.Instant {
		if mayDiffer && !input.instant.IsZero() {
			return nil, backup.Summary{}, fmt.Errorf("the job of %s has read another copy of this archive, whose newest state was another one, of %s. "+
				"To continue that job, add --same-input. %s", job.FormatStart(), archive.FormatTime(job.Instant), bulk.NewJobAdvice)
		}
		sorter, err := flags.newSorter(cluster)
		if err != nil {
			return nil, backup.Summary{}, err
		}
		summary, err := input.readInto(ctx, command, cluster, sorter)
		if err = cmp.Or(err, sorter.Finish()); err != nil {
			// The unfinished restore may be this job's, which has recorded its point.
			if sorter.Close(); errors.Is(err, archive.ErrUnfinishedRestore) && !job.Instant.IsZero() {
				continue
			}
			if input.time == "" && !input.instant.IsZero() {
				err = fmt.Errorf("the archive has changed since the job of %s, and cannot return to its point: %w. %s", job.FormatStart(), err, bulk.NewJobAdvice)
			}
			return nil, summary, err
		}
		switch digest := sorter.GetDigest(); {
		case !isArchive:
			job.InputDigest = max(1, digest^uint64(summary.FinishedAt.UnixNano()))
		case job.InputDigest == 0:
			job.InputDigest, job.Instant = max(1, digest), summary.CoveringTime
		case input.instant.IsZero() && job.InputDigest != digest:
			// The archive has grown. Its newest state was tried first, because only that one tells a successor that it is complete.
			sorter.Close()
			continue
		}
		return sorter, summary, nil
	}
}
