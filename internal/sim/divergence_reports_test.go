package sim_test

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// loseWrites saves writes and runs onSaved. It then isolates node 0, and rolls all other disks back to before them.
func loseWrites(t *testing.T, onSaved func(*fixture)) *fixture {
	f := startSpanningFixture(t, 11)
	f.ExceedFaultBound()
	rollBackDisks := f.saveDisks(f.ListNodes()[1:]...)
	for range 3 {
		f.requireValue(0, 0, f.saveVia(0, f.NewPut(0, inlineSize)))
		f.RunFor(time.Second)
	}
	onSaved(f)
	f.DiscardHistory()
	f.Isolate(0)
	rollBackDisks()
	return f
}

func (f *fixture) requireReportedDivergence() {
	f.t.Helper()
	f.RunFor(2 * recoveryTimeout)
	f.acknowledgeDivergence()
	f.requireValueOnAllNodes(f.saveVia(1, f.NewPut(0, inlineSize)))
}

// The only member with the lost writes returns when their group has long been retired.
func TestDivergenceOfARetiredGroupIsReported(t *testing.T) {
	for _, test := range []struct{ isRestarted, hasLostSuccessor bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := loseWrites(t, func(f *fixture) {
				if test.hasLostSuccessor {
					f.rotate(1)
				}
			})
			f.rotate(6)
			if test.isRestarted {
				f.Restart(0)
			}
			f.Heal()
			f.requireReportedDivergence()
		})
	}
}

// No other process retains a checkpoint or a group ID from the time of the loss.
func TestDivergenceIsReportedAfterManyEpochsAndARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, lostEpochCount := range []wire.Epoch{0, 1, 5} {
		t.Run(fmt.Sprint(lostEpochCount, " lost epochs"), func(t *testing.T) {
			f := loseWrites(t, func(f *fixture) { f.rotate(lostEpochCount) })
			f.rotate(40)
			f.Restart(f.ListNodes()...)
			f.Heal()
			f.requireReportedDivergence()
		})
	}
}

// The old disks are 40 epochs behind node 0, whose group then supersedes the one that has saved a write.
func TestLossOfWritesOnVeryOldDisksIsReported(t *testing.T) {
	for _, isLayoutFrozen := range []bool{false, true} {
		t.Run(fmt.Sprint("isLayoutFrozen=", isLayoutFrozen), func(t *testing.T) {
			f := loseWrites(t, func(f *fixture) { f.rotate(40) })
			f.SetLayoutFrozen(isLayoutFrozen)
			f.RunFor(recoveryTimeout)
			f.saveVia(1, f.NewPut(1, inlineSize))
			f.DiscardHistory()
			f.Heal()
			f.requireReportedDivergence()
		})
	}
}

func TestTwoGroupsOfOneEpochConvergeAndAreReported(t *testing.T) {
	f := loseWrites(t, func(f *fixture) { f.rotate(1) })
	getEpoch := func(node wire.NodeID) wire.Epoch { return f.GetNode(node).GetNodeStatus().Directory[dataShard].Epoch }
	f.waitUntil("a second group of the lost epoch", func() bool { return getEpoch(1) == getEpoch(0) })
	f.freezeLayout()
	f.Heal()
	f.RunFor(recoveryTimeout)
	f.SetLayoutFrozen(false)
	f.requireReportedDivergence()
}

// Only an isolated node learns of a second group in the current epoch.
func TestUncommittedDivergenceReportSurvivesARestart(t *testing.T) {
	f := startFixture(t, newConfig())
	f.ExceedFaultBound()
	node, fork := f.getNonMembers()[0], f.getDescriptor()
	fork.Group.ID++
	f.Isolate(node)
	f.deliver(message{wire.Envelope{Class: wire.ClassBackground, Body: &wire.DirectoryUpdate{Descriptors: []*wire.Descriptor{fork}}}, f.getLeader(), node})
	f.RunFor(time.Second)
	f.Restart(node)
	f.Heal()
	f.requireReportedDivergence()
}

// The follower rejects every append, like one that has lost the entries that it accepted in this term.
func TestLeaderDoesNotRepeatARejectedAppendWithoutDelay(t *testing.T) {
	const maxAppendCount = 30
	f := startFixture(t, newConfig())
	f.putKeys(3, inlineSize)
	f.RunFor(time.Second)
	follower := f.getFollowers()[0]
	appends := dropMessages(f, func(sent message, request *wire.RaftMessage) bool {
		isAppend := sent.to == follower && pb.MessageType(request.Type) == pb.MsgApp
		if isAppend {
			rejection := &wire.RaftMessage{Group: request.Group, Type: int32(pb.MsgAppResp), Term: request.Term, Log: request.Log, IsReject: true, RejectHint: 1}
			f.Schedule(time.Millisecond, func() {
				f.deliver(message{wire.Envelope{Class: wire.ClassWrite, IsReply: true, Body: rejection}, follower, sent.from})
			})
		}
		return isAppend
	})
	f.putKeys(1, inlineSize)
	f.RunFor(time.Second)
	f.require(len(appends.messages) > 1 && len(appends.messages) <= maxAppendCount, "the leader sent %d appends, expected 2 to %d", len(appends.messages), maxAppendCount)
}
