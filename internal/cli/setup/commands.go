// Package setup implements the commands that create and run nodes: node init, cluster init, serve and dev.
package setup

import (
	"fmt"

	"github.com/spf13/cobra"
)

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		NewParentCommand("node", "Set up, add, remove and check nodes", newNodeInitCommand()),
		NewParentCommand("cluster", "Create and export the cluster file, and change the faults to tolerate", newClusterInitCommand()),
		newServeCommand(),
		newDevCommand(),
		newVersionCommand(),
	}
}

// NewParentCommand returns a command that only groups children.
func NewParentCommand(name, description string, children ...*cobra.Command) *cobra.Command {
	// Without RunE, cobra skips Args, and exits with 0 after an unknown subcommand.
	parent := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(children...)
	return parent
}

func requireFlag(command *cobra.Command, name string) {
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// rejectZeroFlags is for numeric flags whose zero value would otherwise select a default.
func rejectZeroFlags(command *cobra.Command, names ...string) error {
	for _, name := range names {
		flag := command.Flags().Lookup(name)
		if value := flag.Value.String(); flag.Changed && (value == "0" || value == "0s") {
			return fmt.Errorf("--%s must be greater than 0", name)
		}
	}
	return nil
}
