package archive

import (
	"testing"
	"time"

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
	for name, separateThefts := range map[string]func(*faultyArchive){
		"one segment": func(*faultyArchive) {},
		"base":        (*faultyArchive).addBase,
		"gap": func(a *faultyArchive) {
			a.causeGap(func() {})
			a.startFollowing()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFaultTest(t, func(t *testing.T, a *faultyArchive) {
				a.tokens = []wire.Token{newToken(operator, wire.AllRoles), newToken(firstThief, wire.RoleWrite, operator), newToken(thief, wire.RoleWrite, operator)}
				a.write(operator, "key", "original")
				a.startFollowing()
				a.write(firstThief, "earlier", "genuine")
				a.waitForFollower()
				firstSince := time.Now()
				a.write(firstThief, "key", "forged")
				a.waitForFollower()
				separateThefts(a)
				time.Sleep(time.Minute)
				secondSince := time.Now()
				a.write(thief, "key", absent)
				a.write(thief, "earlier", absent)
				a.applyLocked(func() { a.tokens = a.tokens[:1] })
				a.requireUndo(UndoOptions{TokenIDs: []string{firstThief}, Since: firstSince}, name != "gap", map[string]UndoOutcome{"key": OutcomeSuperseded})
				a.requireUndo(UndoOptions{Since: secondSince}, false, map[string]UndoOutcome{"key": OutcomeLaterWrite, "earlier": OutcomeRecreated})
			})
		})
	}
}
