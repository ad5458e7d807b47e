package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestNodeWithoutClusterTimeAcceptsNoExpiredToken(t *testing.T) {
	f := startClockFixture(t)
	token := wire.Token{Hash: wire.Digest{7}, Roles: wire.RoleWrite, ExpiresAt: f.requireCorrectClusterTime(0).Add(5 * time.Second)}
	f.updateCatalog(api.CatalogUpdate{PutTokens: []wire.Token{token}})
	f.RunFor(10 * time.Second)
	f.Crash(2)
	f.StepClock(2, -time.Hour)
	dropMessages(f, func(sent message, _ *wire.ClockRequest) bool { return sent.from == 2 })
	f.Restart(2)
	f.RunFor(20 * time.Second)
	_, err := runCall(f, 2, func(operations api.Operations, done func(wire.Token, error)) {
		operations.Authorize(token.Hash, wire.RoleWrite, done)
	})
	f.require(errors.Is(err, api.ErrNoClusterTime), "Authorize returned %v, expected ErrNoClusterTime", err)
}

// startFastClockFixture returns a frozen layout whose group was drawn while all clocks are a minute ahead.
func startFastClockFixture(t *testing.T) *fixture {
	f := startClockFixture(t)
	f.stepClocks(time.Minute, f.ListNodes()...)
	f.restartAll()
	f.SetLayoutFrozen(false)
	settings := f.Config.Settings
	settings.RotateBefore = wire.NewTimestamp(f.GetWallTime().Add(time.Minute + wire.MaxClockSkew))
	settings.RotationVersion = f.readCurrentCatalog().Version + 1
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.pollUntil("the rotation", func() bool { return f.getStatus().RotationVersion >= settings.RotationVersion })
	f.SetLayoutFrozen(true)
	return f
}

// requireExposedUntilMoved records a cutoff of the true time in a frozen layout, and calls changeClocks. The shard must
// report the relayout as complete only after its group and the values of writes have moved.
func (f *fixture) requireExposedUntilMoved(writes []*sim.Write, changeClocks func()) {
	f.t.Helper()
	f.SetLayoutFrozen(true)
	epoch, version := f.getEpoch(), f.requestRelayout(wire.NewTimestamp(f.GetWallTime().Add(wire.CutoffMargin)))
	f.setRelocationPaused(true) // A restart ends the freeze.
	changeClocks()
	status := f.getStatus()
	f.require(status.RelayoutVersion < version, "the cutoff is certified although no value has moved: %+v", status)
	f.requireMovedValues(writes, func() {
		f.SetLayoutFrozen(false)
		f.setRelocationPaused(false)
		f.pollUntil("the relayout", func() bool { return f.getStatus().RelayoutVersion >= version })
	})
	f.require(f.getEpoch() > epoch, "the group of epoch %d has not rotated", epoch)
}

func (f *fixture) setRelocationPaused(isPaused bool) {
	settings := f.readCurrentCatalog().Settings
	settings.IsRelocationPaused = isPaused
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
}

func TestPlacementIsExposedAfterAClockStepDuringAnOutage(t *testing.T) {
	f := startFastClockFixture(t)
	f.requireExposedUntilMoved(f.putKeys(1, objectSize), func() {
		f.Crash(f.ListNodes()...)
		f.stepClocks(-time.Minute, f.ListNodes()...)
		f.RunFor(2 * time.Minute)
		f.Restart(f.ListNodes()...)
		f.RunFor(10 * time.Second)
	})
}

func TestPlacementIsExposedAfterClockStepsInARow(t *testing.T) {
	for _, schedule := range []struct{ step, interval time.Duration }{
		{30 * time.Second, 0}, {30 * time.Second, 1500 * time.Millisecond}, {30 * time.Second, 6 * time.Second}, {2500 * time.Millisecond, 6 * time.Second},
	} {
		t.Run(fmt.Sprint(schedule.step, " every ", schedule.interval), func(t *testing.T) {
			f := startFastClockFixture(t)
			f.requireExposedUntilMoved(f.putKeys(1, objectSize), func() {
				for range time.Minute / schedule.step {
					f.stepClocks(-schedule.step, f.ListNodes()...)
					f.RunFor(schedule.interval)
				}
				f.RunFor(2 * time.Minute)
			})
		})
	}
}

