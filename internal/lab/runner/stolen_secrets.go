package runner

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/intruder"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Nothing deletes the canary keys, so one read at the end shows whether they were ever written.
	outsiderCanaryKey = "lab/canary-outsider"
	controlCanaryKey  = "lab/canary-control"
	attemptDuration   = 2 * time.Second
	controlTimeout    = 20 * time.Second
)

func (r *runner) hasIntruder() bool {
	return r.Scenario.HasStolenSecrets && r.Topology.MachineIndex == 0
}

func (r *runner) addGate(gate report.Gate) {
	r.record.AccessRecord(func(record *recording.Record) { record.Input.ExtraGates = append(record.Input.ExtraGates, gate) })
}

// runIntruder impersonates every node once, from outside the roster, evenly spaced over the attack phase.
func (r *runner) runIntruder(ctx context.Context, attackStart time.Time) {
	var attempts sync.WaitGroup
	genesis, results := r.cluster.BuildGenesis(), make([]intruder.Result, len(r.Topology.Nodes))
	interval := max(0, r.Scenario.Duration-attemptDuration) / time.Duration(len(results))
	for index, node := range r.Topology.Nodes {
		if !timing.SleepUntil(ctx, attackStart.Add(time.Duration(index)*interval)) {
			break
		}
		attempts.Go(func() {
			attemptContext, cancel := context.WithTimeout(ctx, attemptDuration)
			defer cancel()
			var err error
			results[index], err = intruder.Attempt{
				Genesis: genesis, NodeID: node.ID, PrivateKey: r.cluster.DerivePrivateKey(node.ID),
				Address: netip.AddrPortFrom(r.selectIntruderIP(node.ID), 0), CanaryKey: outsiderCanaryKey,
			}.Run(attemptContext)
			r.reportProblem(err)
		})
	}
	attempts.Wait()
	var total intruder.Result
	for _, result := range results {
		total.Add(result)
	}
	r.addGate(intruder.EvaluateDisclosure(total))
}

// selectIntruderIP alternates between an unrelated IP address and that of the impersonated node, where only
// the port is outside the roster. On several machines there is only the address of this machine.
func (r *runner) selectIntruderIP(id wire.NodeID) netip.Addr {
	switch {
	case r.Topology.IsMultiMachine():
		return r.Topology.Machines[r.Topology.MachineIndex]
	case id%2 == 0:
		return r.Topology.GetAttackerAddresses()[0]
	}
	return r.Topology.Nodes[id].Peer.Addr()
}

// checkIntruder reads the canary. For the positive control it then kills a local node, and repeats the
// attempt from that node's roster address.
func (r *runner) checkIntruder(ctx context.Context) error {
	isVisible, err := r.isKeyVisible(ctx, outsiderCanaryKey)
	if err != nil {
		return err
	}
	r.addGate(intruder.EvaluateCanary(isVisible))
	node := r.localNodes[0]
	if err := r.processes[node.ID].Kill(); err != nil {
		return err
	}
	controlContext, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	result, err := intruder.Attempt{
		Genesis: r.cluster.BuildGenesis(), NodeID: node.ID, PrivateKey: r.cluster.DerivePrivateKey(node.ID),
		Address: node.Peer, CanaryKey: controlCanaryKey,
	}.Run(controlContext)
	if err != nil {
		return fmt.Errorf("impersonate node %d at its roster address: %w", node.ID, err)
	}
	if isVisible, err = r.isKeyVisible(ctx, controlCanaryKey); err == nil {
		r.addGate(intruder.EvaluateControl(result, isVisible))
	}
	return err
}

func (r *runner) isKeyVisible(ctx context.Context, key string) (isVisible bool, err error) {
	store, err := r.createStoreClient()
	if err != nil {
		return false, err
	}
	defer store.Close()
	err = timing.RetryUntilSuccess(ctx, pollInterval, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, adminRequestTimeout)
		defer cancel()
		_, err := store.Get(attemptContext, key)
		if isVisible = err == nil; isVisible || errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return fmt.Errorf("read %s: %w", key, err)
	})
	return isVisible, err
}
