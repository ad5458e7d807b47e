package sim_test

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestNodeThatMissedTheFinalizationListsTheFinishedJobs(t *testing.T) {
	if sim.PreviousFormat >= wire.SafetyFormat {
		t.Skip("this build runs no format without jobs")
	}
	const absent = 9
	config := newConfig()
	config.Programs = slices.Repeat([]wire.Format{wire.SafetyFormat}, config.NodeCount)
	config.Programs[absent] = wire.SafetyFormat - 1
	f := startFixture(t, config)
	f.Crash(absent)
	var commit future[wire.Version]
	f.StartFinalization(0, wire.SafetyFormat, commit.complete)
	_, err := commit.wait(f)
	f.require(err == nil, "the finalization: %v", err)
	f.rotate(2)
	id := f.NewPut(1, inlineSize).Request.ID
	for _, action := range []wire.ImportAction{wire.ImportStart, wire.ImportFinish} {
		_, err := callNode(f, 0, func(operations api.Operations, done func(api.ImportRunResult, error)) {
			operations.UpdateImportRun(api.ImportRunRequest{Shards: []wire.ShardID{dataShard}, Command: wire.ImportCommand{ID: id, Action: action, Job: "job"}}, done)
		})
		f.require(err == nil, "action %d: %v", action, err)
	}
	f.SetProgram(wire.SafetyFormat, absent)
	f.require(f.Start(absent) == nil, "node %d did not start", absent)
	var listing future[[]api.OpenImport]
	sim.StartCall(f.Cluster, absent, func(operations api.Operations, done func([]api.OpenImport, error)) {
		f.require(operations.GetNodeStatus().Formats.Active < wire.SafetyFormat, "node %d already knows of the finalization", absent)
		operations.ListOpenImports([]wire.ShardID{dataShard}, done)
	}, listing.complete)
	runs, err := listing.wait(f)
	f.require(err == nil && len(runs) == 1, "got %+v and error %v, expected the finished job", runs, err)
}
