package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// newCurrentPartCommand has the flags that a node of the current format sets, and the input digest 7.
func (f *importFixture) newCurrentPartCommand(number uint16, earlierInput wire.EarlierInput) wire.ImportCommand {
	command := f.newPartCommand(number, 7)
	command.RecomputesStart, command.RefusesByConfirmedStart, command.RefusesLateRuns, command.EarlierInput = true, true, true, earlierInput
	return command
}

// runPart opens a part, expects that status, and then sends each of actions. It returns the start version.
func (f *importFixture) runPart(command wire.ImportCommand, expected wire.Status, actions ...wire.ImportAction) wire.Version {
	f.Helper()
	f.sendPartCommand(command.Run, command.PartNumber, wire.ImportOpen, 0)
	startVersion := f.changeRun(expected, command).Version
	for _, command.Action = range actions {
		f.changeRun(wire.StatusApplied, command)
	}
	return startVersion
}

func (f *importFixture) abandonPartAndRestore() {
	stopped := f.newRunID()
	f.sendPartCommand(stopped, 1, wire.ImportOpen, 0)
	f.sendPartCommand(stopped, 1, wire.ImportAbandon, 0)
	f.importKey(wire.StatusApplied, wire.ImportRunID{}, 1) // A swap without a run is a restore.
}

func TestPartsShareTheirStartAfterARefusalForAnAssumedStart(t *testing.T) {
	for name, actions := range map[string][]wire.ImportAction{
		"killed": nil, "checkpoint": {wire.ImportSuspend}, "no checkpoint": {wire.ImportSuspend, wire.ImportAbort},
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			f.abandonPartAndRestore()
			expected := f.state.Metadata.Version
			f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusAssumedStartOutdated, actions...)
			for _, number := range []uint16{2, 1} {
				f.deleteKey("a")
				f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputSame), wire.StatusAssumedStartOutdated, actions...)
				if start := f.runPart(f.newCurrentPartCommand(number, wire.EarlierInputOther), wire.StatusApplied, wire.ImportComplete); start != expected {
					t.Errorf("part %d starts at version %d, expected %d", number, start, expected)
				}
			}
			if start := f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusApplied); start != f.state.Metadata.Version {
				t.Errorf("the next import starts at version %d, expected %d", start, f.state.Metadata.Version)
			}
		})
	}
}

// A replica may apply an entry of format 5 after its upgrade.
func TestRefusalOfFormatFiveCountsForAnAssumedStart(t *testing.T) {
	f := newImportFixture(t)
	f.abandonPartAndRestore()
	for _, number := range []uint16{1, 2} {
		command := f.newPartCommand(number, 7)
		command.RecomputesStart = true
		f.runPart(command, wire.StatusImportOutdated, wire.ImportSuspend)
	}
	if runs := f.state.imports.Runs; len(runs) != 0 {
		t.Errorf("the table has the runs %+v, expected none", runs)
	}
}

func TestPartsShareTheirStartAfterARefusalOfFormatFive(t *testing.T) {
	f := newImportFixture(t)
	f.abandonPartAndRestore()
	expected := f.state.Metadata.Version
	refused := f.newPartCommand(1, 7)
	refused.RecomputesStart = true
	f.runPart(refused, wire.StatusImportOutdated, wire.ImportSuspend)
	f.runPart(f.newCurrentPartCommand(2, wire.EarlierInputOther), wire.StatusApplied, wire.ImportComplete)
	f.deleteKey("a")
	var violation error
	if start := f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputOther), wire.StatusApplied); start != expected {
		violation = fmt.Errorf("part 1 starts at version %d, expected %d", start, expected)
	}
	knownbug.ExpectFailure(t, "bug-unconfirmed-refusal-ends-import", violation)
}