// The clocks lose 900 parts in a million, which no node can distinguish from the drift of its monotonic clock.
func TestPlacementIsExposedAfterTheClocksWereSlewed(t *testing.T) {
	f := startClockFixture(t)
	const lead, step = 6 * time.Second, 90 * time.Millisecond
	f.stepClocks(lead, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	version := f.requestRelayout(wire.NewTimestamp(f.GetWallTime().Add(lead)))
	f.pollUntil("the relayout", func() bool { return f.getStatus().RelayoutVersion >= version })
	f.requireExposedUntilMoved(f.putKeys(1, objectSize), func() {
		for range lead / step {
			f.stepClocks(-step, f.ListNodes()...)
			f.RunFor(100 * time.Second)
		}
	})
}

func TestPlacementUnderFastClocksIsExposedAfterTheirTimeHasPassed(t *testing.T) {
	f := startFastClockFixture(t)
	writes := f.putKeys(1, objectSize)
	f.stepClocks(-time.Minute, f.ListNodes()...)
	f.requireCorrectClusterTime(0)
	f.requireExposedUntilMoved(writes, func() { f.RunFor(2 * time.Minute) })
}

// requestRelayout commits the settings of an offboarding with the given cutoff, and returns their version.
func (f *fixture) requestRelayout(cutoff wire.Timestamp) wire.Version {
	catalog := f.readCurrentCatalog()
	settings, version := catalog.Settings, catalog.Version+1
	settings.IsRelocationPaused, settings.RotateBefore, settings.RelocateBefore, settings.RelayoutCutoff = false, cutoff, cutoff, cutoff
	settings.RotationVersion, settings.RelocationVersion, settings.RelayoutVersion = version, version, version
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	return version
}

func (f *fixture) readCurrentCatalog() api.Catalog {
	catalog, err := runCall(f, 0, func(operations api.Operations, done func(api.Catalog, error)) { operations.GetCatalog(true, done) })
	f.require(err == nil, "GetCatalog returned %v", err)
	return catalog
}

// requireMovedValues runs relocate, and then damages every earlier copy, so that only moved values can be read.
func (f *fixture) requireMovedValues(writes []*sim.Write, relocate func()) {
	f.t.Helper()
	exposed := f.listCopies()
	relocate()
	f.SetLayoutFrozen(true)
	for key, holders := range f.listCopies() {
		for _, holder := range holders {
			if exposed[key] != nil {
				f.FlipBit(holder, key)
			}
		}
	}
	f.requireValues(writes)
}

// The offset is the error of the cluster time at the request, relative to that of the placements. No node sees a step.
func TestRelayoutMovesEverythingWhateverItsCutoffTime(t *testing.T) {
	for _, offset := range []time.Duration{-30 * time.Second, 30 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startClockFixture(t)
			f.RunFor(time.Minute)
			writes, epoch := f.putKeys(40, objectSize), f.getEpoch()
			f.requireMovedValues(writes, func() {
				version := f.requestRelayout(wire.NewTimestamp(f.GetWallTime().Add(offset)))
				f.pollUntil("the relayout", func() bool { return f.getStatus().RelayoutVersion >= version })
			})
			f.require(f.getEpoch() > epoch, "the group of epoch %d has not rotated", epoch)
		})
	}
}

func TestRelocationAfterAClockStepMovesValuesWhoseTimeHasPassed(t *testing.T) {
	for _, prefix := range []string{"", sim.GetKeyName(0)[:1]} {
		synctest.Test(t, func(t *testing.T) {
			f := startClockFixture(t)
			f.stepClocks(time.Minute, f.ListNodes()...)
			f.RunFor(10 * time.Second)
			writes := f.putKeys(40, objectSize)
			f.stepClocks(-time.Minute, f.ListNodes()...)
			f.requireCorrectClusterTime(0)
			f.requireMovedValues(writes, func() { f.runRelocation(adminapi.MaintenanceRequest{Prefix: prefix}) })
		})
	}
}
