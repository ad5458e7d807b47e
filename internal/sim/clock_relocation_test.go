package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRelocationContinuesAfterAClockCorrection(t *testing.T) {
	f := startClockFixture(t)
	f.stepClocks(time.Hour, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	f.requireMovedValues(f.putKeys(40, objectSize), func() {
		settings := f.readCurrentCatalog().Settings
		settings.IsRelocationPaused, settings.RelocateBefore = true, wire.NewTimestamp(f.GetWallTime().Add(time.Hour+wire.MaxClockSkew))
		f.updateCatalog(api.CatalogUpdate{Settings: &settings})
		f.stepClocks(-time.Hour, f.ListNodes()...)
		f.RunFor(20 * time.Second)
		settings = f.readCurrentCatalog().Settings
		settings.IsRelocationPaused = false
		f.updateCatalog(api.CatalogUpdate{Settings: &settings})
		f.pollUntil("the relocation", func() bool { return f.getStatus().PendingRelocationCount == 0 })
		f.require(settings.RotateBefore.ToTime().Before(f.GetWallTime()), "RotateBefore = %v, expected a past time", settings.RotateBefore.ToTime())
	})
}

// One node's measurements fail, so it keeps the cluster time from before the correction.
func TestNodeThatMissedAClockStepRecordsNoLateTime(t *testing.T) {
	for name, offset := range map[string]wire.NodeID{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			f := startFastClockFixture(t)
			f.SetLayoutFrozen(false)
			staleNode := (f.getLeader() + offset) % wire.NodeID(f.Config.NodeCount)
			dropped := dropMessages(f, func(sent message, _ *wire.ClockRequest) bool { return sent.from == staleNode })
			f.stepClocks(-time.Minute, f.ListNodes()...)
			f.RunFor(15 * time.Second)
			f.SetLayoutFrozen(true)
			f.saveVia(staleNode, f.NewPut(0, objectSize))
			latestTime, descriptor := wire.NewTimestamp(f.GetWallTime().Add(wire.MaxClockSkew)), f.getDescriptor()
			placedAt := max(descriptor.DrawnAt, f.getEntry(0).PlacedAt)
			f.require(descriptor.Order.ClockStepEpoch == 0 || placedAt <= latestTime, "a placement after ClockStepEpoch has the time %d, expected at most %d", placedAt, latestTime)
			f.removeRules(dropped)
			f.SetLayoutFrozen(false)
			f.pollUntil("the rotation for the step", func() bool { return f.getDescriptor().Order.ClockStepEpoch != 0 })
		})
	}
}
