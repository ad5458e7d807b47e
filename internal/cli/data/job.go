package data

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
)

// sampleSize is the number of bytes at each end of a file that identify it until it has been read.
const sampleSize = 64 << 10

func (flags *bulkFlags) addJobFlag(command *cobra.Command) {
	command.Flags().StringVar(&flags.jobName, "job", "", "a new `NAME` makes this a new job; otherwise the same command continues the earlier one")
}

// describeSource returns the source of a bulk.Job with the input at path. It is empty for a pipe or a missing file.
func describeSource(path string) (string, error) {
	if isDirectory(path) {
		id, err := archive.ReadID(path)
		return "archive " + id, err
	}
	return describeFile(path), nil
}

// describeFile is describeSource for a path that is no archive. It is equal for every copy of a file, and reads so little
// that the job still starts at once.
func describeFile(path string) string {
	info, err := os.Stat(path)
	if path == "-" {
		info, err = os.Stdin.Stat()
	}
	if err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return ""
		}
		defer func() { _ = file.Close() }() // It was only read.
	}
	digest := xxhash.New()
	for _, offset := range []int64{0, max(0, info.Size()-sampleSize)} {
		_, _ = io.Copy(digest, io.NewSectionReader(file, offset, sampleSize)) // The reading of the input reports an error.
	}
	return fmt.Sprintf("%d bytes with the sample %016x", info.Size(), digest.Sum64())
}

// mayRepetitionSucceed reports that the input may be valid, although err has ended its reading, as a full --temp-dir does.
func mayRepetitionSucceed(ctx context.Context, err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	return isFileError || ctx.Err() != nil
}

func reportResumedJob(command *cobra.Command, job bulk.Job, isResumed bool) {
	if isResumed && job.Command != 0 {
		fmt.Fprintf(command.ErrOrStderr(), "Continuing the job that started at %s.\n", job.FormatStart())
	}
}

// reportCompleteJob prints the result of a command that has returned a bulk.CompleteJobError, and returns any other error.
func reportCompleteJob(command *cobra.Command, isJSON bool, err error) error {
	complete, isComplete := errors.AsType[bulk.CompleteJobError](err)
	if !isComplete {
		return err
	}
	return printFinalResult(command, isJSON, struct {
		bulk.ImportTotals
		WasComplete bool      `json:"was_complete"`
		StartedAt   time.Time `json:"started_at"`
	}{WasComplete: true, StartedAt: complete.Job.StartedAt.UTC()}, "%v\n", complete)
}
