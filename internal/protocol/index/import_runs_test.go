package index

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// importFixture is a shard whose write ID floor starts at zero.
type importFixture struct {
	*testing.T
	state   *State
	idCount uint64
	// fence is that of each swap and action.
	fence wire.ImportFence
}

func newImportFixture(t *testing.T) *importFixture {
	return &importFixture{T: t, state: NewGenesisState(1, nil, 0, 0)}
}

func (f *importFixture) newID() (id wire.WriteID) {
	f.idCount++
	binary.BigEndian.PutUint64(id[:], uint64(f.state.Metadata.WriteIDTime.Add(DefaultResultRetention))<<16)
	binary.BigEndian.PutUint64(id[8:], f.idCount)
	return id
}

func (f *importFixture) requireStatus(expected wire.Status, command wire.Command) wire.Result {
	f.Helper()
	result := applyEntry(f.state, wire.Entry{Command: wire.EncodeCommand(&command)}).Result
	if result.Status != expected {
		f.Fatalf("status = %d, expected %d", result.Status, expected)
	}
	return result
}

func (f *importFixture) changeRun(expected wire.Status, command wire.ImportCommand) wire.Result {
	f.Helper()
	return f.requireStatus(expected, wire.Command{Body: &command, Token: 1})
}

func (f *importFixture) openRun() wire.WriteID {
	f.Helper()
	run := f.newID()
	f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: run})
	return run
}

func (f *importFixture) deleteKey(key string) {
	f.Helper()
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.Write{ID: f.newID(), Record: wire.Record{Key: key, IsTombstone: true}}})
}

// importKey also flushes recent.
func (f *importFixture) importKey(expected wire.Status, run wire.WriteID, createdCount int) {
	f.Helper()
	id := f.newID()
	f.requireStatus(expected, wire.Command{Body: &wire.Swap{
		OldSeeds: []wire.Seed{f.state.FindPage("").Object.Seed}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed(id)}}}, Version: f.state.Metadata.Version,
		ImportedKeys: []wire.KeyHash{1}, ImportID: id, ImportRun: run, ImportFence: f.fence, ImportCounts: wire.ImportCounts{StoredCount: 1, CreatedCount: createdCount},
	}})
}

func (f *importFixture) advanceTime(duration time.Duration) {
	for ; duration > 0; duration -= maxFloorStep {
		f.raiseFloor(min(duration, maxFloorStep))
	}
}

func (f *importFixture) raiseFloor(duration time.Duration) {
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.WriteIDFloor{WriteIDTime: f.state.Metadata.WriteIDTime.Add(duration)}})
}

// transferState replaces the state with a copy that is built from its pieces.
func (f *importFixture) transferState() {
	builder, err := NewBuilder(f.state.GetHeader())
	for cursor := new(PieceCursor); cursor.HasMore() && err == nil; {
		err = builder.AddPiece(f.state.EncodePiece(cursor))
	}
	if err == nil {
		f.state, err = builder.GetState(f.state.GetCheckpoint())
	}
	if err != nil {
		f.Fatal(err)
	}
}

func TestImportRunSeesLaterDeletionsAfterFlushAndTransfer(t *testing.T) {
	f := newImportFixture(t)
	f.deleteKey("a")
	first := f.openRun()
	f.deleteKey("b")
	second := f.openRun()
	f.deleteKey("c")
	f.importKey(wire.StatusApplied, first, 1)
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportAbort, ID: first})
	retry := f.newID()
	f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: retry, PreviousIDs: []wire.WriteID{first}})
	f.transferState()
	for run, expected := range map[wire.WriteID][]string{retry: {"b", "c"}, second: {"c"}} {
		if view := f.state.GetRequestedView(&wire.ViewRequest{ImportRun: run, LastImportKey: "c"}); !slices.Equal(view.Imports[0].DeletedKeys, expected) || len(view.Records) > 0 {
			t.Errorf("deleted keys = %q with %d recent records, expected %q and none", view.Imports[0].DeletedKeys, len(view.Records), expected)
		}
	}
}

func (f *importFixture) sendAction(expected wire.Status, action wire.ImportAction, run wire.WriteID) wire.Result {
	f.Helper()
	return f.changeRun(expected, wire.ImportCommand{Action: action, ID: run, Fence: f.fence})
}

// restoreKey runs a restore whose only swap creates createdCount keys.
func (f *importFixture) restoreKey(createdCount int) {
	f.Helper()
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{RestoringGeneration: 1, Version: 1 << wire.VersionGenerationShift}})
	f.sendAction(wire.StatusRestoring, wire.ImportStart, f.newID())
	f.importKey(wire.StatusApplied, wire.WriteID{}, createdCount)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 1}})
}

