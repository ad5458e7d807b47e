package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

const maxPartitionCount = 1024

func newSplitCommand() *cobra.Command {
	var partitionCount int
	command := &cobra.Command{
		Use:   "split DIR",
		Short: "Split one machine's history by key, into DIR/partitions/INDEX",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			if partitionCount < 1 || partitionCount > maxPartitionCount {
				return fmt.Errorf("--partitions is %d, and must be 1 to %d", partitionCount, maxPartitionCount)
			}
			return recording.Directory(paths[0]).Split(filepath.Join(paths[0], "partitions"), partitionCount)
		},
	}
	command.Flags().IntVar(&partitionCount, "partitions", 16, "number of partitions, which must be equal on all machines")
	return command
}

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "summarize DIR NEW_DIR",
		Short: "After the split, write the small part of DIR that \"check --partition-results\" needs to NEW_DIR",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, paths []string) error {
			return recording.Directory(paths[0]).Summarize(recording.Directory(paths[1]))
		},
	}
}

func newCheckPartitionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check-partition DIR...",
		Short: "Check the same partition of every machine, and print the result for \"check --partition-results\"",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			input, err := recording.MergeDirectories(convertToDirectories(paths))
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(report.CheckPartition(input))
		},
	}
}

// addPartitionResults replaces the operations of input with the outputs of check-partition in paths, if there are any.
func addPartitionResults(input *report.Input, paths []string) error {
	for _, path := range paths {
		var partition report.Partition
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &partition)
		}
		if input.Operations = nil; err == nil {
			err = input.AddPartition(partition)
		}
		if err != nil {
			return fmt.Errorf("read the partition result %s: %w", path, err)
		}
	}
	return nil
}
