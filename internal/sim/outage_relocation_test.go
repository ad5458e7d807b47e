package sim_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// startOutageFixture places values under clocks that are a minute ahead, and corrects those during an outage of 10 s.
func startOutageFixture(t *testing.T) (_ *fixture, _ []*sim.Write, cutoff time.Time) {
	f := startFastClockFixture(t)
	writes := f.putKeys(40, objectSize)
	f.Crash(f.ListNodes()...)
	f.stepClocks(-time.Minute, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	f.Restart(f.ListNodes()...)
	f.SetLayoutFrozen(false)
	f.RunFor(10 * time.Second)
	return f, writes, f.GetWallTime()
}

func (f *fixture) requestMaintenance(request adminapi.MaintenanceRequest) adminapi.Settings {
	f.t.Helper()
	settings, err := f.RequestMaintenance(0, request)
	f.require(err == nil, "RequestMaintenance(%+v) returned %v", request, err)
	return settings
}

// runRelocation resumes the relocation only after the wrong placement times have passed, and waits for its end.
func (f *fixture) runRelocation(request adminapi.MaintenanceRequest) adminapi.Settings {
	f.t.Helper()
	request.Relocate, request.Pause = true, new(true)
	settings := f.requestMaintenance(request)
	f.RunFor(2 * time.Minute)
	f.requestMaintenance(adminapi.MaintenanceRequest{Pause: new(false)})
	f.pollUntil("the relocation", func() bool { return f.getStatus().PendingRelocationCount == 0 })
	return settings
}

func TestRelocationMovesValuesFromBeforeAClockStepDuringAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		hasCutoff bool
		prefix    string
	}{"cutoff": {true, ""}, "default cutoff": {false, ""}, "prefix": {true, sim.GetKeyName(0)[:1]}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, writes, cutoff := startOutageFixture(t)
				request := adminapi.MaintenanceRequest{Prefix: test.prefix}
				if test.hasCutoff {
					request.Cutoff = cutoff
				}
				f.requireMovedValues(writes, func() {
					f.runRelocation(request)
					status := f.getStatus()
					f.require(status.OldestEpoch > status.OutageEpoch, "epoch %d remains after the outage in epoch %d", status.OldestEpoch, status.OutageEpoch)
				})
			})
		})
	}
}

func TestRelocationAfterAnOutageMovesOnlyItsPrefixAndOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, cutoff := startOutageFixture(t)
		first, last := f.getEntry(0).PlacedAt, f.getEntry(39).PlacedAt
		f.runRelocation(adminapi.MaintenanceRequest{Prefix: sim.GetKeyName(0), Cutoff: cutoff})
		f.require(f.getEntry(0).PlacedAt != first && f.getEntry(39).PlacedAt == last, "expected key 0 to move, and key 39 to stay")

		assumed := f.runRelocation(adminapi.MaintenanceRequest{Cutoff: cutoff})
		first = f.getEntry(0).PlacedAt
		later := f.runRelocation(adminapi.MaintenanceRequest{Cutoff: cutoff})
		f.require(later.ClockStepVersion == assumed.ClockStepVersion, "a request without uncertain times has assumed a step")
		f.restartAll()
		f.RunFor(time.Minute)
		f.require(f.getEntry(0).PlacedAt == first, "key 0 has moved again")
	})
}

func (f *fixture) requireNoUncertainTimes() {
	f.t.Helper()
	status := f.getStatus()
	f.require(status.OldestEpoch > status.OutageEpoch, "epoch %d remains after the outage in epoch %d", status.OldestEpoch, status.OutageEpoch)
}

func TestRelocationAfterAnOutageCompletesWhileRotationIsStalled(t *testing.T) {
	checkRelocationWithStalledRotation(t, adminapi.MaintenanceRequest{})
}

func TestRelocationWithAnEarlyCutoffCompletesWhileRotationIsStalled(t *testing.T) {
	checkRelocationWithStalledRotation(t, adminapi.MaintenanceRequest{Cutoff: time.Unix(1, 0)})
}

