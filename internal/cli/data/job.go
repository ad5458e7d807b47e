package data

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/archive"
	"github.com/jorvik-press/shiftkv/internal/cli/bulk"
)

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

// describeFile is describeSource for a path that is no archive.
func describeFile(path string) string {
	info, err := os.Stat(path)
	if path == "-" {
		info, err = os.Stdin.Stat()
	}
	if err != nil || !info.Mode().IsRegular() {
		return ""
	}
	return fmt.Sprintf("%q of %d bytes at %d", filepath.Base(path), info.Size(), info.ModTime().UnixNano())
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
