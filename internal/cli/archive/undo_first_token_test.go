package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestUndoOfTheFirstTokenNeedsADecisionOnItsChildren(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.tokens = []wire.Token{newToken(thief, wire.AllRoles), newToken(operator, wire.AllRoles, thief), newToken(newsroom, wire.RoleWrite, thief)}
		a.startFollowing()
		since := time.Now()
		a.write(thief, "forged", "value")
		a.write(newsroom, "forged by the child", "value")
		if _, _, err := a.runUndo(UndoOptions{Since: since}, true); err == nil || !strings.Contains(err.Error(), "such as "+newsroom) {
			t.Errorf("the undo returned %v, expected a refusal that names %s", err, newsroom)
		}
		a.requireUndo(UndoOptions{Since: since, KeepsCreated: true}, true, map[string]UndoOutcome{"forged": OutcomeDeleted})
	})
}
