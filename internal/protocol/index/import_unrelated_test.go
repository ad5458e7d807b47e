package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// checkImportAfterUnrelatedLatePart requires the status expected for the next import of a file, after a part of another
// file has started before the last completion. With hasAbortedRun, a run of unknown input starts then too, and is aborted.
func checkImportAfterUnrelatedLatePart(t *testing.T, hasAbortedRun bool, expected wire.Status) {
	f := newImportFixture(t)
	newCommand := func(number uint16, digest uint64) wire.ImportCommand {
		command := f.newCurrentPartCommand(number, wire.EarlierInputUnknown)
		command.RefusesPrepared, command.Parts.InputDigest, command.HeadDigest = true, digest, digest
		return command
	}
	const inputDigest, otherDigest = 7, 8
	f.deleteKey("a")
	f.runPart(newCommand(1, inputDigest), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
	last, unrelated, aborted := newCommand(2, inputDigest), newCommand(1, 0), newCommand(1, 0)
	f.runPart(last, wire.StatusApplied, wire.ImportPrepare)
	f.changeRun(wire.StatusApplied, unrelated)
	if hasAbortedRun {
		f.changeRun(wire.StatusApplied, aborted)
	}
	last.Action = wire.ImportComplete
	f.changeRun(wire.StatusApplied, last)
	if hasAbortedRun {
		aborted.Action = wire.ImportAbort
		f.changeRun(wire.StatusApplied, aborted)
	}
	unrelated.Parts.InputDigest, unrelated.HeadDigest = otherDigest, otherDigest
	f.runPart(unrelated, wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
	f.runPart(newCommand(2, otherDigest), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)

	f.changeRun(expected, newCommand(1, inputDigest))
}

func TestLatePartOfAnotherFileDoesNotBlockTheNextImport(t *testing.T) {
	checkImportAfterUnrelatedLatePart(t, false, wire.StatusApplied)
}

func TestLatePartOfAnotherFileKeepsTheRefusalOfAnAbortedRun(t *testing.T) {
	checkImportAfterUnrelatedLatePart(t, true, wire.StatusImportUnconfirmed)
}
