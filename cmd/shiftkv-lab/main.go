// Command shiftkv-lab attacks a shiftkv cluster that it starts itself, and checks what the clients saw.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/data"
	"github.com/jorvik-press/shiftkv/internal/cli/manage"
	"github.com/jorvik-press/shiftkv/internal/cli/setup"
	"github.com/jorvik-press/shiftkv/internal/contract/release"
	"github.com/jorvik-press/shiftkv/internal/lab/following"
	"github.com/jorvik-press/shiftkv/internal/lab/labnode"
	"github.com/jorvik-press/shiftkv/internal/lab/packetdelay"
)

// The exit codes other than 0.
const (
	exitNotPassed = 1
	exitError     = 2
)

// exitCodeError ends the program with its value, after the cause has been printed.
type exitCodeError int

func (e exitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

func main() {
	root := &cobra.Command{
		Use:           "shiftkv-lab",
		Short:         "Run attack and fault scenarios against real shiftkv processes",
		Version:       release.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newSplitCommand(), newSummarizeCommand(),
		newCheckPartitionCommand(), newMeasureCommand(), newCompareCommand(), newBenchCommand(), newNodeCommand(), newFollowersCommand(), newDelayCommand(), newProductCommand())
	err := root.Execute()
	if code, hasCode := errors.AsType[exitCodeError](err); hasCode {
		os.Exit(int(code))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "shiftkv-lab:", err)
		os.Exit(exitError)
	}
}

// newProductCommand lets a run use the command line of the same build as its nodes.
func newProductCommand() *cobra.Command {
	command := &cobra.Command{Use: "shiftkv", Hidden: true}
	command.AddCommand(setup.NewCommands()...)
	command.AddCommand(data.NewCommands()...)
	manage.AddCommands(command)
	return command
}

func newFollowersCommand() *cobra.Command {
	return &cobra.Command{
		Use: "followers", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return following.Run(command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func newDelayCommand() *cobra.Command {
	return &cobra.Command{
		Use: "delay-packets", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return packetdelay.Serve(command.InOrStdin(), command.OutOrStdout())
		},
	}
}

func newNodeCommand() *cobra.Command {
	var cores []int
	command := &cobra.Command{
		Use:    "node CONFIG_FILE SAMPLE_FILE PROFILE_FILE",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, paths []string) error {
			return labnode.Run(command.Context(), labnode.Options{ConfigPath: paths[0], SamplePath: paths[1], ProfilePath: paths[2], Cores: cores})
		},
	}
	command.Flags().IntSliceVar(&cores, "core", nil, "a core that the node may use (default: the inherited ones)")
	return command
}
