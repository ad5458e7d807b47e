package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

func newCheckCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Merge the output directories of all machines of a run, and write the report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var directories []recording.Directory
			for _, path := range paths {
				directories = append(directories, recording.Directory(path))
			}
			return checkRun(directories, cmp.Or(outputDirectory, paths[0]), command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "directory for the report (default: the first DIR)")
	return command
}

func checkRun(directories []recording.Directory, outputDirectory string, output io.Writer) error {
	input, err := recording.MergeDirectories(directories)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "checking %d operations\n", len(input.Operations))
	result := report.Evaluate(input)
	if err := report.Write(outputDirectory, result); err != nil {
		return err
	}
	fmt.Fprintf(output, "%s\nreport: %s\n", report.FormatSummary(result), filepath.Join(outputDirectory, "report.html"))
	if !result.IsPassed() {
		return exitCodeError(exitNotPassed)
	}
	return nil
}
