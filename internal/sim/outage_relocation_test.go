package sim_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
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
				f.requireMovedValues(writes, func() { f.runRelocation(request) })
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

		f.runRelocation(adminapi.MaintenanceRequest{Cutoff: cutoff})
		first = f.getEntry(0).PlacedAt
		f.restartAll()
		f.RunFor(time.Minute)
		f.require(f.getEntry(0).PlacedAt == first, "key 0 has moved again")
	})
}

// rotateAfterOutage restarts every node, and waits for the rotation that follows.
func (f *fixture) rotateAfterOutage() {
	epoch := f.getEpoch()
	f.restartAll()
	f.SetLayoutFrozen(false)
	f.pollUntil("the rotation after the outage", func() bool { return f.getStatus().Epoch > epoch })
	f.RunFor(10 * time.Second)
}

// requirePlacedSince fails unless each of the first keyCount keys has a placement time of at least since.
func (f *fixture) requirePlacedSince(keyCount history.KeyIndex, since wire.Timestamp) {
	f.t.Helper()
	for key := range keyCount {
		f.require(f.getEntry(key).PlacedAt >= since, "key %d has not moved", key)
	}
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
		f.rotateAfterOutage()
		f.Crash(3, 4)
		f.waitUntil("a running leader", func() bool { return f.GetNode(f.getLeader()) != nil })
		epoch, requestedAt := f.getStatus().Epoch, wire.NewTimestamp(f.GetWallTime())
		settings := f.runRelocation(request)
		status := f.getStatus()
		f.require(status.Epoch == epoch, "the group of epoch %d has rotated", epoch)
		f.require(status.RelayoutVersion < settings.RelayoutVersion, "the cutoff is certified without a rotation: %+v", status)
		f.requirePlacedSince(40, requestedAt)
		f.requireValues(writes)
	})
}

func TestRelocationAfterAnOutageNeverNeedsARotation(t *testing.T) {
	for name, stallRotationAfterOutage := range map[string]func(*fixture){
		"no rotation since the outage": func(f *fixture) {
			epoch := f.getEpoch()
			probes := dropMessages(f, func(message, *wire.ProbeRequest) bool { return true })
			f.Crash(f.ListNodes()...)
			f.Restart(f.ListNodes()...)
			f.RunFor(10 * time.Second)
			f.Crash(3, 4)
			f.removeRules(probes)
			f.waitUntil("a running leader", func() bool { return f.GetNode(f.getLeader()) != nil })
			f.require(f.getStatus().Epoch == epoch, "the group of epoch %d has rotated since the outage", epoch)
		},
		"measured step": func(f *fixture) {
			f.RunFor(time.Minute)
			f.stepClocks(-5*time.Second, f.ListNodes()...)
			f.RunFor(2 * time.Minute)
			f.rotateAfterOutage()
			f.Crash(3, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startClockFixture(t)
				f.putKeys(40, objectSize)
				stallRotationAfterOutage(f)
				requestedAt := f.requestMaintenance(adminapi.MaintenanceRequest{Relocate: true, Pause: new(false)}).RelocateBefore
				f.RunFor(3 * time.Minute)
				status := f.getStatus()
				f.require(status.PendingRelocationCount == 0, "%d pages are pending in epoch %d", status.PendingRelocationCount, status.Epoch)
				f.requirePlacedSince(40, wire.NewTimestamp(requestedAt))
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
			f.requireMovedValues(writes, func() { f.runRelocation(adminapi.MaintenanceRequest{Cutoff: time.Unix(seconds, 0)}) })
		})
	}
}

func TestMeasuredClockStepNeitherEndsNorRepeatsARelocationAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, writes, cutoff := startOutageFixture(t)
		stepClocksBack := func() {
			f.stepClocks(-5*time.Second, f.ListNodes()...)
			f.RunFor(2 * time.Minute)
		}
		f.requestMaintenance(adminapi.MaintenanceRequest{Relocate: true, Cutoff: cutoff, Pause: new(true)})
		stepClocksBack()
		f.require(f.getStatus().PendingRelocationCount > 0, "no page of the paused relocation is pending")
		f.requireMovedValues(writes, func() {
			f.requestMaintenance(adminapi.MaintenanceRequest{Pause: new(false)})
			f.pollUntil("the relocation", func() bool { return f.getStatus().PendingRelocationCount == 0 })
		})
		f.SetLayoutFrozen(false)

		f.RunFor(time.Minute) // A placement time that the step puts in the future would count as old.
		placedAt := f.getEntry(0).PlacedAt
		stepClocksBack()
		f.require(f.getEntry(0).PlacedAt == placedAt, "key 0 has moved again")
	})
}

func TestPrefixDoesNotCancelTheRelocationOfAllData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startClockFixture(t)
		f.requireMovedValues(f.putKeys(40, objectSize), func() {
			f.requestMaintenance(adminapi.MaintenanceRequest{Relocate: true, Pause: new(true)})
			f.runRelocation(adminapi.MaintenanceRequest{Prefix: sim.GetKeyName(0)})
		})
	})
}