func TestOnlyAStartCreatesAnImportRun(t *testing.T) {
	f := newImportFixture(t)
	run := f.newID()
	for _, action := range []wire.ImportAction{wire.ImportResume, wire.ImportRenew, wire.ImportFinish} {
		f.sendAction(wire.StatusImportUnknown, action, run)
		f.importKey(wire.StatusImportUnknown, run, 1)
	}
	f.sendAction(wire.StatusApplied, wire.ImportAbort, run)
	f.sendAction(wire.StatusImportEnded, wire.ImportStart, run)
	if header := f.state.imports.GetHeader(); header != nil {
		t.Errorf("the table is %+v, expected none", header)
	}
}

func TestRepeatedStartKeepsTheStartVersion(t *testing.T) {
	f := newImportFixture(t)
	expected, run := f.state.Metadata.Version, f.openRun()
	for _, delay := range []time.Duration{0, time.Hour} {
		f.deleteKey("key")
		f.advanceTime(delay)
		if version := f.sendAction(wire.StatusApplied, wire.ImportStart, run).Version; version != expected {
			t.Errorf("start version = %d after %v, expected %d", version, delay, expected)
		}
	}
}

func TestSuspendedImportRunRejectsDelayedCommands(t *testing.T) {
	f := newImportFixture(t)
	run := f.openRun()
	f.sendAction(wire.StatusApplied, wire.ImportSuspend, run)
	f.transferState()
	f.sendAction(wire.StatusApplied, wire.ImportStart, run)
	f.sendAction(wire.StatusImportSuspended, wire.ImportResume, run)
	f.importKey(wire.StatusImportSuspended, run, 1)
	f.fence = 2
	f.sendAction(wire.StatusApplied, wire.ImportResume, run)
	f.fence = 1
	f.importKey(wire.StatusImportSuspended, run, 1)
	f.sendAction(wire.StatusApplied, wire.ImportSuspend, run)
	f.fence = 2
	f.importKey(wire.StatusApplied, run, 1)
}

func TestEndedImportRunRejectsDelayedCommands(t *testing.T) {
	for name, test := range map[string]struct {
		action                    wire.ImportAction
		duration                  time.Duration
		startStatus, resumeStatus wire.Status
	}{
		"finish":                     {wire.ImportFinish, 0, wire.StatusImportEnded, wire.StatusImportEnded},
		"finish after the ID's life": {wire.ImportFinish, time.Hour, wire.StatusImportEnded, wire.StatusImportEnded},
		"abort":                      {wire.ImportAbort, 0, wire.StatusImportEnded, wire.StatusImportUnknown},
		"abort after the ID's life":  {wire.ImportAbort, time.Hour, wire.StatusIDExpired, wire.StatusImportUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			run := f.openRun()
			f.importKey(wire.StatusApplied, run, 1)
			f.advanceTime(test.duration)
			f.sendAction(wire.StatusApplied, wire.ImportResume, run)
			f.importKey(wire.StatusApplied, run, 0)
			if counts := f.sendAction(wire.StatusApplied, test.action, run).ImportCounts; *counts != (wire.ImportCounts{StoredCount: 2, CreatedCount: 1}) {
				t.Errorf("counts = %+v, expected 2 stored and 1 created", counts)
			}
			f.transferState()
			f.sendAction(test.startStatus, wire.ImportStart, run)
			f.sendAction(test.resumeStatus, wire.ImportResume, run)
			f.importKey(test.resumeStatus, run, 1)
			f.sendAction(wire.StatusApplied, test.action, run)
		})
	}
}

func TestFinishedImportRunIsRememberedWithoutTombstones(t *testing.T) {
	f := newImportFixture(t)
	run := f.openRun()
	f.deleteKey("key")
	f.sendAction(wire.StatusApplied, wire.ImportFinish, run)
	f.advanceTime(ImportRunTimeout)
	if f.deleteKey("key"); f.state.imports.tombstones.Len() > 0 {
		t.Error("the shard retains tombstones without an open run")
	}
	f.transferState()
	f.sendAction(wire.StatusApplied, wire.ImportFinish, run)
	f.advanceTime(time.Second)
	f.sendAction(wire.StatusImportUnknown, wire.ImportFinish, run)
	f.transferState()
}

