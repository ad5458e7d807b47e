package sim_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// saveOnBareMajority saves a write of key 0 on the first nodes, and cuts the power. The first intactCount nodes stay down.
// The others restart, and those that had the write with old disks.
func (f *fixture) saveOnBareMajority(intactCount int) *sim.Write {
	nodes := f.ListNodes()
	majority := len(nodes)/2 + 1
	f.ExceedFaultBound()
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	f.Crash(nodes[majority:]...)
	rollBackDisks := f.saveDisks(nodes[intactCount:majority]...)
	write := f.saveVia(0, f.NewPut(0, inlineSize))
	f.RunFor(time.Second)
	for _, node := range nodes[:intactCount] {
		f.GetMachine(node).CrashKeepingWrites(0)
	}
	rollBackDisks()
	f.Restart(nodes[majority:]...)
	return write
}

// acknowledgeDivergence requires that the data shard reports a divergence and is closed, and opens it.
func (f *fixture) acknowledgeDivergence() {
	f.t.Helper()
	status := f.getStatus()
	f.require(status.DivergedEpoch != 0, "status = %+v, expected a DivergedEpoch", status)
	for _, node := range f.ListNodes() {
		f.requireUnavailable(node, 0)
	}
	err := f.AcknowledgeDivergence(1, dataShard, f.getStatus().DivergedEpoch)
	f.require(err == nil, "AcknowledgeDivergence: %v", err)
	f.RunFor(time.Second)
}

func TestSmallClusterWaitsForTheLastIntactDisk(t *testing.T) {
	for nodeCount := 5; nodeCount < 10; nodeCount += 2 {
		f := startSpanningFixture(t, nodeCount)
		write := f.saveOnBareMajority(1)
		f.requireAwaitedNodes(1, 0)
		f.Restart(f.ListNodes()[1:]...)
		f.requireAwaitedNodes(1, 0)
		f.Restart(0)
		f.requireValueOnAllNodes(write)
	}
}

func TestLargeClusterRecoversFromAPowerLossWithoutOneNode(t *testing.T) {
	f := startSpanningFixture(t, 10)
	write, down := f.saveVia(0, f.NewPut(0, inlineSize)), f.getLeader()
	running := excludeNodes(f.ListNodes(), down)
	f.Crash(f.ListNodes()...)
	f.Restart(running...)
	f.RunFor(recoveryTimeout)
	f.requireValue(running[0], 0, write)
}

// Node 1 knows of a committed entry that too few members have. Node 0 may have later ones.
func TestLargeClusterWaitsForAllMembersOnceADiskIsOld(t *testing.T) {
	f := startSpanningFixture(t, 11)
	write := f.saveOnBareMajority(2)
	f.Restart(1)
	f.requireAwaitedNodes(1, 0)
	f.Restart(0)
	f.requireValueOnAllNodes(write)
}

func TestNoOldValueIsServedWhileNoIntactHolderRuns(t *testing.T) {
	for _, intactCount := range []int{0, 1} {
		f := startSpanningFixture(t, 11)
		write := f.saveOnBareMajority(intactCount)
		f.RunFor(recoveryTimeout)
		var violation error
		if result, err := f.Get(1, 0); err == nil && !isResultOf(result, write) {
			violation = fmt.Errorf("a read returned version %d after version %d was saved", result.Version, write.Result.Version)
		}
		f.DiscardHistory()
		knownbug.ExpectFailure(t, "bug-old-disks-beyond-k", violation)
	}
}

// No entry follows the lost write, and no process remembers the epoch of the loss.
func TestReturningHolderClosesTheShardAndKeepsItsLog(t *testing.T) {
	for _, restartCount := range []int{0, 10} {
		f := startSpanningFixture(t, 11)
		entryPrefix := string(binary.BigEndian.AppendUint64([]byte{'g', 0, byte(dataShard)}, uint64(f.getEpoch()))) + "e"
		listEntries := func() (entries []string) {
			f.syncDisks([]wire.NodeID{0})
			image := f.SaveDiskImage(0)
			for _, key := range image.ListKeys(entryPrefix) {
				entry, _ := image.Get(key)
				entries = append(entries, string(entry))
			}
			return entries
		}
		f.saveOnBareMajority(1)
		f.DiscardHistory()
		f.RunFor(recoveryTimeout)
		for _, node := range f.ListNodes()[1:][:restartCount] {
			f.Restart(node)
			f.RunFor(memberRecoveryTimeout)
			f.rotate(1)
		}
		f.Isolate(0)
		f.Restart(0)
		entries := listEntries()
		f.Heal()
		f.RunFor(recoveryTimeout)
		f.rotate(2)
		_, writeErr := f.Put(1, 1, inlineSize)
		_, scanErr := f.Scan(1, dataShard, 0, 1)
		f.require(errors.Is(writeErr, api.ErrUnavailable) && errors.Is(scanErr, api.ErrUnavailable), "a write returned %v, and a scan %v", writeErr, scanErr)
		_, importErr := f.Import(1, []history.KeyIndex{2}, inlineSize)
		f.require(errors.Is(importErr, api.ErrUnavailable), "an import returned %v", importErr)
		f.require(len(entries) > 0 && slices.Equal(listEntries(), entries), "node 0 has changed its log of %d entries", len(entries))
		f.acknowledgeDivergence()
		f.requireValueOnAllNodes(f.saveVia(1, f.NewPut(0, inlineSize)))
		f.require(len(listEntries()) == 0, "node 0 has its log after the acknowledgement")
	}
}

// Only node 0 has the write. A waiver of node 4 must not replace its reply.
func TestWaiverSkipsNoOtherMember(t *testing.T) {
	f := startSpanningFixture(t, 5)
	write := f.saveOnBareMajority(1)
	f.Crash(4)
	f.requireAwaitedNodes(1, 0, 4)
	f.waiveNodes(1, f.Genesis.Tokens[0].Hash, 4)
	f.requireUnavailable(1, 0)
	f.Restart(0)
	f.RunFor(recoveryTimeout)
	f.waiveNodes(1, f.Genesis.Tokens[0].Hash, 4)
	f.requireValue(1, 0, write)
}

// Node 0 answers no recovery, as if its syncs hung.
func TestDiagnosisNamesTheRunningNodeWithTheNewestEntry(t *testing.T) {
	f := startSpanningFixture(t, 3)
	dropMessages(f, func(sent message, _ *wire.RecoveryRequest) bool { return sent.to == 0 || sent.from == 0 })
	f.saveOnBareMajority(1)
	f.requireAwaitedNodes(1, 0)
	for _, isRunning := range []bool{false, true} {
		if isRunning {
			f.Restart(0)
		}
		diagnosis := f.diagnoseShard(1, api.DiagnosisRequest{Shard: dataShard})
		f.require(diagnosis.LosesNewestEntry([]wire.NodeID{0}) == isRunning, "with isRunning = %t, diagnosis = %+v", isRunning, diagnosis)
	}
}

func TestTwoOfThreeNodesServeAfterARestart(t *testing.T) {
	f := startSpanningFixture(t, 3)
	f.saveVia(0, f.NewPut(0, inlineSize))
	f.Crash(2)
	f.Restart(1)
	f.RunFor(recoveryTimeout)
	_, err := f.Get(0, 0)
	knownbug.ExpectFailure(t, "bug-restart-stops-small-cluster", err)
}
