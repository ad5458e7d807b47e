package sim_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The old disks continue a group whose seal only node 0 knows, and all nodes restart before they meet.
func TestWritesBeyondAKnownSealAreReportedAfterARestart(t *testing.T) {
	t.Parallel()
	for _, lostEpochCount := range []wire.Epoch{1, 3} {
		t.Run(fmt.Sprint(lostEpochCount, " lost epochs"), func(t *testing.T) {
			f := loseWrites(t, func(f *fixture) { f.rotate(lostEpochCount) })
			f.SetLayoutFrozen(true)
			f.RunFor(recoveryTimeout)
			f.saveVia(1, f.NewPut(1, inlineSize))
			f.DiscardHistory()
			f.RunFor(2 * time.Second)
			f.Restart(f.ListNodes()...)
			f.Heal()
			f.requireReportedDivergence()
		})
	}
}

// The others compact the log that replaced the lost entries, and then restart.
func TestLossIsReportedAfterThePeersHaveCompactedTheirLogs(t *testing.T) {
	for _, rotationCount := range []wire.Epoch{0, 2} {
		t.Run(fmt.Sprint(rotationCount, " rotations"), func(t *testing.T) {
			f := loseWrites(t, func(f *fixture) { f.Config.Tuning.CompactionBytes = 512 })
			f.SetLayoutFrozen(true)
			f.RunFor(recoveryTimeout)
			for range 60 {
				f.saveVia(1, f.NewPut(1, inlineSize))
			}
			f.Restart(f.ListNodes()[1:]...)
			f.SetLayoutFrozen(true)
			f.RunFor(recoveryTimeout)
			if rotationCount > 0 {
				f.rotate(rotationCount)
			}
			f.Heal()
			f.RunFor(recoveryTimeout)
			f.SetLayoutFrozen(false)
			f.requireReportedDivergence()
		})
	}
}

func TestUnsealedLogIsKeptIfAnotherNodeFindsTheDivergence(t *testing.T) {
	f := startFixture(t, newConfig())
	f.ExceedFaultBound()
	f.putKeys(1, inlineSize)
	holder, logPrefix := f.getFollowers()[0], string(binary.BigEndian.AppendUint64([]byte{'g', 0, byte(dataShard)}, uint64(f.getEpoch())))
	hasLog := func() bool {
		f.RunFor(recoveryTimeout)
		f.syncDisks([]wire.NodeID{holder})
		return len(f.SaveDiskImage(holder).ListKeys(logPrefix)) > 0
	}
	f.Crash(holder)
	f.rotate(2)
	fork := f.getDescriptor()
	fork.Group.ID++
	f.deliver(message{wire.Envelope{Class: wire.ClassBackground, Body: &wire.DirectoryUpdate{Descriptors: []*wire.Descriptor{fork}}}, f.getLeader(), f.getFollowers()[0]})
	for range 2 {
		f.Restart(holder)
		f.require(hasLog(), "node %d has deleted its log before the acknowledgement", holder)
	}
	f.acknowledgeDivergence()
	f.require(!hasLog(), "node %d has its log after the acknowledgement", holder)
}

// Every node restarts, so no peer has applied the entries that contradict the checkpoint of node 0 when it recovers.
func TestLeaderOverwritesNoEntryThatAnEarlierProcessApplied(t *testing.T) {
	f := loseWrites(t, func(*fixture) {})
	f.SetLayoutFrozen(true)
	f.RunFor(recoveryTimeout)
	image := f.SaveDiskImage(0)
	keys := image.ListKeys(string(binary.BigEndian.AppendUint64([]byte{'g', 0, byte(dataShard)}, uint64(f.getEpoch()))) + "e")
	expected, _ := image.Get(keys[len(keys)-1])
	f.Restart(f.ListNodes()...)
	f.Heal()
	elections := dropMessages(f, func(message, *wire.RaftMessage) bool { return true })
	f.RunFor(recoveryTimeout)
	f.removeRules(elections)
	f.RunFor(recoveryTimeout)
	actual, _ := f.SaveDiskImage(0).Get(keys[len(keys)-1])
	f.require(string(actual) == string(expected), "node 0 has replaced or deleted its last entry")
	f.requireReportedDivergence()
}

func TestSecondGroupOfOneEpochLeavesTheLogOfTheFirst(t *testing.T) {
	f := startFixture(t, newConfig())
	f.ExceedFaultBound()
	node, current := f.getFollowers()[0], f.getDescriptor()
	f.Isolate(node)
	for _, isEstablished := range []bool{false, true} {
		fork := *current
		current.Group.ID++
		fork.Group.Epoch, fork.IsEstablished = current.Group.Epoch+1, isEstablished
		groupCount := f.GetNode(node).GetNodeStatus().GroupCount
		f.deliver(message{wire.Envelope{Class: wire.ClassBackground, Body: &wire.DirectoryUpdate{Descriptors: []*wire.Descriptor{&fork}}}, f.getLeader(), node})
		f.RunFor(time.Second)
		f.require(f.GetNode(node).GetNodeStatus().GroupCount == groupCount, "node %d has opened two groups of epoch %d", node, fork.Group.Epoch)
	}
}
