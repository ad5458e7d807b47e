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
}

func newImportFixture(t *testing.T) *importFixture {
	return &importFixture{T: t, state: NewGenesisState(1, nil, 0, 0)}
}

func (f *importFixture) newRunID() (run wire.ImportRunID) {
	f.idCount++
	binary.BigEndian.PutUint64(run.ID[:], uint64(f.state.Metadata.WriteIDTime.Add(DefaultResultRetention))<<16)
	binary.BigEndian.PutUint64(run.ID[8:], f.idCount)
	return run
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

func (f *importFixture) openRun() wire.ImportRunID {
	f.Helper()
	run := f.newRunID()
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: run})
	return run
}

func (f *importFixture) deleteKey(key string) {
	f.Helper()
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.Write{ID: f.newRunID().ID, Record: wire.Record{Key: key, IsTombstone: true}}})
}

// importKey also flushes recent.
func (f *importFixture) importKey(expected wire.Status, run wire.ImportRunID, createdCount int) {
	f.Helper()
	id := f.newRunID().ID
	f.requireStatus(expected, wire.Command{Body: &wire.Swap{
		OldSeeds: []wire.Seed{f.state.FindPage("").Object.Seed}, NewPages: []wire.Page{{Object: wire.Reference{Seed: wire.Seed(id)}}}, Version: f.state.Metadata.Version,
		ImportedKeys: []wire.KeyHash{1}, ImportID: id, ImportRun: run, ImportCounts: wire.ImportCounts{StoredCount: 1, CreatedCount: createdCount},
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
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportComplete, Run: first})
	retry := f.newRunID()
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: retry, PreviousIDs: []wire.WriteID{first.ID}})
	f.transferState()
	for run, expected := range map[wire.ImportRunID][]string{retry: {"b", "c"}, second: {"c"}} {
		if view := f.state.GetRequestedView(&wire.ViewRequest{ImportRun: run, LastImportKey: "c"}); !slices.Equal(view.Import.DeletedKeys, expected) || len(view.Records) > 0 {
			t.Errorf("deleted keys = %q with %d recent records, expected %q and none", view.Import.DeletedKeys, len(view.Records), expected)
		}
	}
}

func TestImportRunRejectsDelayedCommands(t *testing.T) {
	f := newImportFixture(t)
	first := f.openRun()
	resumed := wire.ImportRunID{ID: first.ID, Fence: 1}
	requireEnded := func(run wire.ImportRunID) {
		t.Helper()
		f.changeRun(wire.StatusImportEnded, wire.ImportCommand{Run: run})
		f.importKey(wire.StatusImportEnded, run, 1)
	}
	f.importKey(wire.StatusApplied, first, 1)
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportSuspend, Run: first})
	requireEnded(first)
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: resumed})
	requireEnded(first)
	f.changeRun(wire.StatusImportEnded, wire.ImportCommand{Action: wire.ImportSuspend, Run: first})
	f.importKey(wire.StatusApplied, resumed, 0)
	if result := f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportComplete, Run: resumed}); *result.ImportCounts != (wire.ImportCounts{StoredCount: 2, CreatedCount: 1}) {
		t.Errorf("counts = %+v, expected 2 stored and 1 created", result.ImportCounts)
	}
	requireEnded(first)
	requireEnded(resumed)
}

func TestAbandonedImportRunsAreBounded(t *testing.T) {
	f := newImportFixture(t)
	abandoned := f.openRun()
	var later wire.ImportRunID
	for index := range 5000 {
		if f.deleteKey(fmt.Sprintf("%01000d", index)); index == 2500 {
			later = f.openRun()
		}
	}
	if f.transferState(); f.state.tombstoneSize > MaxTombstoneSize {
		t.Errorf("the tombstones have %d bytes", f.state.tombstoneSize)
	}
	f.importKey(wire.StatusImportEnded, abandoned, 1)
	f.changeRun(wire.StatusImportOutdated, wire.ImportCommand{Run: abandoned})
	f.importKey(wire.StatusApplied, later, 1)

	for range MaxImportRunCount - 2 {
		f.openRun()
	}
	f.changeRun(wire.StatusFull, wire.ImportCommand{Run: f.newRunID()})
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.ImportCommand{Run: f.newRunID()}, Token: 2})
	f.advanceTime(minEvictionAge)
	if f.openRun(); len(f.state.imports.Runs) != MaxImportRunCount {
		t.Errorf("the shard has %d runs", len(f.state.imports.Runs))
	}
	if f.advanceTime(ImportRunTimeout + time.Second); f.state.imports != nil || f.state.tombstones.Len() > 0 {
		t.Errorf("%d tombstones remain after the timeout", f.state.tombstones.Len())
	}
	f.transferState()
}

func TestRestoreSuspendsImportRunsAndEndsThemIfItChangesAKey(t *testing.T) {
	for createdCount, expected := range []wire.Status{wire.StatusApplied, wire.StatusImportOutdated} {
		f := newImportFixture(t)
		run := f.openRun()
		f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{RestoringGeneration: 1, Version: 1 << wire.VersionGenerationShift}})
		f.changeRun(wire.StatusRestoring, wire.ImportCommand{Run: f.newRunID()})
		f.importKey(wire.StatusApplied, wire.ImportRunID{}, createdCount)
		f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 1}})
		f.importKey(wire.StatusImportEnded, run, 1)
		f.changeRun(expected, wire.ImportCommand{Run: wire.ImportRunID{ID: run.ID, Fence: 1}})
	}
}

