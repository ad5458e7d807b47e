package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// No sync of the slow nodes ends before the power loss, so no reference may list them.
func TestValueOffloadListsOnlySyncedCopies(t *testing.T) {
	config := newConfig()
	config.Tuning.LargeGroupSize, config.Tuning.FreshBudget = 1, 4*objectSize
	f := startFixture(t, config)
	slowNodes := f.getNonMembers()[:3]
	for _, node := range slowNodes {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: time.Hour}
	}
	writes := f.putKeys(16, objectSize)
	f.RunFor(10 * time.Second)
	for _, node := range slowNodes {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.requireListedCopies(writes[:12], config.Tuning.CopyCount)
}

// The coordinator makes no other proposal, so only its relay can commit the copy sequence that exposes the old disk.
func TestRelayedWriteCommitsItsCopySequences(t *testing.T) {
	config := newConfig()
	config.Tuning.LargeGroupSize, config.Tuning.CopyCount = 1, config.NodeCount
	f := startFixture(t, config)
	coordinator, holder := f.getNonMembers()[0], f.getNonMembers()[1]
	image := f.SaveDiskImage(holder)
	write := f.saveVia(coordinator, f.NewPut(0, index.DefaultFreshValueSize+1))
	f.RestoreDiskImage(holder, image)
	f.Restart(holder)
	f.pollUntil("the refill", func() bool { return !f.getReport(holder).IsRefilling })
	f.requireListedCopies([]*sim.Write{write}, config.NodeCount)
}
