package tstore

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// These scripts check that a read waits for no sync, and try to make it miss an entry that another member has applied.

// startWithAppliedWrite returns a group of 5 whose members have all applied one write of leader 1.
func startWithAppliedWrite(t *testing.T) *scriptedGroup {
	s, all := startScriptedGroup(t, 5, 5), nodeList{1, 2, 3, 4, 5}
	s.requireElection(1, nodeList{1, 2, 3})
	s.requireCommittedWrite(all)
	s.announceCommit(all)
	return s
}

// announceCommit delivers a heartbeat of the first node.
func (s *scriptedGroup) announceCommit(nodes nodeList) {
	s.runOnMember(nodes[0], func(g *group) { g.leader.sendHeartbeats() })
	s.exchangeMessages(nodes, pb.MsgHeartbeat)
	s.dropMessages()
}

func (s *scriptedGroup) requireServedRead(nodes nodeList) {
	s.t.Helper()
	if !s.runRead(nodes).isServed {
		s.t.Fatalf("members %v did not serve a read", nodes)
	}
}

// For all that members 1 to 3 have synced, members 4 and 5 may have completed a majority for the write.
func TestReadDoesNotWaitForTheSyncThatDecidesAWrite(t *testing.T) {
	s := startWithAppliedWrite(t)
	s.delaySyncs(3)
	s.replicateWrite(nodeList{1, 2, 3})
	s.requireServedRead(nodeList{2, 1, 3})
	s.completeSyncs(3)
	s.requireProgress()
}

func TestReadDoesNotWaitForTheSyncsOfAnElection(t *testing.T) {
	s := startWithAppliedWrite(t)
	s.replicateWrite(nodeList{1, 2})
	s.dropMessages()
	s.runOnMember(1, func(g *group) { g.raft.raiseTerm(2) })
	s.requireElection(2, nodeList{2, 1, 3})
	s.requireServedRead(nodeList{3, 1, 2})
	s.requireProgress()
}

func TestAskerAppliesACommittedWriteBeforeItsOwnSync(t *testing.T) {
	s := startWithAppliedWrite(t)
	s.delaySyncs(2)
	s.requireCommittedWrite(nodeList{1, 2, 3, 4})
	s.requireServedRead(nodeList{2, 1, 3})
	s.completeSyncs(2)
	s.requireProgress()
}

// Member 2 applies the write while the leader's own sync is running, so the leader's reply must include it.
func TestLeaderAppliesItsCommitBeforeItsOwnSync(t *testing.T) {
	s := startWithAppliedWrite(t)
	s.delaySyncs(1)
	s.replicateWrite(nodeList{1, 2, 3, 4})
	s.announceCommit(nodeList{1, 2})
	s.requireServedRead(nodeList{3, 1, 5})
	s.completeSyncs(1)
	s.requireProgress()
}

// startWithInferredCommit returns a group in which only member 2 has applied the last write, without the leader's knowledge.
func startWithInferredCommit(t *testing.T) *scriptedGroup {
	s := startWithAppliedWrite(t)
	s.proposeWrite(1, nil)
	s.exchangeMessages(nodeList{1, 2, 3, 4}, pb.MsgApp)
	s.requireServedRead(nodeList{2, 3, 4})
	s.dropMessages()
	return s
}

func TestLeaderReplyDoesNotHideAnInferredCommit(t *testing.T) {
	s := startWithInferredCommit(t)
	s.runRead(nodeList{5, 1, 3})
	s.requireProgress()
}

func TestLeaderReplyDoesNotHideAnInferenceThatARestartHasErased(t *testing.T) {
	s := startWithInferredCommit(t)
	s.restartMembers(3)
	s.requireRecovery(nodeList{3, 2, 4, 5})
	s.dropMessages()
	s.runRead(nodeList{5, 1, 3})
	s.requireProgress()
}

// The reply of member 5 lists no key, so a record of it would not make a reader wait.
func TestMemberWithoutTheEntryRecordsNoInference(t *testing.T) {
	s := startWithInferredCommit(t)
	request := &wire.BarrierRequest{Inferred: s.getGroup(2).machine.getApplied()}
	if reply := s.getGroup(5).reads.answerBarrier(request); reply.Inferred != (wire.Position{}) {
		t.Fatalf("reply.Inferred = %+v, expected zero", reply.Inferred)
	}
}

func TestReplacedLeaderDoesNotHideACommitOfALaterTerm(t *testing.T) {
	s := startWithAppliedWrite(t)
	s.requireElection(2, nodeList{2, 3, 4})
	s.proposeWrite(2, nil)
	s.exchangeMessages(nodeList{2, 3, 4}, pb.MsgApp)
	s.exchangeMessages(nodeList{2, 3, 4}, pb.MsgAppResp)
	s.requireCommittedWrite(nodeList{2, 3, 4})
	s.dropMessages()
	s.runRead(nodeList{5, 1, 3})
	s.requireProgress()
}

func TestWrittenEntriesFollowUnsyncedReplacements(t *testing.T) {
	newEntries := func(term, firstIndex, lastIndex uint64) (entries []*pb.Entry) {
		for index := firstIndex; index <= lastIndex; index++ {
			entries = append(entries, encodeEntry(wire.Entry{Position: wire.Position{Term: term, Index: index}}))
		}
		return entries
	}
	snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(uint64(2))}}
	for name, test := range map[string]struct {
		writes        []*pb.Message
		expectedTerms []uint64
	}{
		"none":               {nil, []uint64{1, 1}},
		"append":             {[]*pb.Message{{Entries: newEntries(2, 5, 9)}}, []uint64{1, 1, 2, 2}},
		"replaced suffix":    {[]*pb.Message{{Entries: newEntries(2, 5, 6)}, {Entries: newEntries(3, 4, 4)}}, []uint64{1, 3}},
		"replaced before it": {[]*pb.Message{{Entries: newEntries(2, 2, 3)}}, []uint64{2}},
		"snapshot":           {[]*pb.Message{{Snapshot: snapshot}}, nil},
		"after a snapshot":   {[]*pb.Message{{Snapshot: snapshot}, {Entries: newEntries(2, 3, 3)}}, []uint64{2}},
	} {
		log := &raftLog{storage: raft.NewMemoryStorage(), unsyncedWrites: test.writes}
		log.appendStorage(newEntries(1, 1, 4))
		var terms []uint64
		for _, entry := range log.getWrittenEntries(2, 6) {
			terms = append(terms, entry.GetTerm())
		}
		if !slices.Equal(terms, test.expectedTerms) || log.getTerm(3) != 1 || log.getTerm(4) != 1 {
			t.Errorf("%s: entries 3 to 6 have terms %v, expected %v and an unchanged storage", name, terms, test.expectedTerms)
		}
	}
}
