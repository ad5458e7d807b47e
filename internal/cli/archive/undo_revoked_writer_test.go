package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestUndoIsIncompleteIfItRecreatesTheValueOfARevokedToken(t *testing.T) {
	const firstThief = "5555555555555555"
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.tokens = []wire.Token{newToken(operator, wire.AllRoles), newToken(firstThief, wire.RoleWrite, operator), newToken(thief, wire.RoleWrite, operator)}
		a.write(operator, "key", "original")
		a.startFollowing()
		since := time.Now()
		a.write(firstThief, "key", "forged")
		a.write(thief, "key", absent)
		a.applyLocked(func() { a.tokens = a.tokens[:1] })
		a.requireUndo(UndoOptions{TokenIDs: []string{firstThief}, Since: since}, true, map[string]UndoOutcome{"key": OutcomeSuperseded})
		for range 2 {
			a.requireUndo(UndoOptions{Since: since}, false, map[string]UndoOutcome{"key": OutcomeLaterWrite})
		}
	})
}

func TestUndoIsIncompleteIfItRecreatesAValueForgedBeforeSince(t *testing.T) {
	const firstThief = "5555555555555555"
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.tokens = []wire.Token{newToken(operator, wire.AllRoles), newToken(firstThief, wire.RoleWrite, operator), newToken(thief, wire.RoleWrite, operator)}
		a.write(operator, "key", "original")
		a.startFollowing()
		firstSince := time.Now()
		a.write(firstThief, "key", "forged")
		a.waitForFollower()
		secondSince := time.Now()
		a.write(thief, "key", absent)
		a.applyLocked(func() { a.tokens = a.tokens[:1] })
		a.requireUndo(UndoOptions{TokenIDs: []string{firstThief}, Since: firstSince}, true, map[string]UndoOutcome{"key": OutcomeSuperseded})
		result, _, err := a.runUndo(UndoOptions{Since: secondSince}, false)
		if err != nil {
			t.Fatal(err)
		}
		var violation error
		if result.IsComplete() && a.getValues()["key"] == "forged" {
			violation = errors.New("both undos are complete, and the key has the first thief's value")
		}
		knownbug.ExpectFailure(t, "bug-second-undo-recreates-forged-value", violation)
	})
}
