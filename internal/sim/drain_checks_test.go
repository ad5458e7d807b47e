package sim_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// runWithSmallZone runs script in a synctest bubble, on nodeCount nodes with default sizes, of which smallZone are in zone b.
func runWithSmallZone(t *testing.T, nodeCount int, smallZone []wire.NodeID, script func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		config := newConfig()
		config.NodeCount, config.Tuning.GroupSize, config.Tuning.CopyCount, config.Settings.IsRelocationPaused = nodeCount, 0, 0, false
		f := startFixture(t, config)
		f.setSmallZone(smallZone...)
		f.rotate(2)
		script(f)
	})
}

func (f *fixture) requireRefusedAction(err error, detail string) {
	f.t.Helper()
	f.require(errors.Is(err, adminapi.ErrRefused) && strings.Contains(err.Error(), detail), "got %v, expected a refusal that contains %q", err, detail)
}

// The command line of each drain would have checked the cluster before either started.
func TestSecondDrainMustLeaveAUsableNodeInTheSmallZone(t *testing.T) {
	runWithSmallZone(t, 9, []wire.NodeID{6, 7, 8}, func(f *fixture) {
		f.Crash(8)
		f.RunFor(5 * time.Second)
		err := f.DrainNode(0, 6)
		f.require(err == nil, "the first drain returned %v", err)
		f.requireRefusedAction(f.DrainNode(1, 7), "a write needs copies in two zones")
		err = errors.Join(f.DrainNode(1, 6), f.DrainNode(1, 8))
		f.require(err == nil, "the repeated drain and that of the crashed node returned %v", err)
	})
}

func TestSecondDrainMustLeaveEnoughRunningNodes(t *testing.T) {
	runWithSmallZone(t, 5, nil, func(f *fixture) {
		f.Crash(4)
		f.RunFor(5 * time.Second)
		err := f.DrainNode(0, 2)
		f.require(err == nil, "the first drain returned %v", err)
		f.requireRefusedAction(f.DrainNode(1, 3), "2 of the 3 nodes that would remain are running")
	})
}

func TestDrainCountsAReservedStopAsDownUntilItExpires(t *testing.T) {
	runWithSmallZone(t, 5, []wire.NodeID{3, 4}, func(f *fixture) {
		err := f.ReserveStop(0, 3, 0, 10*time.Second)
		f.require(err == nil, "the reservation returned %v", err)
		f.requireRefusedAction(f.DrainNode(1, 4), "the stop of nodes [3] is reserved")
		f.RunFor(10 * time.Second)
		err = f.DrainNode(1, 4)
		f.require(err == nil, "the drain after the expiry returned %v", err)
	})
}

func TestCheckFromBeforeADrainReservesNoStop(t *testing.T) {
	runWithSmallZone(t, 5, []wire.NodeID{3, 4}, func(f *fixture) {
		err := f.DrainNode(1, 4)
		f.require(err == nil, "the drain returned %v", err)
		f.requireRefusedAction(f.ReserveStop(0, 3, 0, time.Minute), "during the check")
	})
}

// Node 6 has the only copy outside zone a. The other copies suffice in number.
func TestRemovalWaitsForACopyInASecondZone(t *testing.T) {
	const drained, successor = 6, 7
	runWithSmallZone(t, 8, []wire.NodeID{drained, successor}, func(f *fixture) {
		write := f.NewPut(0, 8000)
		copies := dropMessages(f, func(sent message, body wire.Value) bool {
			return sent.to == successor && bytes.Contains(wire.AppendValue(nil, body), write.Request.Value)
		})
		f.saveVia(0, write)
		err := f.DrainNode(0, drained)
		f.require(err == nil, "the drain returned %v", err)
		f.rotate(4)
		f.require(!slices.Contains(f.listNodesWithValue(write), successor), "node %d has a copy", successor)
		f.requireRefusedAction(f.RemoveDrainedNode(0, drained), "shard 1 has not confirmed")
		f.removeRules(copies)
		f.SetLayoutFrozen(false)
		f.RunFor(30 * time.Second)
		f.freezeLayout()
		err = f.RemoveDrainedNode(0, drained)
		f.require(err == nil && slices.Contains(f.listNodesWithValue(write), successor), "the removal returned %v, with copies on %v", err, f.listNodesWithValue(write))
	})
}

func TestOnlyTheFirstOfAReplacementAndAReservationFromOneCheckPasses(t *testing.T) {
	for firstIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, newConfig())
			actions := []func() error{func() error { return f.ReserveStop(0, 1, 0, time.Minute) }, func() error { return f.ReplaceNodeAtAddress(0, 2, 0) }}
			err := actions[firstIndex]()
			f.require(err == nil, "action %d returned %v", firstIndex, err)
			f.requireRefusedAction(actions[1-firstIndex](), "during the check")
		})
	}
}
