package main

import (
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

func newCompareCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "compare DIR DIR IMAGE",
		Short: "Plot the latency and the misses of two runs side by side, as .svg or .png",
		Args:  cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, paths []string) error {
			left, err := report.Read(paths[0])
			if err != nil {
				return err
			}
			right, err := report.Read(paths[1])
			if err != nil {
				return err
			}
			return report.WriteComparison(paths[2], left, right)
		},
	}
}
