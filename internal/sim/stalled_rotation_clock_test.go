package sim_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The values have times after the cutoff, so no page is pending while they have not moved. That is why
// "relocation start --wait" must not succeed before the rotation.
func TestRotationMovesTheValuesThatAClockStepHidFromARelocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startClockFixture(t)
		f.RunFor(2 * time.Minute)
		f.Crash(3, 4)
		f.waitUntil("a running leader", func() bool { return f.GetNode(f.getLeader()) != nil })
		writes := f.putKeys(40, objectSize)
		f.stepClocks(-5*time.Second, 0, 1, 2)
		f.requireMovedValues(writes, func() {
			settings := f.runRelocation(adminapi.MaintenanceRequest{})
			status := f.getStatus()
			f.require(status.RotationVersion < settings.RelocationVersion && status.RelayoutVersion < settings.RelayoutVersion,
				"the request counts as complete while no group can rotate: %+v", status)
			f.Restart(3, 4)
			f.pollUntil("the relayout", func() bool { return f.getStatus().RelayoutVersion >= settings.RelayoutVersion })
		})
	})
}

// The election follows just after the placement times have passed, so the new leader never sees them in the future.
func TestPeriodicRelocationKeepsItsPeriodAfterAClockStepAndAnElection(t *testing.T) {
	t.Parallel()
	// After a third of the period, the scan finishes within seconds of the deadline, on either side.
	const step = scanTestPeriod * 5 / 12
	f := startScanFixture(t, 1000*time.Hour)
	before, deadline := f.listPlacementTimes(scanTestKeyCount), f.Now()+scanTestPeriod
	f.SetLayoutFrozen(false)
	f.stepClocks(-step, f.ListNodes()...)
	f.RunFor(step - wire.MaxClockSkew)
	leader := f.getLeader()
	appends := dropMessages(f, func(sent message, _ *wire.RaftMessage) bool { return sent.from == leader })
	f.saveVia(f.getFollowers()[0], f.NewPut(scanTestKeyCount, inlineSize))
	f.removeRules(appends)
	f.require(f.getLeader() != leader, "node %d still leads", leader)
	f.RunFor(deadline - f.Now())
	knownbug.ExpectFailure(t, "bug-election-delays-scan", f.checkAllMoved(before))
}
