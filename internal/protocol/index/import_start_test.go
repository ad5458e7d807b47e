package index

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestImportAttemptIsRefusedAfterALaterOneOfTheSameRequest(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, time.Minute, 18 * time.Minute} {
		f := newImportFixture(t)
		delayed, unrelated := f.newRunID(), f.newRunID()
		f.advanceTime(delay)
		f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: f.newRunID(), AttemptDigest: 7})
		f.transferState()
		f.changeRun(wire.StatusImportEnded, wire.ImportCommand{Run: delayed, AttemptDigest: 7})
		f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: unrelated, AttemptDigest: 8})
		f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: f.newRunID(), AttemptDigest: 7})
	}
}

func (f *importFixture) newPartCommand(number uint16, inputDigest uint64) wire.ImportCommand {
	return wire.ImportCommand{Run: f.newRunID(), Parts: wire.ImportParts{Count: 2, InputDigest: inputDigest}, PartNumber: number, ConfirmsStart: true}
}

func (f *importFixture) completePart(number uint16, inputDigest uint64) (startVersion wire.Version) {
	command := f.newPartCommand(number, inputDigest)
	startVersion = f.changeRun(wire.StatusApplied, command).Version
	command.Action = wire.ImportComplete
	f.changeRun(wire.StatusApplied, command)
	return startVersion
}

func TestEvictionKeepsTheStartOfADividedImport(t *testing.T) {
	f := newImportFixture(t)
	expected := f.completePart(1, 1)
	f.deleteKey("key")
	for index := range uint64(maxDividedImportCount - 1) {
		f.completePart(1, 2+index)
	}
	f.changeRun(wire.StatusFull, f.newPartCommand(1, 1000))
	for range MaxImportRunCount {
		f.advanceTime(time.Minute)
		f.openRun()
	}
	if version := f.completePart(2, 1); version != expected {
		t.Errorf("start version = %d, expected %d", version, expected)
	}
	f.completePart(1, 1000)
}

// resetShard replaces the state with an empty one of a later generation, in which the IDs of correct clocks have expired.
func (f *importFixture) resetShard() {
	floors := wire.RestoreStart{Version: 1 << wire.VersionGenerationShift, WriteIDTime: f.newRunID().ID.GetTimestamp().Add(time.Second)}
	f.state = NewGenesisState(1, nil, 0, 0)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &floors})
}

func TestResetEndsTheImportsWhoseTombstonesItLoses(t *testing.T) {
	f := newImportFixture(t)
	run := f.openRun()
	maxVersion := f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportRetainTombstones}).Version
	f.deleteKey("key")
	f.resetShard()
	f.importKey(wire.StatusImportEnded, run, 1)
	f.changeRun(wire.StatusIDExpired, wire.ImportCommand{Run: run})
	f.changeRun(wire.StatusImportEnded, wire.ImportCommand{Run: wire.ImportRunID{ID: run.ID, Fence: 1}})
	f.changeRun(wire.StatusIDExpired, wire.ImportCommand{Run: f.newRunID(), PreviousIDs: []wire.WriteID{run.ID}})
	f.changeRun(wire.StatusImportOutdated, wire.ImportCommand{Run: f.newRunID(), MaxVersion: maxVersion})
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
			f.requireStatus(wire.StatusIDExpired, wire.Command{Body: &wire.Cancel{ID: delayed.ID, Key: "a", IDScope: delayed.IDScope}})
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
		ImportedKeys: []wire.KeyHash{1}, ImportID: f.newRunID().ID, ImportRun: f.openRun(), Version: f.state.Metadata.Version,
	}
	f.deleteKey("key")
	version := f.state.Metadata.Version
	if f.requireStatus(wire.StatusApplied, wire.Command{Body: swap}); f.state.Metadata.Version == version {
		t.Errorf("the counter is still %d after the import", version)
	}
}

func TestKilledPartOfACompleteImportDelaysNoOtherImport(t *testing.T) {
	f := newImportFixture(t)
	expected := f.changeRun(wire.StatusApplied, f.newPartCommand(1, 0)).Version
	f.completePart(1, 7)
	f.completePart(2, 7)
	f.deleteKey("key")
	// The first part may instead be a slow reader of input 8 or 9.
	if version := f.completePart(1, 8); version != expected {
		t.Errorf("start version = %d, expected %d", version, expected)
	}
	command := f.newPartCommand(2, 9)
	f.changeRun(wire.StatusApplied, command)
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportRecordSkip, Run: command.Run, SkippedVersion: f.state.Metadata.Version})
	command.Action = wire.ImportComplete
	f.changeRun(wire.StatusOutdated, command)
	f.advanceTime(minEvictionAge)
	f.changeRun(wire.StatusImportUnconfirmed, command)
	if version := f.completePart(1, 10); version != f.state.Metadata.Version {
		t.Errorf("start version = %d once the killed part is idle, expected %d", version, f.state.Metadata.Version)
	}
}
