package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// rollBackFounders lets 2 founders add 10 nodes, of which joinedCount join, and saves write. The founders then return with
// their disks from before those joins, and only the other added nodes start, which know no later group.
func rollBackFounders(t *testing.T, joinedCount int) (_ *fixture, _ *sim.Write, joinedNodes []wire.NodeID) {
	config := newConfig()
	config.NodeCount, config.Tuning.GroupSize = 12, 12
	f := newFixture(t, config)
	nodes, roster := f.ListNodes(), f.Genesis.Nodes
	founders, joinedNodes, unstartedNodes := nodes[:2], nodes[2:2+joinedCount], nodes[2+joinedCount:]
	for _, node := range nodes {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	f.Genesis.Nodes = roster[:len(founders)]
	f.Restart(founders...)
	f.RunFor(recoveryTimeout)
	f.saveVia(0, f.NewPut(0, inlineSize))
	growth := api.CatalogUpdate{AwaitFirstJoins: nodes[len(founders):]}
	for _, node := range roster[len(founders):] {
		node.IsDraining, node.PendingSteps = true, wire.StepJoin
		growth.PutNodes = append(growth.PutNodes, node)
		growth.PutInitialKeys = append(growth.PutInitialKeys, api.InitialKey{Key: node.PublicKeys[0], Node: node.ID})
	}
	f.Genesis.LaterNodes, f.Genesis.LaterVersion = slices.Concat(f.Genesis.Nodes, growth.PutNodes), f.updateCatalog(growth)
	f.RunFor(recoveryTimeout)
	rollBackDisks := f.saveDisks(founders...)
	f.ExceedFaultBound()
	f.Restart(joinedNodes...)
	f.RunFor(recoveryTimeout)
	resetScript{fixture: f}.completeJoins(joinedNodes)
	f.rotate(2)
	f.requireGroupSizes(len(founders) + len(joinedNodes))
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.Crash(joinedNodes...)
	rollBackDisks()
	f.RunFor(recoveryTimeout)
	f.requireUnavailable(0, 0)
	f.Restart(unstartedNodes...)
	f.RunFor(recoveryTimeout)
	return f, write, joinedNodes
}

func TestWitnessesThatNeverRanConfirmNoOldGroup(t *testing.T) {
	for joinedCount := 2; joinedCount <= 4; joinedCount++ {
		f, write, joinedNodes := rollBackFounders(t, joinedCount)
		f.requireUnavailable(0, 0)
		f.Restart(joinedNodes...)
		f.RunFor(recoveryTimeout)
		f.requireValue(0, 0, write)
	}
}

func TestOldGroupIsNotConfirmedWithoutTheOnlyJoinedNode(t *testing.T) {
	f, write, _ := rollBackFounders(t, 1)
	var violation error
	if result, err := f.Get(0, 0); err == nil && !isResultOf(result, write) {
		violation = fmt.Errorf("a read returned version %d after version %d was saved", result.Version, write.Result.Version)
	}
	f.DiscardHistory()
	knownbug.ExpectFailure(t, "bug-new-witnesses-confirm-old-group", violation)
}

func TestAcknowledgedDivergenceServesReadsWithFullDisks(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.loseWrites(func() { f.saveVia(1, f.NewPut(1, inlineSize)) })
	write := f.saveVia(0, f.newPutWithoutID(0))
	f.Restart(2)
	f.RunFor(recoveryTimeout)
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{0, 1})
	divergedEpoch := f.getStatus().DivergedEpoch
	f.require(divergedEpoch != 0, "DivergedEpoch is 0")
	err := f.AcknowledgeDivergence(0, dataShard, divergedEpoch)
	f.require(err == nil, "AcknowledgeDivergence: %v", err)
	f.requireValue(0, 0, write)
}

// The bug is a race between the recoveries, so one seed can miss it.
func TestWaivedNodeThatReturnsBeforeTheSwitchBlocksNoRecovery(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) { returnWaivedNodeBeforeTheSwitch(t, seed+1) })
	}
}

// The disk of lagging delays the switch until the power loss. waived knows that the lost write was committed.
func returnWaivedNodeBeforeTheSwitch(t *testing.T, seed uint64) {
	config := newConfig()
	config.Seed, config.NodeCount, config.Tuning.GroupSize = seed, 3, 0
	f := startFixture(t, config)
	kept := f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	emptied, lagging, waived := f.getLeader(), f.getFollowers()[0], f.getFollowers()[1]
	f.ExceedFaultBound()
	f.Isolate(lagging)
	f.saveVia(emptied, f.NewPut(0, inlineSize))
	f.RunFor(2 * time.Second)
	f.syncDisks([]wire.NodeID{waived})
	f.DiscardHistory()
	f.Crash(emptied, waived)
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{lagging})
	f.GetMachine(lagging).Disk.HasNoFreeBytes = true
	f.RunFor(time.Second)
	f.Heal()
	f.restartWithEmptyDisks(emptied)
	f.RunFor(recoveryTimeout)
	f.waiveNodes(lagging, f.Genesis.Tokens[0].Hash, waived)
	f.requireUnavailable(lagging, 0)
	f.Crash(emptied, lagging)
	f.setSpaceLevel(env.SpaceSufficient, f.ListNodes())
	f.Restart(f.ListNodes()...)
	f.RunFor(2 * recoveryTimeout)
	if epoch := f.getStatus().DivergedEpoch; epoch != 0 {
		err := f.AcknowledgeDivergence(lagging, dataShard, epoch)
		f.require(err == nil, "AcknowledgeDivergence: %v", err)
	}
	f.require(f.getDescriptor().Group.Epoch > 1<<20, "epoch %d is from before a generation switch", f.getEpoch())
	f.requireValueOnAllNodes(kept)
	// The history has these reads, but not the write of kept.
	f.DiscardHistory()
}

func TestWaivedNodeThatResumesBeforeTheSwitchBlocksNoRecovery(t *testing.T) {
	for seed := range uint64(12) {
		if err := resumeWaivedNodeBeforeTheSwitch(t, seed+1); err != nil {
			t.Errorf("seed %d: %v", seed+1, err)
		}
	}
}

// waived keeps running behind a partition, so it needs no recovery, and has no marker of the waiver.
func resumeWaivedNodeBeforeTheSwitch(t *testing.T, seed uint64) error {
	config := newConfig()
	config.Seed, config.NodeCount, config.Tuning.GroupSize = seed, 3, 0
	f := startFixture(t, config)
	defer f.DiscardHistory()
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	rolledBack, lagging, waived := f.getLeader(), f.getFollowers()[0], f.getFollowers()[1]
	f.ExceedFaultBound()
	rollBackDisk := f.saveDisks(rolledBack)
	f.Crash(lagging)
	f.saveVia(rolledBack, f.NewPut(0, inlineSize))
	f.RunFor(2 * time.Second)
	f.Isolate(waived)
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{lagging})
	f.GetMachine(lagging).Disk.HasNoFreeBytes = true
	rollBackDisk()
	f.Restart(lagging)
	f.RunFor(recoveryTimeout)
	f.waiveNodes(lagging, f.Genesis.Tokens[0].Hash, waived)
	f.requireUnavailable(lagging, 0)
	f.setSpaceLevel(env.SpaceSufficient, f.ListNodes())
	f.Restart(rolledBack, lagging)
	f.RunFor(4 * time.Second)
	f.Heal()
	for _, node := range f.ListNodes() {
		_, _ = f.Get(node, 0) // These reads only make the members apply their logs.
	}
	f.RunFor(2 * recoveryTimeout)
	_, violation := f.GetShardStatus(lagging, dataShard)
	return violation
}