func checkRelocationWithStalledRotation(t *testing.T, request adminapi.MaintenanceRequest) {
	synctest.Test(t, func(t *testing.T) {
		f := startClockFixture(t)
		writes := f.putKeys(40, objectSize)
		f.restartAll()
		f.SetLayoutFrozen(false)
		f.pollUntil("the rotation after the outage", func() bool { status := f.getStatus(); return status.Epoch > status.OutageEpoch })
		f.RunFor(10 * time.Second)
		f.Crash(3, 4)
		epoch := f.getStatus().Epoch
		settings := f.runRelocation(request)
		f.require(settings.ClockStepVersion == settings.RelocationVersion, "the request has assumed no step: %+v", settings)
		f.require(f.getStatus().Epoch == epoch, "the group of epoch %d has rotated", epoch)
		f.requireNoUncertainTimes()
		f.requireValues(writes)
	})
}

func TestRelocationAfterAnOutageNeverNeedsARotation(t *testing.T) {
	for name, stallRotationAfterOutage := range map[string]func(*fixture){
		"no rotation since the outage": func(f *fixture) {
			probes := dropMessages(f, func(message, *wire.ProbeRequest) bool { return true })
			f.Crash(f.ListNodes()...)
			f.Restart(f.ListNodes()...)
			f.RunFor(10 * time.Second)
			f.Crash(3, 4)
			f.removeRules(probes)
			status := f.getStatus()
			f.require(status.Epoch == status.OutageEpoch, "epoch %d follows the outage in epoch %d", status.Epoch, status.OutageEpoch)
		},
		"measured step": func(f *fixture) {
			f.RunFor(time.Minute)
			f.stepClocks(-5*time.Second, f.ListNodes()...)
			f.RunFor(2 * time.Minute)
			f.require(f.readCurrentCatalog().Settings.ClockStepVersion != 0, "no step was committed")
			f.restartAll()
			f.SetLayoutFrozen(false)
			f.pollUntil("the rotation after the outage", func() bool { status := f.getStatus(); return status.Epoch > status.OutageEpoch })
			f.RunFor(10 * time.Second)
			f.Crash(3, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startClockFixture(t)
				f.putKeys(40, objectSize)
				stallRotationAfterOutage(f)
				f.requestMaintenance(adminapi.MaintenanceRequest{Relocate: true, Pause: new(false)})
				f.RunFor(3 * time.Minute)
				var violation error
				if status := f.getStatus(); status.PendingRelocationCount > 0 {
					violation = fmt.Errorf("%d pages are pending in epoch %d, after an outage in epoch %d", status.PendingRelocationCount, status.Epoch, status.OutageEpoch)
				}
				knownbug.ExpectFailure(t, "bug-unobserved-clock-step", violation)
				f.Restart(3, 4)
				f.pollUntil("the relocation with all nodes", func() bool { return f.getStatus().PendingRelocationCount == 0 })
			})
		})
	}
}

func TestRelocationAfterAnOutageMovesValuesWithACutoffOfZeroOrLess(t *testing.T) {
	for _, seconds := range []int64{0, -1} {
		synctest.Test(t, func(t *testing.T) {
			f, writes, _ := startOutageFixture(t)
			f.requireMovedValues(writes, func() {
				f.runRelocation(adminapi.MaintenanceRequest{Cutoff: time.Unix(seconds, 0)})
				f.requireNoUncertainTimes()
			})
		})
	}
}

func TestMeasuredClockStepNeitherEndsNorRepeatsARelocationAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, cutoff := startOutageFixture(t)
		commitStep := func() {
			version := f.readCurrentCatalog().Settings.ClockStepVersion
			f.stepClocks(-5*time.Second, f.ListNodes()...)
			f.RunFor(2 * time.Minute)
			f.require(f.readCurrentCatalog().Settings.ClockStepVersion > version, "no step was committed after version %d", version)
		}
		f.requestMaintenance(adminapi.MaintenanceRequest{Relocate: true, Cutoff: cutoff, Pause: new(true)})
		commitStep()
		f.require(f.getStatus().PendingRelocationCount > 0, "no page of the paused relocation is pending")
		f.requestMaintenance(adminapi.MaintenanceRequest{Pause: new(false)})
		f.pollUntil("the relocation", func() bool { return f.getStatus().PendingRelocationCount == 0 })
		f.requireNoUncertainTimes()

		f.RunFor(time.Minute) // A placement time that the step puts in the future would count as old.
		placedAt := f.getEntry(0).PlacedAt
		commitStep()
		f.require(f.getEntry(0).PlacedAt == placedAt, "key 0 has moved again")
	})
}
