package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (f *importFixture) startResetFromSource(resetAt time.Duration) {
	descriptor := &wire.Descriptor{DrawnAt: wire.Timestamp(0).Add(resetAt), Source: &wire.ResetSource{RetainsDerivedResults: true}}
	descriptor.Group.Shard, descriptor.Group.Epoch = 1, wire.Epoch(f.state.Epoch.GetGeneration()+1)<<32+1
	f.state = f.state.StartReset(descriptor)
}

func (f *importFixture) resetFromSource(resetAt time.Duration) {
	f.startResetFromSource(resetAt)
	now := wire.Timestamp(0).Add(resetAt)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{
		RestoredGeneration: f.state.Epoch.GetGeneration(), WriteIDTime: now,
		DerivedIDTime: now.Add(16 * time.Minute),
	}})
	f.transferState()
}

// sendDerivedWrite sends value with a lookup that has found pageVersion.
func (f *importFixture) sendDerivedWrite(expected wire.Status, sentAt time.Duration, value string, pageVersion wire.Version) wire.Version {
	f.Helper()
	f.idCount++
	write := newDerivedWrite(byte(f.idCount), sentAt, value, wire.Condition{})
	write.PageSeed, write.PageVersion = f.state.FindPage("a").Object.Seed, pageVersion
	return f.requireStatus(expected, wire.Command{Body: write}).Version
}

func (f *importFixture) flushRecent() {
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.Swap{
		OldSeeds: []wire.Seed{f.state.FindPage("").Object.Seed}, Version: f.state.Metadata.Version,
		NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed(f.newID())}}},
	}})
}

func TestResetRefusesOnlyTheWritesWithoutIDThatMayUndoAnother(t *testing.T) {
	const resetAt = 3 * time.Minute
	for name, run := range map[string]func(*importFixture){
		"kept result": func(f *importFixture) {
			f.sendDerivedWrite(wire.StatusIDRequired, resetAt, "x", 0)
		},
		"unchanged key": func(f *importFixture) {
			version := f.sendDerivedWrite(wire.StatusApplied, resetAt, "n", 0)
			if repeated := f.sendDerivedWrite(wire.StatusApplied, resetAt, "n", 0); repeated != version {
				f.Errorf("the copy has version %d, expected %d", repeated, version)
			}
		},
		"later write": func(f *importFixture) {
			version := f.sendDerivedWrite(wire.StatusApplied, resetAt, "n", 0)
			f.sendDerivedWrite(wire.StatusIDRequired, resetAt, "lost", 0)
			f.flushRecent()
			f.requireStatus(wire.StatusLookupRequired, wire.Command{Body: newDerivedWrite(0, resetAt, "lost", wire.Condition{})})
			f.sendDerivedWrite(wire.StatusIDRequired, resetAt+14*time.Minute, "lost", version)
			f.sendDerivedWrite(wire.StatusApplied, resetAt+16*time.Minute, "lost", version)
		},
		"later delete": func(f *importFixture) {
			f.deleteKey("a")
			f.flushRecent()
			f.transferState()
			f.sendDerivedWrite(wire.StatusIDRequired, resetAt, "lost", 0)
		},
		"later delete of another key": func(f *importFixture) {
			f.deleteKey("b")
			f.flushRecent()
			f.sendDerivedWrite(wire.StatusApplied, resetAt, "n", 0)
		},
		"second reset": func(f *importFixture) {
			f.sendDerivedWrite(wire.StatusApplied, resetAt, "n", 0)
			f.resetFromSource(resetAt + 5*time.Minute)
			f.sendDerivedWrite(wire.StatusIDRequired, resetAt+14*time.Minute, "lost", 0)
			f.sendDerivedWrite(wire.StatusApplied, resetAt+16*time.Minute, "lost", 0)
		},
		"lost conflict": func(f *importFixture) {
			f.requireStatus(wire.StatusIDRequired, wire.Command{Body: newDerivedWrite(0, resetAt, "lost", wire.Condition{IfNoneMatch: wire.VersionSet{IsPresent: true}})})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			f.sendDerivedWrite(wire.StatusApplied, 0, "x", 0)
			f.sendDerivedWrite(wire.StatusApplied, 0, "y", 0)
			f.resetFromSource(resetAt)
			run(f)
		})
	}
}

func TestRestoreExpiresSavedResultsAboveItsFloor(t *testing.T) {
	const restoredAt = 5 * time.Minute
	for name, startRestore := range map[string]func(*importFixture){
		"reset": func(f *importFixture) { f.startResetFromSource(restoredAt) },
		"all shards": func(f *importFixture) {
			floors := wire.RestoreStart{Version: 1 << wire.VersionGenerationShift, RestoringGeneration: 1, WriteIDTime: wire.Timestamp(0).Add(restoredAt)}
			f.requireStatus(wire.StatusApplied, wire.Command{Body: &floors})
		},
	} {
		for idName, idTime := range map[string]time.Duration{"old ID": 0, "leading ID": restoredAt + time.Minute} {
			t.Run(name+", "+idName, func(t *testing.T) {
				f := newImportFixture(t)
				write := &wire.Write{ID: wire.WriteID{15: 1}.WithTimestamp(wire.Timestamp(0).Add(idTime)), Record: wire.Record{Key: "a"}, IsIDOld: idTime == 0}
				f.requireStatus(wire.StatusApplied, wire.Command{Body: write})
				startRestore(f)
				f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 1}})
				f.requireStatus(wire.StatusIDExpired, wire.Command{Body: write})
				f.requireStatus(wire.StatusIDExpired, wire.Command{Body: &wire.Cancel{ID: write.ID, Key: "a"}})
			})
		}
	}
}
