package setup

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/devcluster"
	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func newDevCommand() *cobra.Command {
	var options devcluster.LoopbackOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster",
		Long: `Run a cluster on loopback, with one "shiftkv serve" process for each node, until SIGINT, SIGTERM or SIGHUP.

An existing directory is resumed with its own node count, ports and settings. Once the cluster
serves, DIR/cluster.json has its token, URLs and process IDs. A node that exits is not restarted.`,
		Example: "  shiftkv dev --nodes 5 --epoch 2s",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := rejectZeroFlags(command, "nodes", "base-port", "epoch", "relocation-period"); err != nil {
				return err
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			ctx, stop := signals.NewCommandContext(command.Context())
			defer stop()
			return devcluster.Run(ctx, options, executable, command.ErrOrStderr())
		},
	}
	// The flags default to zero, which devcluster replaces with the values of an existing cluster.
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "shiftkv-data", "directory of the cluster")
	flags.IntVar(&options.NodeCount, "nodes", 0, fmt.Sprintf("number of nodes (default %d)", devcluster.DefaultNodeCount))
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("first port; each node uses three (default %d)", devcluster.DefaultBasePort))
	flags.DurationVar(&options.EpochDuration, "epoch", 0, fmt.Sprintf("mean time between two rotations of a shard (default %v)", config.DefaultEpochDuration))
	flags.DurationVar(&options.RelocationPeriod, "relocation-period", 0,
		fmt.Sprintf("time in which relocation covers all data (default %v)", config.DefaultRelocationPeriod))
	return command
}
