package index

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestPartsShareTheirStartAfterARefusalForAnAssumedStart(t *testing.T) {
	f := newImportFixture(t)
	stopped := f.newRunID()
	f.sendPartCommand(stopped, 1, wire.ImportOpen, 0)
	f.sendPartCommand(stopped, 1, wire.ImportAbandon, 0)
	f.importKey(wire.StatusApplied, wire.ImportRunID{}, 1) // A swap without a run is a restore.
	runPart := func(number uint16, ignoresStoppedPart bool, expected wire.Status) wire.Version {
		command := f.newPartCommand(number, 7)
		if command.RecomputesStart = true; ignoresStoppedPart {
			command.EarlierInput = wire.EarlierInputOther
		}
		f.sendPartCommand(command.Run, number, wire.ImportOpen, 0)
		startVersion := f.changeRun(expected, command).Version
		if command.Action = wire.ImportComplete; expected != wire.StatusApplied {
			command.Action = wire.ImportSuspend
		}
		f.changeRun(wire.StatusApplied, command)
		return startVersion
	}
	runPart(1, false, wire.StatusImportOutdated)
	expected := runPart(2, true, wire.StatusApplied)
	f.deleteKey("a")
	var violation error
	if start := runPart(1, true, wire.StatusApplied); start != expected {
		violation = fmt.Errorf("part 1 starts at version %d, and part 2 at %d", start, expected)
	}
	knownbug.ExpectFailure(t, "bug-unconfirmed-refusal-ends-import", violation)
}
