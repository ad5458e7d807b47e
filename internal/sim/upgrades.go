package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// These keys of Report.FaultCounts count the steps of upgrades.
const (
	programUpgradeCount  = "program_upgraded"
	programRollbackCount = "program_rolled_back"
	refusedRollbackCount = "program_refused_by_disk"
	finalizationCount    = "upgrade_finalized"
)

// upgrader replaces programs in both directions during the faults, and in most seeds finalizes the newer format. It
// ignores which programs the nodes run, because safety must not depend on the checks of a finalization.
type upgrader struct {
	faults *faultInjector
	random *rand.Rand
	// isFinalizing is set from the first attempt on, because that may commit at any later time.
	isFinalizing bool
}

// drawPrograms returns the first program of each node of a seed.
func drawPrograms(config Config) (programs []wire.Format) {
	random := simenv.NewRandom(config.Seed, programStream)
	newShare := drawElement(random, 0, 0.5, 0.5, 1)
	for range config.NodeCount {
		programs = append(programs, drawProgram(random, newShare))
	}
	return programs
}

func drawProgram(random *rand.Rand, newShare float64) wire.Format {
	if simenv.DrawBool(random, newShare) {
		return wire.FormatVersion
	}
	return PreviousFormat
}

func startUpgrader(faults *faultInjector, faultDuration time.Duration) *upgrader {
	u := &upgrader{faults: faults, random: simenv.NewRandom(faults.cluster.Config.Seed, upgradeStream)}
	faults.cluster.handleRefusedProgram = u.handleRefusedProgram
	u.scheduleProgramChange()
	if simenv.DrawBool(u.random, 0.75) {
		// An operator's procedures take several times faultDuration.
		faults.schedule(simenv.DrawDuration(u.random, 0, faultDuration*time.Duration(drawElement(u.random, 1, 1, 1, 5))), u.startFinalization)
	}
	return u
}

func (u *upgrader) scheduleProgramChange() {
	u.faults.schedule(drawInterval(u.random, 2*u.faults.config.MeanInterval), func() {
		if !u.faults.isSuspended {
			u.replaceProgram(drawElement(u.random, u.faults.cluster.ListNodes()...), drawProgram(u.random, 0.6))
			u.scheduleCompletion()
		}
		u.scheduleProgramChange()
	})
}

// scheduleCompletion bounds the time for which an old program keeps a node from serving, like that of any other fault.
func (u *upgrader) scheduleCompletion() {
	if u.isFinalizing {
		u.faults.schedule(simenv.DrawDuration(u.random, 0, 2*u.faults.config.MaxDuration), u.completeUpgrade)
	}
}

// replaceProgram leaves a stopped node to the fault that has stopped it.
func (u *upgrader) replaceProgram(id wire.NodeID, format wire.Format) {
	cluster := u.faults.cluster
	if cluster.getProgram(id) == format {
		return
	}
	if cluster.SetProgram(format, id); format == wire.FormatVersion {
		u.faults.counts[programUpgradeCount]++
	} else {
		u.faults.counts[programRollbackCount]++
	}
	if cluster.GetMachine(id).IsRunning() {
		cluster.Crash(id)
		u.faults.startIfStopped(id)
	}
}

// handleRefusedProgram installs the program that the disk of a node needs, which is an error before a finalization.
func (u *upgrader) handleRefusedProgram(id wire.NodeID) (isReplaced bool) {
	if u.isFinalizing {
		u.faults.counts[refusedRollbackCount]++
		u.faults.cluster.SetProgram(wire.FormatVersion, id)
	}
	return u.isFinalizing
}

func (u *upgrader) startFinalization() {
	u.isFinalizing = true
	newShare := drawElement(u.random, 0.3, 0.8, 1)
	for _, id := range u.faults.cluster.ListNodes() {
		if simenv.DrawBool(u.random, newShare) {
			u.replaceProgram(id, wire.FormatVersion)
		}
	}
	u.attemptFinalization()
	u.scheduleCompletion()
}

func (u *upgrader) attemptFinalization() {
	cluster := u.faults.cluster
	cluster.StartFinalization(cluster.drawRunningNode(u.random), wire.FormatVersion, func(_ wire.Version, err error) {
		if err == nil {
			u.faults.counts[finalizationCount]++
		} else {
			u.faults.schedule(retryDelay, u.attemptFinalization)
		}
	})
}

// completeUpgrade gives every node the newer program, if the cluster may need it. It accepts a nil upgrader.
func (u *upgrader) completeUpgrade() {
	if u != nil && u.isFinalizing {
		for _, id := range u.faults.cluster.ListNodes() {
			u.replaceProgram(id, wire.FormatVersion)
		}
	}
}

// requireAdoption requires every shard to have the newer format after a finalization.
func (r *seedRun) requireAdoption() {
	if r.faults.counts[finalizationCount] == 0 {
		return
	}
	deadline := r.Now() + progressTimeout
	for shard := range wire.ShardID(r.Config.ShardCount + 1) {
		r.retryUntil(deadline, fmt.Sprintf("shard %d did not adopt the format", shard), func(via wire.NodeID) error {
			status, err := r.GetShardStatus(via, shard)
			if status.Format != wire.FormatVersion {
				return errors.Join(fmt.Errorf("it has format %d", status.Format), err)
			}
			return nil
		})
	}
}
