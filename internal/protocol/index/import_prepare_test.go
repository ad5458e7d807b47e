package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// sendPartCommand returns the start version of run, which is part number of 2. Its ReimportID names the import that is prepared, if any.
func (f *importFixture) sendPartCommand(run wire.ImportRunID, number uint16, action wire.ImportAction, inputDigest uint64) wire.Version {
	f.Helper()
	parts, reimportID := wire.ImportParts{Count: 2, InputDigest: 7}, uint64(0)
	if table := f.state.copyImportTable(); isImportPrepared(table, parts) {
		reimportID = getImportID(table, parts)
	}
	return f.changeRun(wire.StatusApplied, wire.ImportCommand{
		Action: action, Run: run, PartNumber: number, Parts: wire.ImportParts{Count: 2, InputDigest: inputDigest}, ConfirmsStart: true, RecomputesStart: true, ReimportID: reimportID,
	}).Version
}

func TestDuplicateOfAPreparedImportLendsNoStartToAReimport(t *testing.T) {
	f := newImportFixture(t)
	first, second, duplicate, reimport := f.newRunID(), f.newRunID(), f.newRunID(), f.newRunID()
	oldStart := f.sendPartCommand(first, 1, wire.ImportOpen, 7)
	f.sendPartCommand(second, 2, wire.ImportOpen, 7)
	f.deleteKey("a")
	f.sendPartCommand(duplicate, 2, wire.ImportOpen, 0)
	f.sendPartCommand(first, 1, wire.ImportPrepare, 7)
	f.sendPartCommand(second, 2, wire.ImportPrepare, 7)
	f.deleteKey("b")
	newStart := f.sendPartCommand(reimport, 1, wire.ImportOpen, 0)
	f.sendPartCommand(reimport, 1, wire.ImportEndPrepared, 7)
	if start := f.sendPartCommand(duplicate, 2, wire.ImportOpen, 7); start != oldStart {
		t.Errorf("the duplicate starts at version %d, expected %d", start, oldStart)
	}
	if start := f.sendPartCommand(reimport, 1, wire.ImportOpen, 7); start != newStart {
		t.Errorf("the new import starts at version %d, expected %d", start, newStart)
	}
}

func TestDelayedCommandEndsNoLaterPreparedImport(t *testing.T) {
	f := newImportFixture(t)
	prepareImport := func() {
		for number := range uint16(2) {
			run := f.newRunID()
			f.sendPartCommand(run, number+1, wire.ImportOpen, 7)
			f.sendPartCommand(run, number+1, wire.ImportPrepare, 7)
		}
	}
	prepareImport()
	command := f.newPartCommand(1, 7)
	command.Action, command.ReimportID = wire.ImportEndPrepared, getImportID(f.state.imports, command.Parts)
	if f.changeRun(wire.StatusApplied, command); isImportPrepared(f.state.imports, command.Parts) {
		t.Fatal("the import with ReimportID has not ended")
	}
	prepareImport()
	if f.changeRun(wire.StatusApplied, command); !isImportPrepared(f.state.imports, command.Parts) {
		t.Error("the repeated command has ended the next import")
	}
}

func TestFinishedImportsWithRejectedLinesAreEvictedFirst(t *testing.T) {
	f := newImportFixture(t)
	expected := f.completePart(1, 1)
	f.deleteKey("a")
	var command wire.ImportCommand
	for index := range uint64(2 * (MaxImportRunCount + 10)) {
		command = f.newPartCommand(uint16(index%2+1), index/2+2)
		command.RecomputesStart, command.RefusesPrepared, command.HasRejectedLines = true, true, true
		for _, command.Action = range []wire.ImportAction{wire.ImportOpen, wire.ImportPrepare, wire.ImportComplete} {
			f.changeRun(wire.StatusApplied, command)
		}
	}
	command.Action, command.Run = wire.ImportOpen, f.newRunID()
	f.changeRun(wire.StatusImportUnconfirmed, command)
	if version := f.completePart(2, 1); version != expected {
		t.Errorf("start version = %d, expected %d", version, expected)
	}
}

func TestCompletedImportLendsNoStartToAReimport(t *testing.T) {
	for _, hasDuplicate := range []bool{false, true} {
		f := newImportFixture(t)
		first, second, duplicate, reimport := f.newRunID(), f.newRunID(), f.newRunID(), f.newRunID()
		sendToBothParts := func(action wire.ImportAction) {
			f.sendPartCommand(first, 1, action, 7)
			f.sendPartCommand(second, 2, action, 7)
		}
		if sendToBothParts(wire.ImportOpen); hasDuplicate {
			f.sendPartCommand(duplicate, 2, wire.ImportOpen, 0)
		}
		sendToBothParts(wire.ImportPrepare)
		if f.deleteKey("a"); !hasDuplicate {
			f.sendPartCommand(reimport, 1, wire.ImportOpen, 0)
		}
		if sendToBothParts(wire.ImportComplete); hasDuplicate {
			f.sendPartCommand(duplicate, 2, wire.ImportAbort, 7)
		}
		if start := f.sendPartCommand(reimport, 1, wire.ImportOpen, 7); start != f.state.Metadata.Version {
			t.Errorf("with hasDuplicate %t, the new import starts at version %d, expected %d", hasDuplicate, start, f.state.Metadata.Version)
		}
	}
}

func TestAbortAddsNoRunToAPreparedImport(t *testing.T) {
	f := newImportFixture(t)
	for number := range uint16(2) {
		run := f.newRunID()
		f.sendPartCommand(run, number+1, wire.ImportOpen, 7)
		f.sendPartCommand(run, number+1, wire.ImportPrepare, 7)
	}
	f.deleteKey("a")
	abort := f.newPartCommand(1, 7)
	abort.Action, abort.RecomputesStart, abort.RefusesPrepared = wire.ImportAbort, true, true
	expected := f.sendPartCommand(abort.Run, 1, wire.ImportOpen, 0)
	f.deleteKey("b")
	for range 2 {
		f.changeRun(wire.StatusImportUnconfirmed, abort)
	}
	repetition := f.newRunID()
	f.sendPartCommand(repetition, 1, wire.ImportEndPrepared, 7)
	if start := f.sendPartCommand(repetition, 1, wire.ImportOpen, 7); start != expected {
		t.Errorf("the repetition starts at version %d, expected %d", start, expected)
	}
}
