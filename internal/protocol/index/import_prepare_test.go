package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestDuplicateOfAPreparedImportLendsNoStartToAReimport(t *testing.T) {
	f := newImportFixture(t)
	sendCommand := func(run wire.ImportRunID, number uint16, action wire.ImportAction, inputDigest uint64) wire.Version {
		return f.changeRun(wire.StatusApplied, wire.ImportCommand{
			Action: action, Run: run, PartNumber: number, Parts: wire.ImportParts{Count: 2, InputDigest: inputDigest}, ConfirmsStart: true, RecomputesStart: true,
		}).Version
	}
	first, second, duplicate, reimport := f.newRunID(), f.newRunID(), f.newRunID(), f.newRunID()
	oldStart := sendCommand(first, 1, wire.ImportOpen, 7)
	sendCommand(second, 2, wire.ImportOpen, 7)
	f.deleteKey("a")
	sendCommand(duplicate, 2, wire.ImportOpen, 0)
	sendCommand(first, 1, wire.ImportPrepare, 7)
	sendCommand(second, 2, wire.ImportPrepare, 7)
	f.deleteKey("b")
	newStart := sendCommand(reimport, 1, wire.ImportOpen, 0)
	sendCommand(reimport, 1, wire.ImportEndPrepared, 7)
	if start := sendCommand(duplicate, 2, wire.ImportOpen, 7); start != oldStart {
		t.Errorf("the duplicate starts at version %d, expected %d", start, oldStart)
	}
	if start := sendCommand(reimport, 1, wire.ImportOpen, 7); start != newStart {
		t.Errorf("the new import starts at version %d, expected %d", start, newStart)
	}
}
