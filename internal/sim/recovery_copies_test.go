package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// No sync of a non-member ends before the power loss, so only the members' copies may have counted.
func TestSavedValueSurvivesLossOfUnsyncedCopies(t *testing.T) {
	f := startFixture(t, newConfig())
	slowNodes := f.getNonMembers()
	normalLatency := f.GetMachine(slowNodes[0]).Disk.Conditions.SyncLatency
	for _, node := range slowNodes {
		f.GetMachine(node).Disk.Conditions.SyncLatency = simenv.Latency{Min: time.Hour}
	}
	writes := f.putKeys(8, objectSize)
	for _, node := range slowNodes {
		f.GetMachine(node).CrashKeepingWrites(0)
		f.GetMachine(node).Disk.Conditions.SyncLatency = normalLatency
	}
	copies := f.listCopies()
	f.require(len(copies) == len(writes), "the disks have %d objects, expected %d", len(copies), len(writes))
	for key, holders := range copies {
		f.require(len(holders) >= f.Config.Tuning.CopyCount, "object %x is on nodes %v, expected %d synced copies", key, holders, f.Config.Tuning.CopyCount)
	}
	f.restartAll()
	f.requireValues(writes)
}
