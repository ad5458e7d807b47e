package index

import (
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRunsWithAndWithoutAJobHaveSeparateLimits(t *testing.T) {
	for _, jobs := range [][2]string{{"job", ""}, {"", "job"}, {"", "job" + wire.AbortedJobSuffix}} {
		f := newImportFixture(t)
		firstID := f.newID()
		f.state.imports.AddFinishedRun(wire.ImportRun{ID: firstID, Token: 1, Job: jobs[0]})
		for index := range 2 * maxFinishedImportCount {
			f.state.imports.AddFinishedRun(wire.ImportRun{ID: f.newID(), Token: wire.TokenTag(1 + index/2), Job: jobs[1]})
		}
		if runs := f.state.imports.header.FinishedRuns; len(runs) != 1+maxFinishedImportCount || runs[0].ID != firstID {
			t.Errorf("jobs %q: got %d runs from %+v, expected the first run and %d later ones", jobs, len(runs), runs[0], maxFinishedImportCount)
		}
	}
}

func TestScopeOfARunCoversEveryTokenThatHasExtendedItsJob(t *testing.T) {
	longPrefix := strings.Repeat("x", 250)
	for _, test := range []struct{ prefixes, expected []string }{
		{[]string{"c/", "a/", "b/", "a/"}, []string{"a/", "b/", "c/"}},
		{[]string{"a/", longPrefix + "/", "b/"}, []string{"", "b/"}},
	} {
		f := newImportFixture(t)
		id := f.newID()
		f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: id, Scope: wire.NewPrefixList(test.prefixes[:1])})
		for _, prefix := range test.prefixes[1:] {
			f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportRenew, ID: id, Job: "parts", Scope: wire.NewPrefixList([]string{prefix})})
		}
		if run, _ := f.state.imports.FindRun(id); run.Scope != wire.NewPrefixList(test.expected) {
			t.Errorf("got Scope %q, expected %q", run.Scope.GetPrefixes(), test.expected)
		}
	}
}
