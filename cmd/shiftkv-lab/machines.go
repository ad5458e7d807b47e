package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/lab/exchange"
	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
	"github.com/jorvik-press/shiftkv/internal/lab/partitioncheck"
	"github.com/jorvik-press/shiftkv/internal/lab/runner"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/scheduling"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// machineHosts holds the host names of topology.MachineRoles.
type machineHosts struct{ nodes, targets, load, flood []string }

func (h machineHosts) isEmpty() bool {
	return len(h.nodes)+len(h.targets)+len(h.load)+len(h.flood) == 0
}

// assignMachines sets the topology of options. With target machines, it directs every attack at their nodes.
func assignMachines(ctx context.Context, hosts machineHosts, machineIndex int, options *runner.Options) (err error) {
	if options.Scenario.HasControl {
		return errors.New("a scenario with with_control needs a single machine")
	}
	resolveHosts := func(names []string) []netip.Addr {
		addresses, resolveErr := topology.ResolveHosts(ctx, names)
		err = errors.Join(err, resolveErr)
		return addresses
	}
	roles := topology.MachineRoles{
		Nodes: resolveHosts(hosts.nodes), Targets: resolveHosts(hosts.targets), Load: resolveHosts(hosts.load), Flood: resolveHosts(hosts.flood),
	}
	if err != nil {
		return err
	}
	for index := 0; index < len(options.Scenario.Attacks) && len(roles.Targets) > 0; index++ {
		attack := &options.Scenario.Attacks[index]
		if count := attack.GetNodeCount(options.Scenario.NodeCount); count != len(roles.Targets) || attack.IsMoving {
			return fmt.Errorf("--target-machines has %d machines, expected %d and an attack that does not move", len(roles.Targets), count)
		}
		attack.Target = scenario.TargetEndpoints
	}
	options.Topology, err = topology.NewMultiMachine(options.Scenario.NodeCount, roles, machineIndex)
	return err
}

// runOnSeveralMachines records this machine's part of the run, and takes part in its check.
func runOnSeveralMachines(command *cobra.Command, options runner.Options) (err error) {
	runID, err := options.ComputeRunID()
	if err != nil {
		return err
	}
	if options.Exchange, err = exchange.Listen(runID, options.Topology.ListMachineAddresses(), options.Topology.MachineIndex); err != nil {
		return err
	}
	defer func() { _ = options.Exchange.Close() }() // It has only served files.
	if err := recordRun(command.Context(), options); err != nil {
		return err
	}
	manualCheck := fmt.Sprintf("recorded in %s; pass the directories of all machines to \"shiftkv-lab check\"", options.Output)
	// The gates of a control need every operation.
	if options.Scenario.Cluster.IsLayoutFrozen {
		fmt.Fprintln(command.OutOrStdout(), manualCheck)
		return nil
	}
	verdict, err := partitioncheck.CheckRun(command.Context(), options.Exchange, options.Topology.MachineIndex, options.Output)
	if err != nil {
		return fmt.Errorf("check the run: %w\n%s", err, manualCheck)
	}
	if fmt.Fprintf(command.OutOrStdout(), "report.html is in the output directory of machine 0\n%s", verdict.Summary); !verdict.IsPassed {
		return exitCodeError(exitNotPassed)
	}
	return nil
}

func newMeasureCommand() *cobra.Command {
	var duration time.Duration
	command := &cobra.Command{
		Use:   "measure",
		Short: "Print this machine's host steal and wake-up lag under a load like that of nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			speed, err := machinespeed.MeasureSpeed(command.Context(), duration)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), speed)
			}
			return err
		},
	}
	command.Flags().DurationVar(&duration, "duration", 10*time.Second, "length of the measurement")
	return command
}

// assignCores separates the generator from the nodes, by --load-cores or else by cluster.cores. On a saturated machine
// that raises the goodput by a fifth or more (journal/tls-connections.md). It is off by default because the right
// count depends on the scenario.
func assignCores(loadCoreCount int, options *runner.Options) error {
	nodeCoreCount, layout := options.Scenario.Cluster.CoreCount, options.Topology
	if loadCoreCount == 0 && nodeCoreCount == 0 || len(layout.GetLocalNodes()) == 0 {
		return nil
	}
	cores, err := scheduling.ListCores()
	if err != nil {
		return err
	}
	if loadCoreCount < 0 || loadCoreCount >= len(cores) {
		return fmt.Errorf("--load-cores is %d, expected at least 1 and fewer than the %d available", loadCoreCount, len(cores))
	}
	if loadCoreCount == 0 {
		loadCoreCount = max(0, len(cores)-nodeCoreCount)
	}
	if loadCoreCount == 0 && layout.LoadIndex >= 0 {
		return fmt.Errorf("cluster.cores is %d, expected fewer than the %d available, because the generator needs the others", nodeCoreCount, len(cores))
	}
	for _, core := range cores[loadCoreCount:] {
		options.NodeCommand = append(options.NodeCommand, "--core", strconv.Itoa(core))
	}
	return scheduling.SetCores(cores[:loadCoreCount])
}
