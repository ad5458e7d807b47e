package index

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestLatePartOfAnotherFileDoesNotBlockTheNextImport(t *testing.T) {
	f := newImportFixture(t)
	newCommand := func(number uint16, digest uint64) wire.ImportCommand {
		command := f.newCurrentPartCommand(number, wire.EarlierInputUnknown)
		command.RefusesPrepared, command.Parts.InputDigest, command.HeadDigest = true, digest, digest
		return command
	}
	const inputDigest, otherDigest = 7, 8
	f.deleteKey("a")
	f.runPart(newCommand(1, inputDigest), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
	last, unrelated := newCommand(2, inputDigest), newCommand(1, 0)
	f.runPart(last, wire.StatusApplied, wire.ImportPrepare)
	f.changeRun(wire.StatusApplied, unrelated)
	last.Action = wire.ImportComplete
	f.changeRun(wire.StatusApplied, last)
	unrelated.Parts.InputDigest, unrelated.HeadDigest = otherDigest, otherDigest
	f.runPart(unrelated, wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)
	f.runPart(newCommand(2, otherDigest), wire.StatusApplied, wire.ImportPrepare, wire.ImportComplete)

	next := newCommand(1, inputDigest)
	var violation error
	if status := f.state.Apply(wire.Entry{Command: wire.EncodeCommand(&wire.Command{Import: &next, Token: 1})}).Result.Status; status != wire.StatusApplied {
		violation = fmt.Errorf("the next import has the status %v, expected %v", status, wire.StatusApplied)
	}
	knownbug.ExpectFailure(t, "bug-unrelated-import-blocks-next-import", violation)
}
