package index

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func (f *importFixture) openJob(token wire.TokenTag, job string) wire.WriteID {
	f.Helper()
	run := f.newID()
	f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.ImportCommand{ID: run, Job: job}, Token: token})
	return run
}

func TestJobOfARunChangesOnlyByAppending(t *testing.T) {
	f := newImportFixture(t)
	run := f.openJob(1, "command")
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportRenew, ID: run, Job: "command.input"})
	f.changeRun(wire.StatusApplied, wire.ImportCommand{ID: run, Job: "command"})
	f.changeRun(wire.StatusImportEnded, wire.ImportCommand{Action: wire.ImportRenew, ID: run, Job: "command.other"})
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportFinish, ID: run})
	f.transferState()
	views := f.state.GetRequestedView(&wire.ViewRequest{ListsImports: true, ListsFinishedJobs: true}).Imports
	if len(views) != 1 || !views[0].IsFinished || views[0].Run.Job != "command.input" {
		t.Errorf("got %+v, expected the finished job", views)
	}
}

func TestSwapMarksTheLaterJobsOfItsToken(t *testing.T) {
	f := newImportFixture(t)
	earlier, storing, later, foreign, plain := f.openJob(1, "a"), f.openRun(), f.openJob(1, "b"), f.openJob(2, "c"), f.openRun()
	f.importKey(wire.StatusApplied, storing, 1)
	for id, expected := range map[wire.WriteID]wire.WriteID{earlier: {}, storing: {}, later: storing, foreign: {}, plain: {}} {
		if run, _ := f.state.imports.FindRun(id); run.OverlappingRun != expected {
			t.Errorf("got %+v, expected the overlapping run %x", run, expected)
		}
	}
}

func TestSwapMarksTheLaterJobsThatShareItsKeys(t *testing.T) {
	f := newImportFixture(t)
	openJob := func(token wire.TokenTag, prefixes ...string) wire.WriteID {
		run := f.newID()
		f.requireStatus(wire.StatusApplied, wire.Command{Body: &wire.ImportCommand{ID: run, Job: "job", Scope: wire.NewPrefixList(prefixes)}, Token: token})
		return run
	}
	storing, wider, narrower, disjoint := openJob(1, "a/", "keys/a/"), openJob(2, ""), openJob(3, "b/", "keys/a/b"), openJob(4, "b/", "keys/b/")
	f.importKey(wire.StatusApplied, storing, 1)
	f.transferState()
	for id, expected := range map[wire.WriteID]wire.WriteID{wider: storing, narrower: storing, disjoint: {}} {
		if run, _ := f.state.imports.FindRun(id); run.OverlappingRun != expected {
			t.Errorf("got %+v, expected the overlapping run %x", run, expected)
		}
	}
}

func TestFinishedJobsOfOneTokenDisplaceNoneOfAnother(t *testing.T) {
	f := newImportFixture(t)
	finishJob := func(token wire.TokenTag) wire.WriteID {
		run := f.openJob(token, "job")
		f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportFinish, ID: run})
		return run
	}
	kept, displaced := finishJob(1), finishJob(2)
	for range maxFinishedImportCount {
		finishJob(2)
	}
	f.changeRun(wire.StatusApplied, wire.ImportCommand{Action: wire.ImportFinish, ID: kept})
	f.changeRun(wire.StatusImportUnknown, wire.ImportCommand{Action: wire.ImportFinish, ID: displaced})
}
