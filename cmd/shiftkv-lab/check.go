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
	var partitionResults []string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Merge the output directories of all machines of a run, and write the report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return checkRun(convertToDirectories(paths), partitionResults, cmp.Or(outputDirectory, paths[0]), command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "directory for the report (default: the first DIR)")
	command.Flags().StringSliceVar(&partitionResults, "partition-results", nil, "comma-separated outputs of check-partition, which replace the histories")
	return command
}

func convertToDirectories(paths []string) (directories []recording.Directory) {
	for _, path := range paths {
		directories = append(directories, recording.Directory(path))
	}
	return directories
}

func checkRun(directories []recording.Directory, partitionResults []string, outputDirectory string, output io.Writer) error {
	input, err := recording.MergeDirectories(directories)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "checking %d operations\n", max(len(input.Operations), input.OperationCount))
	if err := addPartitionResults(&input, partitionResults); err != nil {
		return err
	}
	result := report.Evaluate(input)
	if err := report.Write(outputDirectory, result); err != nil {
		return err
	}
	fmt.Fprintf(output, "report: %s\n%s", filepath.Join(outputDirectory, "report.html"), report.FormatSummary(result))
	if !result.IsPassed() {
		return exitCodeError(exitNotPassed)
	}
	return nil
}
