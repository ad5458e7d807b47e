package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCopiesAreCountedDuringAPause(t *testing.T) {
	config := newCopiesConfig(10)
	config.Settings.IsRelocationPaused = true
	f := startFixture(t, config)
	f.putKeys(30, objectSize)
	f.updateCatalog(api.CatalogUpdate{EndAbsences: []wire.NodeID{0}})
	f.RunFor(10 * time.Second)
	f.require(f.getStatus().Copies.UncountedPageCount > 0, "no page is uncounted after the change")
	f.SetLayoutFrozen(false)
	f.pollUntil("the count", func() bool { return f.getStatus().Copies.UncountedPageCount == 0 })
}

// Zone a has 4 of 10 nodes, and only one node outside it answers probes.
func TestNoZoneGetsAMajorityOfAGroup(t *testing.T) {
	f := startFixture(t, newConfig())
	nodes := slices.Clone(f.Genesis.Nodes)
	for id, zone := range "aaaabbbccc" {
		nodes[id].Zone = string(zone)
	}
	f.updateCatalog(api.CatalogUpdate{PutNodes: nodes})
	f.RunFor(10 * time.Second)
	for _, node := range f.ListNodes()[5:] {
		f.GetMachine(node).Disk.IsOverloaded = true
	}
	epoch := f.getEpoch()
	f.SetLayoutFrozen(false)
	f.RunFor(10 * time.Second)
	f.require(f.getEpoch() == epoch || len(excludeNodes(f.getMembers(), 0, 1, 2, 3)) >= 3, "the shard rotated to %v", f.getMembers())
	f.GetMachine(5).Disk.IsOverloaded, f.GetMachine(7).Disk.IsOverloaded = false, false
	f.rotate(1)
	f.require(len(excludeNodes(f.getMembers(), 0, 1, 2, 3)) >= 3, "the shard rotated to %v", f.getMembers())
}

// drainWithFloor drains ids as the administration API does, and does not wait until any node knows it.
func (f *fixture) drainWithFloor(ids ...wire.NodeID) {
	var update api.CatalogUpdate
	for index, id := range ids {
		update.PutNodes = append(update.PutNodes, f.Genesis.Nodes[id])
		update.PutNodes[index].IsDraining = true
	}
	floors := &wire.CatalogFloor{CatalogVersion: f.updateCatalog(update)}
	f.require(f.propose(wire.Command{Body: floors}) == wire.StatusApplied, "the floor was not raised")
}

func TestRelocationThatWasPlacedBeforeADrainIsRejected(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	f.putKeys(3, objectSize)
	worker := f.getNonMembers()[0]
	proposals := f.holdProposals(worker)
	f.startRequest(worker, &wire.RewriteRequest{View: *f.getView(), Relocation: wire.PlacementLimit{Time: wire.NewTimestamp(f.GetWallTime())}})
	command := f.waitForCommand(proposals)
	f.drainWithFloor(f.getNonMembers()[1])
	status := f.propose(command)
	f.require(status == wire.StatusCatalogOutdated, "the swap returned %v", status)
}

func TestValueOffloadThatWasPlacedBeforeADrainStoresNothing(t *testing.T) {
	f := startLargeGroupFixture(t)
	write := f.save(f.NewPut(0, 1<<10))
	record, oldVersion := f.getView().Records[0], f.updateCatalog(api.CatalogUpdate{EndAbsences: []wire.NodeID{0}})
	drained := f.getNonMembers()[0]
	record.Inline, record.Value = nil, &wire.Reference{Epoch: f.getEpoch(), Holders: wire.NewHolders([]wire.NodeID{drained})}
	f.drainWithFloor(drained)
	status := f.propose(wire.Command{Body: &wire.ValueOffload{ID: write.Request.ID, Records: []wire.Record{record}, CatalogVersion: oldVersion}})
	f.require(status == wire.StatusApplied, "the value offload returned %v", status)
	f.requireValue(f.getLeader(), 0, write)
}

func TestImportThatWasPlacedBeforeADrainIsPlacedAgain(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	via, drained := f.getNonMembers()[0], f.getNonMembers()[1]
	swaps := dropMessages(f, func(_ message, request *wire.ProposeRequest) bool {
		return request.Command.GetKind() == wire.KindImportSwap
	})
	var attempt future[api.ImportResult]
	f.StartImport(via, []history.KeyIndex{0}, objectSize, attempt.complete)
	f.waitForCommand(swaps)
	f.drainWithFloor(drained)
	f.removeRules(swaps)
	_, err := attempt.wait(f)
	f.require(err == nil && !slices.Contains(f.getEntry(0).ValueHolders, drained), "the import returned %v, or lists the drained node %d", err, drained)
}

func TestLoggedValueIsSyncedInTwoZones(t *testing.T) {
	f := startFixture(t, newCopiesConfig(5))
	nodes := slices.Clone(f.Genesis.Nodes)
	for id, zone := range "aaabc" {
		nodes[id].Zone = string(zone)
	}
	f.updateCatalog(api.CatalogUpdate{PutNodes: nodes})
	f.RunFor(10 * time.Second)
	f.Crash(3, 4)
	f.RunFor(10 * time.Second)
	result, _ := f.Attempt(0, f.NewPut(0, inlineSize))
	f.require(result.Outcome != api.OutcomeSaved, "a write was saved while only zone a was running")
}

func TestWriteThatWasPlacedBeforeADrainIsPlacedAgain(t *testing.T) {
	f := startFixture(t, newCopiesConfig(10))
	via, drained := f.getNonMembers()[0], f.getNonMembers()[1]
	proposals := f.holdProposals(via)
	attempt := f.startAttempt(via, f.NewPut(0, objectSize))
	f.waitForCommand(proposals)
	f.drainWithFloor(drained)
	f.removeRules(proposals)
	_, err := attempt.wait(f)
	f.require(err == nil && !slices.Contains(f.getEntry(0).ValueHolders, drained), "the write returned %v, or lists the drained node %d", err, drained)
}

func TestShardDependsOnADrainedMemberForTwoRotations(t *testing.T) {
	f := startFixture(t, newConfig())
	f.setDraining(true, f.getFollowers()[0])
	for _, expected := range []bool{true, false} {
		f.rotate(1)
		f.require(f.getStatus().HasDrainingPredecessor == expected, "HasDrainingPredecessor = %t in epoch %d", !expected, f.getEpoch())
	}
}