func TestRunThatStartsAfterTheLastPrepareIsNoDuplicate(t *testing.T) {
	f := newImportFixture(t)
	f.deleteKey("a")
	newCommand := func(number uint16) wire.ImportCommand {
		command := f.newCurrentPartCommand(number, wire.EarlierInputUnknown)
		command.RefusesPrepared = true
		return command
	}
	last, duplicate, late := newCommand(2), newCommand(1), newCommand(1)
	oldStart := f.runPart(newCommand(1), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
	f.deleteKey("b")
	f.sendPartCommand(duplicate.Run, 1, wire.ImportOpen, 0)
	f.runPart(last, wire.StatusApplied, wire.ImportPrepare)
	importID := getImportID(f.state.imports, last.Parts)
	f.deleteKey("c")
	newStart := f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: late.Run, Parts: wire.ImportParts{Count: 2}, ConfirmsStart: true}).Version
	last.Action = wire.ImportComplete
	f.changeRun(wire.StatusApplied, last)
	f.transferState()
	if start := f.changeRun(wire.StatusApplied, duplicate).Version; start != oldStart {
		t.Errorf("the duplicate starts at version %d, expected %d", start, oldStart)
	}
	if id := f.changeRun(wire.StatusImportUnconfirmed, late).Version; uint64(id) != importID {
		t.Errorf("the refusal has the import ID %d, expected %d", id, importID)
	}
	replacement := late
	replacement.Action, replacement.ReimportID = wire.ImportEndPrepared, importID
	f.changeRun(wire.StatusApplied, replacement)
	if start := f.changeRun(wire.StatusApplied, late).Version; start != newStart {
		t.Errorf("the reimport starts at version %d, expected %d", start, newStart)
	}
}

func TestEvictionKeepsBothTheAssumedAndTheConfirmedStart(t *testing.T) {
	for name, actions := range map[string][]wire.ImportAction{"killed": nil, "complete": {wire.ImportComplete}} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			f.deleteKey("a")
			assumedStart := f.sendPartCommand(f.newRunID(), 1, wire.ImportOpen, 0)
			f.deleteKey("b")
			confirmedStart := f.state.Metadata.Version
			f.runPart(f.newCurrentPartCommand(2, wire.EarlierInputUnknown), wire.StatusApplied, actions...)
			f.deleteKey("c")
			for range MaxImportRunCount {
				f.advanceTime(time.Minute)
				f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: f.newRunID(), RefusesByConfirmedStart: true})
			}
			for earlierInput, expected := range map[wire.EarlierInput]wire.Version{wire.EarlierInputUnknown: assumedStart, wire.EarlierInputOther: confirmedStart} {
				if start := f.changeRun(wire.StatusApplied, f.newCurrentPartCommand(1, earlierInput)).Version; start != expected {
					t.Errorf("with EarlierInput %d, part 1 starts at version %d, expected %d", earlierInput, start, expected)
				}
			}
		})
	}
}

func TestStoppedReimportKeepsItsStartAfterADelayedCommandOfTheEarlierImport(t *testing.T) {
	for _, action := range []wire.ImportAction{wire.ImportPrepare, wire.ImportComplete} {
		f := newImportFixture(t)
		f.deleteKey("a")
		f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
		delayed, stopped := f.newCurrentPartCommand(2, wire.EarlierInputUnknown), f.newRunID()
		f.runPart(delayed, wire.StatusApplied, wire.ImportPrepare)
		repetition := f.newCurrentPartCommand(1, wire.EarlierInputUnknown)
		repetition.Action, repetition.ReimportID = wire.ImportEndPrepared, getImportID(f.state.imports, delayed.Parts)
		f.deleteKey("b")
		expected := f.sendPartCommand(stopped, 1, wire.ImportOpen, 0)
		f.sendPartCommand(stopped, 1, wire.ImportAbandon, 0)
		f.deleteKey("c")
		delayed.Action = action
		f.changeRun(wire.StatusApplied, delayed)
		f.changeRun(wire.StatusApplied, repetition)
		f.advanceTime(minEvictionAge)
		if start := f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusApplied, wire.ImportComplete); start != expected {
			t.Errorf("after action %d, the repetition starts at version %d, expected %d", action, start, expected)
		}
		f.runPart(f.newCurrentPartCommand(2, wire.EarlierInputUnknown), wire.StatusApplied, wire.ImportComplete)
		if findRun(f.state.imports, stopped.ID) != nil {
			t.Errorf("after action %d, the stopped run outlasts its import", action)
		}
	}
}

