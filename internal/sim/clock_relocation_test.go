package sim_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestRelocationContinuesAfterAClockCorrection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startClockFixture(t)
		f.stepClocks(time.Hour, f.ListNodes()...)
		f.RunFor(10 * time.Second)
		f.requireMovedValues(f.putKeys(40, objectSize), func() {
			f.requestMaintenance(adminapi.MaintenanceRequest{Relocate: true, Pause: new(true)})
			f.stepClocks(-time.Hour, f.ListNodes()...)
			f.RunFor(20 * time.Second)
			f.requestMaintenance(adminapi.MaintenanceRequest{Pause: new(false)})
			f.pollUntil("the relocation", func() bool { return f.getStatus().PendingRelocationCount == 0 })
		})
	})
}

// One node's measurements fail, so it keeps the cluster time from before the correction.
func TestPlacementOfANodeThatMissedAClockStepIsExposed(t *testing.T) {
	for name, offset := range map[string]wire.NodeID{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFastClockFixture(t)
			f.SetLayoutFrozen(false)
			staleNode := (f.getLeader() + offset) % wire.NodeID(f.Config.NodeCount)
			dropMessages(f, func(sent message, _ *wire.ClockRequest) bool { return sent.from == staleNode })
			f.stepClocks(-time.Minute, f.ListNodes()...)
			f.RunFor(15 * time.Second)
			f.SetLayoutFrozen(true)
			writes := []*sim.Write{f.saveVia(staleNode, f.NewPut(0, objectSize))}
			f.requireExposedUntilMoved(writes, func() { f.RunFor(2 * time.Minute) })
		})
	}
}
