package setup

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/signals"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/node"
)

func newClusterInitCommand() *cobra.Command {
	var rosterPath, outputPath string
	var options node.GenesisOptions
	var plannedNodeCount int
	command := &cobra.Command{
		Use:   "init --roster FILE",
		Short: "Create the cluster file and the first token",
		Long: `Create the cluster file from a roster, and print the first token, which has every role.

The token is printed once: the cluster file holds only its hash. Copy the cluster file to every
node. A cluster is created once, so an existing cluster file is never overwritten.

The number of shards never changes, and limits the rate of writes. It follows from --planned-nodes.`,
		Example: "  (umask 077; shiftkv cluster init --roster roster.yaml --planned-nodes 4096 > admin.token)",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := rejectZeroFlags(command, "epoch", "relocation-period", "shards", plannedNodesFlag, BlockedPercentFlag); err != nil {
				return err
			}
			return runClusterInit(command, rosterPath, outputPath, plannedNodeCount, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&rosterPath, "roster", "", `roster file: the entries that "shiftkv node init" printed`)
	flags.StringVar(&outputPath, "output", config.DefaultClusterFile, "cluster file to create")
	flags.DurationVar(&options.EpochDuration, "epoch", config.DefaultEpochDuration, "mean time between two rotations of a shard")
	flags.DurationVar(&options.RelocationPeriod, "relocation-period", config.DefaultRelocationPeriod, "time in which relocation covers all data")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of shards, which never changes (default: computed from --planned-nodes)")
	flags.IntVar(&plannedNodeCount, plannedNodesFlag, 0, "number of nodes to which the cluster may grow (default: asked on a terminal, and otherwise that of the roster)")
	command.MarkFlagsMutuallyExclusive("shards", plannedNodesFlag)
	AddFaultFlags(command, &options.Faults)
	requireFlag(command, "roster")
	return command
}

func runClusterInit(command *cobra.Command, rosterPath, outputPath string, plannedNodeCount int, options node.GenesisOptions) error {
	roster, err := config.LoadRoster(rosterPath)
	if err != nil {
		return err
	}
	if options.ShardCount == 0 {
		if options.ShardCount, err = selectShardCount(command, len(roster), plannedNodeCount); err != nil {
			return err
		}
	}
	genesis, token, err := node.NewGenesis(roster, options)
	if err != nil {
		return err
	}
	defer signals.HoldFirst(command.Context())()
	if err := config.WriteGenesis(outputPath, genesis); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(command.OutOrStdout(), token); err != nil {
		// Nobody could administer a cluster whose only token is lost.
		return errors.Join(fmt.Errorf("print the token: %w", err), os.Remove(outputPath))
	}
	fmt.Fprintf(command.ErrOrStderr(), "Wrote %s (nodes: %d, shards: %d). Copy it to every node.\nStore the token safely: it has every role and is not shown again.\n",
		outputPath, len(genesis.Nodes), genesis.ShardCount)
	fmt.Fprintf(command.ErrOrStderr(), "With any number of nodes, these shards sustain at most about %d writes/s. For more, use --%s before the cluster's first start.\n",
		genesis.ShardCount*int(index.MaxResultCount/index.DefaultResultRetention.Seconds()), plannedNodesFlag)
	return nil
}