func TestPartsAreRefusedAfterARunStartsBeforeADelayedCompletion(t *testing.T) {
	for name, actions := range map[string][]wire.ImportAction{
		"killed": {wire.ImportOpen}, "abandoned": {wire.ImportOpen, wire.ImportAbandon}, "refused": nil,
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			newCommand := func(number uint16) wire.ImportCommand {
				command := f.newCurrentPartCommand(number, wire.EarlierInputUnknown)
				command.RefusesPrepared = true
				return command
			}
			f.deleteKey("a")
			f.runPart(newCommand(1), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
			delayed, duplicate, stopped := newCommand(2), newCommand(2), newCommand(1)
			f.runPart(duplicate, wire.StatusApplied)
			f.runPart(delayed, wire.StatusApplied, wire.ImportPrepare)
			importID := getImportID(f.state.imports, delayed.Parts)
			f.deleteKey("b")
			stopped.Parts.InputDigest = 0
			for _, stopped.Action = range actions {
				f.changeRun(wire.StatusApplied, stopped)
			}
			if refused := newCommand(1); actions == nil {
				f.runPart(refused, wire.StatusImportUnconfirmed)
				f.sendPartCommand(refused.Run, 1, wire.ImportAbort, 0)
			}
			f.deleteKey("c")
			delayed.Action, duplicate.Action = wire.ImportComplete, wire.ImportComplete
			f.changeRun(wire.StatusApplied, delayed)
			f.changeRun(wire.StatusApplied, duplicate)
			f.transferState()
			for _, number := range []uint16{1, 2} {
				refused := newCommand(number)
				if id := f.runPart(refused, wire.StatusImportUnconfirmed); uint64(id) != importID {
					t.Errorf("the refusal of part %d has the import ID %d, expected %d", number, id, importID)
				}
				f.sendPartCommand(refused.Run, number, wire.ImportAbort, 0)
			}
			replacement := newCommand(1)
			replacement.Action, replacement.ReimportID = wire.ImportEndPrepared, importID
			f.changeRun(wire.StatusApplied, replacement)
			for _, key := range []string{"d", "e"} {
				expected := f.state.Metadata.Version
				for _, number := range []uint16{1, 2} {
					if start := f.runPart(newCommand(number), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete); start != expected {
						t.Errorf("part %d starts at version %d, expected %d", number, start, expected)
					}
					f.deleteKey(key)
				}
			}
		})
	}
}

// evictPartRun opens other runs until the shard has evicted that of command.
func (f *importFixture) evictPartRun(command wire.ImportCommand) {
	f.Helper()
	for range MaxImportRunCount {
		f.advanceTime(time.Minute)
		f.changeRun(wire.StatusApplied, wire.ImportCommand{Run: f.newRunID(), RefusesByConfirmedStart: true})
	}
	if findRun(f.state.imports, command.Run.ID) != nil {
		f.Fatalf("the run of part %d was not evicted", command.PartNumber)
	}
	f.transferState()
}

func TestPartWhoseRunWasEvictedEndsItsImport(t *testing.T) {
	f := newImportFixture(t)
	f.deleteKey("a")
	f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusApplied, wire.ImportComplete)
	evicted := f.newCurrentPartCommand(2, wire.EarlierInputUnknown)
	f.runPart(evicted, wire.StatusApplied)
	f.evictPartRun(evicted)
	for _, evicted.Action = range []wire.ImportAction{wire.ImportSuspend, wire.ImportPrepare, wire.ImportComplete} {
		f.changeRun(wire.StatusApplied, evicted)
	}
	f.deleteKey("b")
	if start := f.changeRun(wire.StatusApplied, f.newCurrentPartCommand(1, wire.EarlierInputUnknown)).Version; start != f.state.Metadata.Version {
		t.Errorf("the next import starts at version %d, expected %d", start, f.state.Metadata.Version)
	}
}

