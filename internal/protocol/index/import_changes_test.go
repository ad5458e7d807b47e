package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (f *importFixture) requireLaterChanges(id wire.WriteID, expected wire.ImportChanges) {
	f.Helper()
	if run, status := f.state.imports.FindRun(id); status == wire.StatusImportUnknown || run.LaterChanges != expected {
		f.Errorf("got %+v with status %d, expected LaterChanges %d", run, status, expected)
	}
}

func TestJobKeepsTheChangesOfRunsThatHaveLeftNoRecord(t *testing.T) {
	f := newImportFixture(t)
	f.state.Metadata.Format = wire.SafetyFormat
	openRun := func(token wire.TokenTag, job, prefix string) wire.WriteID {
		run := f.newID()
		f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.ImportCommand{ID: run, Job: job, Scope: wire.NewPrefixList([]string{prefix})}, Token: token})
		return run
	}
	// The swaps of importKey have the token 0.
	disjoint, open, storing, finished := openRun(4, "job", "b/"), openRun(3, "job", "a/b/"), openRun(0, "", "a/"), openRun(2, "job", "")
	f.sendAction(wire.StatusApplied, wire.ImportFinish, finished)
	clone := f.state.imports.Clone()
	f.importKey(wire.StatusApplied, storing, 0)
	f.requireLaterChanges(finished, 0)
	f.importKey(wire.StatusApplied, storing, 1)
	later := openRun(5, "job", "a/")
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.ImportCommand{Action: wire.ImportRenew, ID: later, WritesKeys: true}, Token: 5})
	f.sendAction(wire.StatusApplied, wire.ImportAbort, storing)
	for range 2 * maxFinishedImportCount {
		f.sendAction(wire.StatusApplied, wire.ImportFinish, openRun(6, "", "c/"))
	}
	f.transferState()
	f.requireLaterChanges(finished, wire.ImportCreatedKeys|wire.ImportWroteKeys)
	f.requireLaterChanges(open, wire.ImportCreatedKeys|wire.ImportWroteKeys)
	f.requireLaterChanges(later, 0)
	f.requireLaterChanges(disjoint, 0)
	f.importKey(wire.StatusApplied, openRun(7, "", "c/"), 1)
	f.requireLaterChanges(disjoint, wire.ImportCreatedKeys)
	if run, _ := clone.FindRun(finished); run.LaterChanges != 0 {
		t.Errorf("an earlier clone has %+v, expected no LaterChanges", run)
	}
}

func TestRestoreRunCollectsTheChangesSinceTheLastRestore(t *testing.T) {
	f := newImportFixture(t)
	f.restoreKey(1)
	if header := f.state.imports.GetHeader(); header != nil {
		t.Fatalf("format 7 has %+v, expected an empty table", header)
	}
	f = newImportFixture(t)
	f.state.Metadata.Format = wire.SafetyFormat
	f.restoreKey(1)
	f.advanceTime(ImportRunTimeout / 2)
	f.requireLaterChanges(wire.RestoreRunID, 0)
	f.importKey(wire.StatusApplied, f.openRun(), 1)
	f.transferState()
	f.requireLaterChanges(wire.RestoreRunID, wire.ImportCreatedKeys)
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreStart{RestoringGeneration: 2, Version: 2 << wire.VersionGenerationShift}})
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.RestoreEnd{RestoredGeneration: 2}})
	f.requireLaterChanges(wire.RestoreRunID, 0)
	if f.advanceTime(ImportRunTimeout + maxFloorStep); len(f.state.imports.ListFinishedJobs()) != 0 {
		t.Errorf("got %+v, expected no run after ImportRunTimeout", f.state.imports.ListFinishedJobs())
	}
}
