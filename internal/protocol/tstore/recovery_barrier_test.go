package tstore

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These scripts try to make a barrier miss a committed entry, or apply an uncommitted one.

// Member 2 is the only one in both the write's majority and the barrier's, and it has lost the write.
func TestBarrierReplyReportsFloor(t *testing.T) {
	s := startWithForgottenCommit(t)
	s.requireRecovery(nodeList{2, 3, 4, 5})
	s.runRead(nodeList{4, 2, 5})
	s.requireProgress()
}

// If members 2 and 3 reported their unsynced entry, the barrier would infer that it has committed.
func TestBarrierReplyOmitsUnsyncedEntries(t *testing.T) {
	s := startWithUnsyncedWrite(t)
	s.runRead(nodeList{1, 2, 3})
	s.replaceUnsyncedWrite()
}

// The leader receives no acknowledgement, so only the barrier can learn that the write has committed.
func TestBarrierInfersCommitWithoutLeader(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 3})
	s.requireCommittedWrite(nodeList{1, 2, 3, 4, 5})
	s.proposeWrite(1, nil)
	s.exchangeMessages(nodeList{1, 2, 3, 4}, pb.MsgApp)
	s.stopMembers(1)
	read := s.runRead(nodeList{2, 3, 4})
	if g := s.getGroup(2); !read.isServed || g.machine.getApplied() != g.log.last {
		t.Fatalf("isServed = %t at %+v, expected a read at %+v", read.isServed, g.machine.getApplied(), g.log.last)
	}
	s.requireProgress()
}

// startWithDivergentLeaders returns a group of 5 with two different entries at index 3: a write of leader 1
// in term 1 that only holders have, and the first entry of term 2 that only its leader 5 has. The write is so
// large that an append carries no entry after it.
func startWithDivergentLeaders(t *testing.T, holders nodeList) *scriptedGroup {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 3})
	s.exchangeMessages(nodeList{1, 2, 3, 4, 5}, appendKinds...)
	s.proposeWrite(1, make([]byte, maxAppendBytes))
	s.exchangeMessages(holders, appendKinds...)
	s.dropMessages()
	s.requireElection(2, nodeList{5, 3, 4})
	s.dropMessages()
	return s
}

// This is figure 8 of the Raft paper. A majority holds the write of term 1, but received it in term 3, so
// member 5 can still win an election and replace it.
func TestBarrierInfersNoCommitFromEarlierTerm(t *testing.T) {
	s := startWithDivergentLeaders(t, nodeList{1})
	s.runOnMember(1, func(g *group) { g.raft.raiseTerm(2) })
	s.requireElection(3, nodeList{1, 2, 3})
	// The members reject the leader's first append, and accept the second, which has only the write.
	for _, kind := range []pb.MessageType{pb.MsgApp, pb.MsgAppResp, pb.MsgApp} {
		s.exchangeMessages(nodeList{1, 2, 3, 4}, kind)
	}
	holders := nodeList{2, 3, 4}
	for _, id := range holders {
		if g, expected := s.getGroup(id), (wire.Position{Term: 1, Index: 3}); g.log.last != expected || g.raft.term != 3 {
			t.Fatalf("member %d has last entry %+v in term %d, expected %+v in term 3", id, g.log.last, g.raft.term, expected)
		}
	}
	s.runRead(holders)
	s.dropMessages()
	s.runOnMember(5, func(g *group) { g.raft.raiseTerm(3) })
	s.requireElection(4, nodeList{5, 3, 4})
	s.requireCommittedWrite(nodeList{5, 3, 4})
	s.requireProgress()
}

// Members 1, 2 and 5 have each acknowledged index 3, but in different terms, so neither entry has committed.
func TestBarrierInfersNoCommitFromMixedTerms(t *testing.T) {
	s := startWithDivergentLeaders(t, nodeList{1, 2})
	s.runRead(nodeList{1, 2, 5})
	s.runRead(nodeList{5, 1, 2})
	for _, id := range (nodeList{1, 5}) {
		if applied := s.getGroup(id).machine.getApplied(); applied.Index != 2 {
			t.Fatalf("member %d has applied %+v, expected index 2", id, applied)
		}
	}
	s.requireProgress()
}

// Before its recovery, member 2 has no floor, and cannot tell that its log has lost the write.
func TestRecoveringMemberAnswersNoBarrier(t *testing.T) {
	s := startWithForgottenCommit(t)
	s.runRead(nodeList{4, 2, 5})
	s.requireProgress()
}