func TestEvictedPartEndsItsImportAfterManyMoreEvictions(t *testing.T) {
	checkNextStart := func(evictionCount int) error {
		f := newImportFixture(t)
		f.deleteKey("a")
		f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusApplied, wire.ImportComplete)
		evicted := f.newCurrentPartCommand(2, wire.EarlierInputUnknown)
		f.runPart(evicted, wire.StatusApplied)
		for range MaxImportRunCount + evictionCount {
			f.advanceTime(time.Minute)
			unrelated := f.newCurrentPartCommand(1, wire.EarlierInputOther)
			unrelated.Parts = wire.ImportParts{Count: 3, InputDigest: 9}
			f.changeRun(wire.StatusApplied, unrelated)
		}
		for _, evicted.Action = range []wire.ImportAction{wire.ImportSuspend, wire.ImportPrepare, wire.ImportComplete} {
			f.changeRun(wire.StatusApplied, evicted)
		}
		f.deleteKey("b")
		if start := f.changeRun(wire.StatusApplied, f.newCurrentPartCommand(1, wire.EarlierInputUnknown)).Version; start != f.state.Metadata.Version {
			return fmt.Errorf("after %d evictions, the next import starts at version %d, expected %d", evictionCount, start, f.state.Metadata.Version)
		}
		return nil
	}
	if err := checkNextStart(maxEvictedPartCount - 10); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "bug-evicted-part-is-not-counted", checkNextStart(maxEvictedPartCount))
}

func TestPartThatFailsForAnEvictionKeepsItsStart(t *testing.T) {
	f := newImportFixture(t)
	f.deleteKey("a")
	expected := f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputUnknown), wire.StatusApplied, wire.ImportComplete)
	evicted := f.newCurrentPartCommand(2, wire.EarlierInputUnknown)
	f.runPart(evicted, wire.StatusApplied)
	f.evictPartRun(evicted)
	// A client completes a failed part if its second suspension gets no start version.
	for _, evicted.Action = range []wire.ImportAction{wire.ImportSuspend, wire.ImportSuspend, wire.ImportAbort} {
		if start := f.changeRun(wire.StatusApplied, evicted).Version; start != expected {
			t.Errorf("action %d gets the start version %d, expected %d", evicted.Action, start, expected)
		}
	}
	f.deleteKey("b")
	if start := f.changeRun(wire.StatusApplied, f.newCurrentPartCommand(2, wire.EarlierInputUnknown)).Version; start != expected {
		t.Errorf("the repetition starts at version %d, expected %d", start, expected)
	}
}

func TestEvictedDuplicateDoesNotCountForTheNextImport(t *testing.T) {
	for name, inputDigest := range map[string]uint64{"joined": 7, "reading": 0} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t)
			f.deleteKey("a")
			f.sendPartCommand(f.newRunID(), 1, wire.ImportOpen, 0)
			f.deleteKey("b")
			f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputOther), wire.StatusApplied, wire.ImportComplete)
			evicted := f.newCurrentPartCommand(2, wire.EarlierInputOther)
			evicted.Parts.InputDigest = inputDigest
			f.runPart(evicted, wire.StatusApplied)
			f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputOther), wire.StatusApplied, wire.ImportComplete)
			f.evictPartRun(evicted)
			f.runPart(f.newCurrentPartCommand(2, wire.EarlierInputOther), wire.StatusApplied, wire.ImportComplete)
			f.deleteKey("c")
			expected := f.runPart(f.newCurrentPartCommand(1, wire.EarlierInputOther), wire.StatusApplied, wire.ImportComplete)
			evicted.Parts.InputDigest = 7
			for _, evicted.Action = range []wire.ImportAction{wire.ImportPrepare, wire.ImportComplete} {
				f.changeRun(wire.StatusApplied, evicted)
			}
			f.deleteKey("d")
			if start := f.runPart(f.newCurrentPartCommand(2, wire.EarlierInputOther), wire.StatusApplied); start != expected {
				t.Errorf("part 2 starts at version %d, expected %d", start, expected)
			}
		})
	}
}
