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
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
)

// sampleSize is the number of bytes at each end of a file in bulk.Source.SampleHash.
const sampleSize = 64 << 10

func (flags *bulkFlags) addJobFlag(command *cobra.Command) {
	command.Flags().StringVar(&flags.jobName, "job", "", "a new `NAME` makes this a new job; otherwise the same command continues the earlier one")
}

// describeFile returns the source of a bulk.Job, which is zero for a pipe or a missing file. It reads so little that the job still starts at once.
func describeFile(path string) bulk.Source {
	file := os.Stdin
	if path != "-" {
		// Opening a named pipe would block, and closing it would end its writer.
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() {
			return bulk.Source{}
		}
		if file, err = os.Open(path); err != nil {
			return bulk.Source{}
		}
		defer func() { _ = file.Close() }() // It was only read.
	}
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return bulk.Source{}
	}
	digest := xxhash.New()
	for _, offset := range []int64{0, max(0, status.Size-sampleSize)} {
		_, _ = io.Copy(digest, io.NewSectionReader(file, offset, sampleSize)) // The reading of the input reports an error.
	}
	// The sample of a small file is its whole content. No program can modify a larger one and keep its ctime.
	var instance string
	if status.Size > 2*sampleSize {
		instance = fmt.Sprint(status.Ino, status.Ctim, status.Mtim)
	}
	return bulk.NewSource(fmt.Sprint(status.Size, digest.Sum64()), instance)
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