func TestImportPartsShareTheirStartVersionUntilAllAreComplete(t *testing.T) {
	f := newImportFixture(t)
	runPart := func(number uint16, inputDigest uint64, action wire.ImportAction) wire.Version {
		f.advanceTime(minEvictionAge)
		f.deleteKey("key")
		command := wire.ImportCommand{Run: f.newRunID(), Parts: wire.ImportParts{Count: 2}, PartNumber: number}
		f.changeRun(wire.StatusApplied, command)
		command.Parts.InputDigest = inputDigest
		startVersion := f.changeRun(wire.StatusApplied, command).Version
		command.Action = action
		f.changeRun(wire.StatusApplied, command)
		return startVersion
	}
	versions := []wire.Version{
		runPart(1, 0, wire.ImportOpen), runPart(2, 7, wire.ImportAbort), runPart(2, 8, wire.ImportComplete),
		runPart(2, 7, wire.ImportComplete), runPart(1, 7, wire.ImportComplete), runPart(1, 7, wire.ImportComplete),
	}
	if expected := []wire.Version{2, 2, 4, 2, 2, 7}; !slices.Equal(versions, expected) {
		t.Errorf("start versions = %d, expected %d", versions, expected)
	}
}

func TestImportPartWaitsForASlowerPartThatAnotherImportHasJoined(t *testing.T) {
	f := newImportFixture(t)
	openPart := func(expected wire.Status, run wire.ImportRunID, inputDigest uint64) wire.Version {
		t.Helper()
		f.deleteKey("key")
		return f.changeRun(expected, wire.ImportCommand{Run: run, Parts: wire.ImportParts{Count: 2, InputDigest: inputDigest}}).Version
	}
	slow, fast := f.newRunID(), f.newRunID()
	expected := openPart(wire.StatusApplied, slow, 0)
	openPart(wire.StatusApplied, f.newRunID(), 7)
	openPart(wire.StatusOutdated, fast, 8)
	openPart(wire.StatusApplied, slow, 8)
	if version := openPart(wire.StatusApplied, fast, 8); version != expected {
		t.Errorf("start version = %d, expected %d", version, expected)
	}
}

func TestImportRunSurvivesCatchUpOfWriteIDFloor(t *testing.T) {
	f := newImportFixture(t)
	run := f.openRun()
	f.raiseFloor(2 * ImportRunTimeout)
	f.importKey(wire.StatusApplied, run, 1)
}

func TestEveryPartOfAnOutdatedImportIsRefused(t *testing.T) {
	f := newImportFixture(t)
	for index, expected := range []wire.Status{wire.StatusApplied, wire.StatusImportOutdated, wire.StatusImportOutdated, wire.StatusApplied} {
		command := wire.ImportCommand{Run: f.newRunID(), Parts: wire.ImportParts{Count: 3}, PartNumber: uint16(index%3 + 1)}
		f.changeRun(wire.StatusApplied, command)
		command.Parts.InputDigest = 7
		f.changeRun(expected, command)
		if command.Action = wire.ImportSuspend; expected == wire.StatusApplied {
			command.Action = wire.ImportComplete
		}
		if f.changeRun(wire.StatusApplied, command); index == 0 {
			// A swap without a run is that of a restore.
			f.importKey(wire.StatusApplied, wire.ImportRunID{}, 1)
		}
	}
}

func TestImportPartIgnoresAnInputWithAnotherHead(t *testing.T) {
	f := newImportFixture(t)
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: f.newRunID(), Parts: wire.ImportParts{Count: 2}, HeadDigest: 2})
	f.deleteKey("key")
	result := f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: f.newRunID(), Parts: wire.ImportParts{Count: 2, InputDigest: 7}, HeadDigest: 1})
	if result.Version != f.state.Metadata.Version {
		t.Errorf("start version = %d, expected %d", result.Version, f.state.Metadata.Version)
	}
}

func TestSkipAtAnAssumedStartSucceedsOnlyOnceConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		inputDigest uint64
		action      wire.ImportAction
		delay       time.Duration
		expected    wire.Status
	}{
		"same input":    {inputDigest: 7, expected: wire.StatusApplied},
		"other input":   {inputDigest: 8, expected: wire.StatusImportUnconfirmed},
		"still reading": {expected: wire.StatusOutdated},
		"interrupted":   {action: wire.ImportSuspend, expected: wire.StatusImportUnconfirmed},
		"aborted":       {action: wire.ImportAbort, expected: wire.StatusImportUnconfirmed},
		"killed":        {delay: minEvictionAge, expected: wire.StatusImportUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			slow, fast := f.newPartCommand(1, 0), f.newPartCommand(2, 7)
			f.changeRun(wire.StatusApplied, slow)
			f.deleteKey("key")
			f.changeRun(wire.StatusApplied, fast)
			f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportRecordSkip, Run: fast.Run, SkippedVersion: f.state.Metadata.Version})
			fast.Action = wire.ImportComplete
			f.changeRun(wire.StatusOutdated, fast)
			f.importKey(wire.StatusImportEnded, fast.Run, 1)
			slow.Action, slow.Parts.InputDigest = test.action, test.inputDigest
			if f.changeRun(wire.StatusApplied, slow); test.inputDigest != 0 {
				slow.Action = wire.ImportComplete
				f.changeRun(wire.StatusApplied, slow)
			}
			f.advanceTime(test.delay)
			f.transferState()
			f.changeRun(test.expected, fast)
			f.changeRun(test.expected, fast)
		})
	}
}
