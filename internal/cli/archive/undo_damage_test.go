package archive

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestUndoIsCompleteOnlyIfNoStateDependsOnTheThief(t *testing.T) {
	type write struct{ tokenID, value string }
	for name, test := range map[string]struct {
		writes     []write
		outcome    UndoOutcome
		isComplete bool
		value      string
	}{
		"extended":               {[]write{{thief, "forged"}, {newsroom, "forged+"}}, OutcomeLaterWrite, false, "forged+"},
		"extended twice":         {[]write{{thief, "forged"}, {newsroom, "forged+"}, {newsroom, "forged++"}}, OutcomeLaterWrite, false, "forged++"},
		"rebuilt from nothing":   {[]write{{thief, absent}, {newsroom, "+"}}, OutcomeLaterWrite, false, "+"},
		"extended, then forged":  {[]write{{thief, "forged"}, {newsroom, "forged+"}, {thief, "again"}}, OutcomeLaterWrite, false, "forged+"},
		"late undo of a value":   {slices.Concat([]write{{thief, "first"}}, slices.Repeat([]write{{thief, "next"}}, 20), []write{{operator, "first"}}), OutcomeLaterWrite, false, "first"},
		"late undo of a removal": {[]write{{thief, absent}, {thief, "forged"}, {operator, absent}}, OutcomeLaterWrite, false, ""},
		"deleted by its owner":   {[]write{{thief, "forged"}, {newsroom, absent}}, OutcomeSuperseded, true, ""},
		"written after a repair": {[]write{{thief, "forged"}, {operator, "original"}, {newsroom, "original+"}}, OutcomeSuperseded, true, "original+"},
		"forged after a repair":  {[]write{{thief, "forged"}, {operator, "original"}, {newsroom, "original+"}, {thief, "again"}}, OutcomeRestored, true, "original+"},
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, a *testArchive) {
				a.write(newsroom, "key", "original")
				a.startFollowing()
				options := UndoOptions{Since: time.Now()}
				for _, write := range test.writes {
					a.write(write.tokenID, "key", write.value)
				}
				a.requireUndo(options, test.isComplete, map[string]UndoOutcome{"key": test.outcome})
				if result, _, err := a.runUndo(options, false); err != nil || result.IsComplete() != test.isComplete || a.getValues()["key"] != test.value {
					t.Errorf("the repetition got %+v and error %v, and left %q", result, err, a.getValues())
				}
			})
		})
	}
}

// interceptedWriter calls beforeFinish after the undo's plan.
type interceptedWriter struct {
	*fakeWriter
	beforeFinish func()
}

func (w interceptedWriter) Finish(ctx context.Context, report ReportFunc) error {
	w.beforeFinish()
	return w.fakeWriter.Finish(ctx, report)
}

func TestUndoIsIncompleteAfterAChangeDuringIt(t *testing.T) {
	const child = "5555555555555555"
	for name, test := range map[string]struct{ beforePlan, afterPlan func(*testArchive) }{
		"deletion before the plan": {beforePlan: func(a *testArchive) { a.write(thief, "key", absent) }},
		"unlisted token":           {afterPlan: func(a *testArchive) { a.write(child, "key", "forged") }},
		"new token": {afterPlan: func(a *testArchive) {
			a.applyLocked(func() { a.tokens = append(a.tokens, newToken(child, wire.RoleWrite, operator, thief)) })
			a.write(child, "key", "forged")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, a *testArchive) {
				a.tokens = []wire.Token{newToken(operator, wire.AllRoles), newToken(thief, wire.AllRoles, operator)}
				a.write(operator, "key", "original")
				a.startFollowing()
				options := UndoOptions{TokenIDs: []string{thief}, OwnTokenID: operator, Since: time.Now(), ReportKey: func(string, UndoOutcome, string) error { return nil }}
				runStep := func(step func(*testArchive)) {
					if step != nil {
						step(a)
					}
				}
				writer := interceptedWriter{&fakeWriter{cluster: a.fakeCluster, startVersion: uint64(len(a.log))}, func() { runStep(test.afterPlan) }}
				runStep(test.beforePlan)
				requireNoError(t, a.readArchive(func(opened *Archive) error {
					result, err := opened.Undo(t.Context(), a.fakeCluster, testSharding.ClusterID, writer, options)
					if result.IsComplete() {
						t.Errorf("got the complete result %+v, and the values %q", result, a.getValues())
					}
					return err
				}))
			})
		})
	}
}
