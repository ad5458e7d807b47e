package sim_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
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
	f.updateCatalog(api.CatalogUpdate{Settings: &settings})
	f.pollUntil("the rotation", func() bool { return f.getStatus().GroupDrawnAt >= settings.RotateBefore })
	f.SetLayoutFrozen(true)
	return f
}

func TestPlacementIsExposedAfterAClockStepDuringAnOutage(t *testing.T) {
	synctest.Test(t, checkExposureAfterAClockStepDuringAnOutage)
}

func checkExposureAfterAClockStepDuringAnOutage(t *testing.T) {
	f := startFastClockFixture(t)
	f.require(f.readCurrentCatalog().Settings.IsRelocationPaused, "relocation is not paused")
	f.putKeys(1, objectSize)
	for _, node := range f.ListNodes() {
		f.Crash(node)
		f.StepClock(node, -time.Minute)
	}
	cutoff := wire.NewTimestamp(f.GetWallTime().Add(wire.MaxClockSkew))
	f.RunFor(2 * time.Minute)
	for _, node := range f.ListNodes() {
		f.Restart(node)
	}
	f.RunFor(10 * time.Second)
	status := f.getStatus()
	f.require(status.OldestPlacementAt < cutoff || status.OldestEpoch <= status.OutageEpoch, "the value counts as placed after the cutoff: %+v", status)
	survey, err := f.GetClusterStatus(0)
	f.require(err == nil && survey.UnavailableShardCount == 0, "GetClusterStatus returned %+v, %v", survey, err)
	f.require(survey.Shards[status.Shard].HasUncertainTimes() && survey.UncertainShardCount > 0, "the exposure age is not flagged as a lower bound: %+v", survey)
}

func TestPlacementIsExposedAfterClockStepsInARow(t *testing.T) {
	for _, schedule := range []struct{ step, interval time.Duration }{
		{30 * time.Second, 0}, {30 * time.Second, 1500 * time.Millisecond}, {30 * time.Second, 6 * time.Second}, {2500 * time.Millisecond, 6 * time.Second},
	} {
		t.Run(fmt.Sprint(schedule.step, " every ", schedule.interval), func(t *testing.T) {
			f := startFastClockFixture(t)
			cutoff := wire.NewTimestamp(f.GetWallTime().Add(wire.MaxClockSkew))
			for range time.Minute / schedule.step {
				f.stepClocks(-schedule.step, f.ListNodes()...)
				f.RunFor(schedule.interval)
			}
			f.RunFor(2 * time.Minute)
			placedAt := f.getStatus().OldestPlacementAt
			f.require(placedAt < cutoff, "the frozen group counts as drawn %d ms after the cutoff", placedAt-cutoff)
		})
	}
}

// The clocks lose 900 parts in a million, which is within the allowance for the drift of a monotonic clock.
func TestPlacementIsExposedAfterTheClocksWereSlewed(t *testing.T) {
	f := startClockFixture(t)
	const lead, step = 6 * time.Second, 90 * time.Millisecond
	f.stepClocks(lead, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	version := f.requestRelayout(wire.NewTimestamp(f.GetWallTime().Add(lead)))
	f.pollUntil("the relayout", func() bool { return f.getStatus().RelayoutVersion >= version })
	f.SetLayoutFrozen(true)
	cutoff := wire.NewTimestamp(f.GetWallTime().Add(wire.MaxClockSkew))
	for range lead / step {
		f.stepClocks(-step, f.ListNodes()...)
		f.RunFor(100 * time.Second)
	}
	var violation error
	if status := f.getStatus(); status.OldestPlacementAt >= cutoff && status.OldestEpoch > status.OutageEpoch {
		violation = errors.New("the frozen group counts as drawn after the cutoff")
	}
	knownbug.ExpectFailure(t, "bug-unobserved-clock-step", violation)
}

func TestPlacementUnderFastClocksIsExposedAfterTheirTimeHasPassed(t *testing.T) {
	f := startFastClockFixture(t)
	f.stepClocks(-time.Minute, f.ListNodes()...)
	epoch, cutoff := f.getEpoch(), f.requireCorrectClusterTime(0).Add(wire.MaxClockSkew)
	f.RunFor(2 * time.Minute)
	f.require(f.getEpoch() == epoch && f.getStatus().OldestPlacementAt < cutoff,
		"the group of epoch %d counts as drawn after the cutoff %d, although it has not moved", epoch, cutoff)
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
	f := startClockFixture(t)
	f.stepClocks(time.Minute, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	writes := f.putKeys(40, objectSize)
	f.stepClocks(-time.Minute, f.ListNodes()...)
	cutoff := f.requireCorrectClusterTime(0).Add(wire.MaxClockSkew)
	f.RunFor(2 * time.Minute)
	settings := f.readCurrentCatalog().Settings
	f.require((settings.ClockLead-time.Minute).Abs() < time.Second, "ClockLead = %v, expected that 5 nodes count the step of 1m once", settings.ClockLead)
	f.requireMovedValues(writes, func() {
		settings.IsRelocationPaused, settings.RelocateBefore = false, cutoff
		f.updateCatalog(api.CatalogUpdate{Settings: &settings})
		f.pollUntil("the relocation", func() bool { return f.getStatus().OldestPlacementAt >= cutoff })
	})
}
