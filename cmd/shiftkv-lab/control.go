package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/runner"
)

// runWithControl runs the scenario's control and then the scenario, and compares their reads.
func runWithControl(command *cobra.Command, options runner.Options) error {
	controlOptions, output := options, command.OutOrStdout()
	controlOptions.Scenario = options.Scenario.BuildControl()
	controlOptions.Output = recording.Directory(filepath.Join(string(options.Output), "control"))
	labels := []string{"frozen layout", "moving layout"}
	results := make([]report.Report, len(labels))
	for index, current := range []runner.Options{controlOptions, options} {
		fmt.Fprintf(output, "== %s\n", labels[index])
		current.StartTime = time.Now()
		var err error
		if results[index], err = recordAndCheckRun(command, current); err != nil {
			return err
		}
		fmt.Fprintln(output)
	}
	plotPath := filepath.Join(string(options.Output), "comparison.png")
	if err := report.WriteComparison(plotPath, results[0], results[1]); err != nil {
		return err
	}
	for index, result := range results {
		reads := result.Traffic.AllReads
		fmt.Fprintf(output, "%s: %d of %d reads missed their deadline during the attack\n", labels[index], reads.AttackMissCount, reads.AttackCount)
	}
	fmt.Fprintf(output, "plot: %s\n", plotPath)
	return requirePassed(results...)
}
