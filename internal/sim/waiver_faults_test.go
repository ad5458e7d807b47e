package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// waiveWithFullDisk saves key 0, restarts nodes 0 and 1 of 3 with SpaceExhausted on node 1, and waives node 2.
func (f *fixture) waiveWithFullDisk(hasNoFreeBytes bool) *sim.Write {
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.setSpaceLevel(env.SpaceExhausted, []wire.NodeID{1})
	f.GetMachine(1).Disk.HasNoFreeBytes = hasNoFreeBytes
	f.Crash(f.ListNodes()...)
	f.Restart(0, 1)
	f.requireAwaitedNodes(0, 2)
	f.waiveNodes(0, f.Genesis.Tokens[0].Hash, 2)
	return write
}

func TestWaiverOpensTheShardWithOneFullDisk(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.requireValue(0, 0, f.waiveWithFullDisk(false))
}

func TestWaiverServesReadsWithoutSpaceForASecondState(t *testing.T) {
	f := startSpanningFixture(t, 3)
	write := f.waiveWithFullDisk(true)
	_, violation := f.Get(0, 0)
	f.setSpaceLevel(env.SpaceSufficient, f.ListNodes())
	f.RunFor(recoveryTimeout)
	f.requireValue(0, 0, write)
	knownbug.ExpectFailure(t, "bug-full-disk-blocks-waiver", violation)
}

// The disk of lagging delays the seal until the power loss. waived has stored no checkpoint with the lost write.
func TestPowerLossAfterAWaiverKeepsTheGenerationSwitch(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	emptied, lagging, waived := f.getLeader(), f.getFollowers()[0], f.getFollowers()[1]
	f.ExceedFaultBound()
	f.Isolate(lagging)
	lost := f.saveVia(emptied, f.NewPut(0, inlineSize))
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
	write := f.saveVia(0, f.newPutWithoutID(0))
	f.require(write.Result.Version > lost.Result.Version, "version %d follows the lost version %d", write.Result.Version, lost.Result.Version)
}

// A watch delivers a key only at a version above the last one that it has delivered.
func TestWaiverGivesAKeyAVersionAboveItsLostOne(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.saveVia(0, f.NewPut(0, inlineSize))
	var lost *sim.Write
	f.loseWrites(func() { lost = f.saveVia(1, f.NewPut(0, inlineSize)) })
	result, err := f.Get(0, 0)
	f.require(err == nil, "Get: %v", err)
	var violation error
	if result.Version < lost.Result.Version {
		violation = fmt.Errorf("key 0 has version %d after the lost version %d", result.Version, lost.Result.Version)
	}
	f.DiscardHistory()
	knownbug.ExpectFailure(t, "bug-watch-keeps-lost-value", violation)
}
