package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strconv"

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
