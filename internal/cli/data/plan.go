package data

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/cli/plan"
	"github.com/jorvik-press/shiftkv/internal/cli/setup"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// The default load is that of the full-scale cluster, in proportion to the node count.
const (
	fullScaleNodeCount = 4096
	fullScaleKeyCount  = 200_000_000
	fullScaleReadRate  = 150_000
	fullScaleWriteRate = 5000
)

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan",
		Short: "Calculate the sizes, odds, disk and bandwidth of a cluster",
		Long: `Calculate the sizes, odds, disk and bandwidth of a cluster. This needs no running cluster.

The default load is 200 million keys, 150,000 reads/s and 5,000 writes/s for 4,096 nodes, and in proportion
for another node count.`,
		Args:         cobra.NoArgs,
		SilenceUsage: true,
	}
	var input plan.Input
	flags := command.Flags()
	flags.IntVar(&input.NodeCount, "nodes", fullScaleNodeCount, "`NUMBER` of nodes")
	flags.IntVar(&input.ShardCount, "shards", 0, "`NUMBER` of shards of a cluster that has grown (default that of a new cluster)")
	flags.IntVar(&input.ZoneCount, "zones", 3, "`NUMBER` of zones of equal size")
	flags.Int64Var(&input.KeyCount, "keys", 0, "`NUMBER` of keys")
	flags.IntVar(&input.KeySize, "key-size", 64, "mean `BYTES` of a key")
	valueSize := flags.String("value-size", "1kB", "mean `SIZE` of a value")
	flags.Float64Var(&input.ReadRate, "reads", 0, "`NUMBER` of reads per second")
	flags.Float64Var(&input.WriteRate, "writes", 0, "`NUMBER` of writes per second")
	flags.DurationVar(&input.EpochDuration, "epoch", config.DefaultEpochDuration, "mean time between two rotations of a shard")
	flags.DurationVar(&input.RelocationPeriod, "relocation-period", config.DefaultRelocationPeriod, "time in which relocation covers all data")
	setup.AddFaultFlags(command, &input.Faults)
	isJSON := flags.Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		size, err := humanize.ParseBytes(*valueSize)
		if err != nil || size > wire.MaxValueSize {
			return fmt.Errorf("--value-size is %q, and must be a size from 0 to 1MiB", *valueSize)
		}
		if err := placement.CheckBlockedPercent(input.Faults.BlockedPercent); err != nil {
			return err
		}
		input.ValueSize = int(size)
		applyDefaultLoad(&input, flags.Changed)
		result, err := plan.Calculate(input)
		if err != nil {
			return err
		}
		if *isJSON {
			return printJSON(command.OutOrStdout(), result)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s keys with values of %s bytes, %s reads/s and %s writes/s\n\n", humanize.Comma(input.KeyCount),
			humanize.Comma(int64(size)), humanize.Comma(int64(math.Round(input.ReadRate))), humanize.Comma(int64(math.Round(input.WriteRate))))
		return result.WriteText(command.OutOrStdout())
	}
	return command
}

func applyDefaultLoad(input *plan.Input, isFlagSet func(name string) bool) {
	scale := max(0, float64(input.NodeCount)/fullScaleNodeCount)
	if !isFlagSet("keys") {
		input.KeyCount = int64(scale * fullScaleKeyCount)
	}
	if !isFlagSet("reads") {
		input.ReadRate = scale * fullScaleReadRate
	}
	if !isFlagSet("writes") {
		input.WriteRate = scale * fullScaleWriteRate
	}
	if !isFlagSet("zones") {
		input.ZoneCount = max(1, min(input.ZoneCount, input.NodeCount))
	}
}