func TestForgottenImportRunStaysEnded(t *testing.T) {
	f := newImportFixture(t)
	var runs []wire.WriteID
	for range maxFinishedImportCount + 1 {
		runs = append(runs, f.openRun())
		f.sendAction(wire.StatusApplied, wire.ImportFinish, runs[len(runs)-1])
	}
	f.sendAction(wire.StatusImportUnknown, wire.ImportFinish, runs[0])
	f.sendAction(wire.StatusImportEnded, wire.ImportStart, runs[0])
	f.sendAction(wire.StatusApplied, wire.ImportFinish, runs[1])
}

func TestAbandonedImportRunsAreBounded(t *testing.T) {
	f := newImportFixture(t)
	abandoned := f.openRun()
	var later wire.WriteID
	for index := range 5000 {
		if f.deleteKey(fmt.Sprintf("%01000d", index)); index == 2500 {
			later = f.openRun()
		}
	}
	if f.transferState(); f.state.imports.tombstoneSize > MaxTombstoneSize {
		t.Errorf("the tombstones have %d bytes", f.state.imports.tombstoneSize)
	}
	f.importKey(wire.StatusImportOutdated, abandoned, 1)
	f.sendAction(wire.StatusImportOutdated, wire.ImportResume, abandoned)
	f.importKey(wire.StatusApplied, later, 1)
	// It cannot store more keys, but has lost none.
	f.sendAction(wire.StatusApplied, wire.ImportRenew, abandoned)

	if f.advanceTime(ImportRunTimeout + time.Second); f.state.imports.GetHeader() != nil || f.state.imports.tombstones.Len() > 0 {
		t.Errorf("%d tombstones remain after the timeout", f.state.imports.tombstones.Len())
	}
	f.sendAction(wire.StatusImportUnknown, wire.ImportFinish, later)
	f.transferState()
}

func TestTokenAtItsImportQuotaEvictsNothing(t *testing.T) {
	f := newImportFixture(t)
	var runs []wire.WriteID
	for range MaxOpenImportCount / 2 {
		runs = append(runs, f.openRun())
	}
	f.advanceTime(ImportRunTimeout - time.Minute)
	f.sendAction(wire.StatusImportLimit, wire.ImportStart, f.newID())
	other := f.newID()
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.ImportCommand{ID: other}, Token: 2})
	for _, run := range runs {
		f.importKey(wire.StatusApplied, run, 1)
	}
	f.sendAction(wire.StatusApplied, wire.ImportAbort, other)
	f.sendAction(wire.StatusApplied, wire.ImportFinish, runs[0])
	f.openRun()
}

func TestTransientImportRunExpiresUnlessItIsRenewed(t *testing.T) {
	f := newImportFixture(t)
	transient, durable := f.newID(), f.openRun()
	f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: transient, IsTransient: true})
	for range 2 {
		f.advanceTime(TransientImportRunTimeout)
		f.sendAction(wire.StatusApplied, wire.ImportRenew, transient)
	}
	f.advanceTime(TransientImportRunTimeout + time.Second)
	f.importKey(wire.StatusImportUnknown, transient, 1)
	f.importKey(wire.StatusApplied, durable, 1)
}

func TestRestoreSuspendsImportRunsAndEndsThemIfItChangesAKey(t *testing.T) {
	for createdCount, test := range []struct{ beforeResume, afterResume wire.Status }{
		{wire.StatusImportSuspended, wire.StatusApplied}, {wire.StatusImportReverted, wire.StatusImportReverted},
	} {
		f := newImportFixture(t)
		finished := f.openRun()
		f.sendAction(wire.StatusApplied, wire.ImportFinish, finished)
		run := f.openRun()
		f.restoreKey(createdCount)
		f.sendAction(test.beforeResume, wire.ImportStart, run)
		f.sendAction(test.afterResume, wire.ImportRenew, run)
		f.importKey(test.beforeResume, run, 1)
		f.sendAction(test.afterResume, wire.ImportResume, run)
		f.importKey(test.afterResume, run, 1)
		for _, id := range []wire.WriteID{run, run, finished} {
			f.sendAction(test.afterResume, wire.ImportFinish, id)
			f.advanceTime(time.Hour)
		}
		f.importKey(wire.StatusApplied, f.openRun(), 1)
	}
}

func TestImportRunSurvivesCatchUpOfWriteIDFloor(t *testing.T) {
	f := newImportFixture(t)
	run := f.openRun()
	f.raiseFloor(2 * ImportRunTimeout)
	f.importKey(wire.StatusApplied, run, 1)
}

