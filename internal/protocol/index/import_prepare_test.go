package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// sendPartCommand returns the start version of run, which is part number of 2 with --reimport.
func (f *importFixture) sendPartCommand(run wire.ImportRunID, number uint16, action wire.ImportAction, inputDigest uint64) wire.Version {
	f.Helper()
	return f.changeRun(wire.StatusApplied, wire.ImportCommand{
		Action: action, Run: run, PartNumber: number, Parts: wire.ImportParts{Count: 2, InputDigest: inputDigest}, ConfirmsStart: true, RecomputesStart: true, IsReimport: true,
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
		if start := f.sendPartCommand(reimport, 1, wire.ImportOpen, 7); start != f.state.Floors.Version {
			t.Errorf("with hasDuplicate %t, the new import starts at version %d, expected %d", hasDuplicate, start, f.state.Floors.Version)
		}
	}
}