func TestImportCommandsChangeNoClone(t *testing.T) {
	f := newImportFixture(t)
	runs := []wire.WriteID{f.openRun(), f.openRun(), f.openRun()}
	for _, change := range []func(){
		func() { f.importKey(wire.StatusApplied, runs[0], 1) }, func() { f.sendAction(wire.StatusApplied, wire.ImportFinish, runs[0]) },
		func() { f.deleteKey("key") }, func() { f.restoreKey(0) }, func() { f.raiseFloor(time.Hour) },
	} {
		clone := f.state.Clone()
		expected := clone.GetCheckpoint()
		if change(); clone.GetCheckpoint() != expected {
			t.Fatal("a command has changed the digest of a clone")
		}
	}
}

func TestImportAttemptIsRefusedAfterALaterOneOfTheSameRequest(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, time.Minute, 18 * time.Minute} {
		f := newImportFixture(t)
		delayed, unrelated := f.newID(), f.newID()
		f.advanceTime(delay)
		f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: f.newID(), AttemptDigest: 7})
		f.transferState()
		f.changeRun(wire.StatusImportEnded, wire.ImportCommand{ID: delayed, AttemptDigest: 7})
		f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: unrelated, AttemptDigest: 8})
		f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: f.newID(), AttemptDigest: 7})
	}
}

// resetShard replaces the state with an empty one of a later generation, in which the IDs of correct clocks have expired.
func (f *importFixture) resetShard() {
	floors := wire.RestoreStart{Version: 1 << wire.VersionGenerationShift, WriteIDTime: f.newID().GetTimestamp().Add(time.Second)}
	f.state = NewGenesisState(1, nil, 0, 0)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &floors})
}

func TestResetEndsTheImportsWhoseTombstonesItLoses(t *testing.T) {
	f := newImportFixture(t)
	run := f.openRun()
	maxVersion := f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportRetainTombstones}).Version
	f.deleteKey("key")
	f.resetShard()
	f.importKey(wire.StatusImportUnknown, run, 1)
	f.changeRun(wire.StatusIDExpired, wire.ImportCommand{ID: run})
	f.sendAction(wire.StatusImportUnknown, wire.ImportResume, run)
	f.sendAction(wire.StatusImportUnknown, wire.ImportFinish, run)
	f.changeRun(wire.StatusIDExpired, wire.ImportCommand{ID: f.newID(), PreviousIDs: []wire.WriteID{run}})
	f.changeRun(wire.StatusImportOutdated, wire.ImportCommand{ID: f.newID(), MaxVersion: maxVersion})
}

func TestCopyOfAWriteWithoutIDHasNoEffectAfterAReset(t *testing.T) {
	const restoredAt = DefaultResultRetention + 2*time.Minute
	now := wire.Timestamp(0).Add(restoredAt)
	for name, update := range map[string]wire.MetadataUpdate{
		"reset":                 &wire.RestoreEnd{WriteIDTime: now, DerivedIDTime: now.Add(16 * time.Minute), RestoredGeneration: 1},
		"restore of all shards": &wire.RestoreStart{WriteIDTime: now},
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			f.requireStatus(wire.StatusApplied, wire.Command{Body: newDerivedWrite(1, DefaultResultRetention, "x", wire.Condition{})})
			_, isReset := update.(*wire.RestoreEnd)
			if isReset {
				f.resetShard()
				f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{RestoringGeneration: 1}})
			}
			f.requireStatus(wire.StatusApplied, wire.Command{Body: update})
			if !isReset {
				f.requireStatus(wire.StatusApplied, wire.Command{Body: newDerivedWrite(2, restoredAt, "y", wire.Condition{})})
			}
			f.deleteKey("a")
			f.transferState()
			delayed := newDerivedWrite(3, restoredAt+13*time.Minute, "x", wire.Condition{})
			f.requireStatus(wire.StatusIDRequired, wire.Command{Body: delayed})
			f.advanceTime(15 * time.Minute)
			f.requireStatus(wire.StatusApplied, wire.Command{Body: newDerivedWrite(4, restoredAt+34*time.Minute, "x", wire.Condition{})})
		})
	}
}

// The reset of a shard compares the counters of a state and a backup.
func TestImportRaisesTheVersionCounterAfterAConcurrentWrite(t *testing.T) {
	f := newImportFixture(t)
	swap := &wire.Swap{
		OldSeeds: []wire.Seed{f.state.FindPage("").Object.Seed}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed{2}}}},
		ImportedKeys: []wire.KeyHash{1}, ImportID: f.newID(), ImportRun: f.openRun(), Version: f.state.Metadata.Version,
	}
	f.deleteKey("key")
	version := f.state.Metadata.Version
	if f.requireStatus(wire.StatusApplied, wire.Command{Body: swap}); f.state.Metadata.Version == version {
		t.Errorf("the counter is still %d after the import", version)
	}
}
