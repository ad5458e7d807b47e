package tstore

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// These scripts try to elect two leaders in one term, with a vote that its voter has forgotten.

// startWithForgottenVote returns a group of 5 in which candidate 1 of term holds the vote of member 2, whose
// disk was then rolled back. The candidate's request to member 3 is pending, and would decide the election.
func startWithForgottenVote(t *testing.T, term uint64) *scriptedGroup {
	s := startScriptedGroup(t, 5, 5)
	s.campaignUntilTerm(term, nodeList{1, 3, 4})
	s.exchangeMessages(nodeList{1, 2}, voteKinds...)
	if hardState := s.getGroup(2).log.hardState; hardState.Term != term || hardState.Vote != 1 {
		t.Fatalf("member 2 has hard state %+v, expected a vote for 1 in term %d", hardState, term)
	}
	s.rollBackDisk(2)
	return s
}

// requestSecondVote has member 4 ask member 2 for its vote in term, and then ends the script.
func (s *scriptedGroup) requestSecondVote(term uint64) {
	s.runElection(term, nodeList{4, 2, 5})
	s.requireProgress()
}

// No recovery reply shows term 3, because member 3 votes afterwards. Its fence set ends the candidacy.
func TestFenceSetOfVoterCancelsForgottenVote(t *testing.T) {
	s := startWithForgottenVote(t, 3)
	s.requireRecovery(nodeList{2, 3, 4, 5})
	s.exchangeMessages(nodeList{1, 3}, voteKinds...)
	s.requestSecondVote(3)
}

// The candidate receives the Raise before the deciding vote, so that vote does not enlarge its fence set.
func TestRaiseEndsCandidacy(t *testing.T) {
	s := startWithForgottenVote(t, 3)
	s.requireRecovery(nodeList{2, 3, 4, 5})
	s.exchangeMessages(nodeList{1, 2}, kindRaise)
	s.exchangeMessages(nodeList{1, 3}, voteKinds...)
	s.requestSecondVote(3)
}

// A restart clears the fence set of member 3. Its vote then carries only its own new incarnation.
func TestOwnIncarnationReplacesLostFenceSet(t *testing.T) {
	s := startWithForgottenVote(t, 5)
	s.requireRecovery(nodeList{2, 3, 4, 5})
	s.restartMembers(3)
	s.requireRecovery(nodeList{3, 2, 4, 5})
	s.exchangeMessages(nodeList{1, 3}, voteKinds...)
	s.requestSecondVote(5)
}

// The election of term 2 ends between the two rounds, before any fence set grows.
func TestRecoveredTermExceedsRaiseReplies(t *testing.T) {
	s := startWithForgottenVote(t, 2)
	s.runQuery(nodeList{2, 3, 4, 5})
	s.exchangeMessages(nodeList{1, 3}, voteKinds...)
	s.requireRaise(nodeList{2, 3, 4, 5})
	s.requestSecondVote(2)
}

// A group of 13 tolerates two old disks. The candidate and the voter both forget term 6 while the vote is
// pending. When it arrives, the candidate is in term 6 again and already has both new incarnations.
func TestVoteWithSmallerFenceSetIsDropped(t *testing.T) {
	s := startScriptedGroup(t, 13, 13)
	supporters := nodeList{1, 3, 4, 5, 6, 7, 8}
	s.campaignUntilTerm(6, supporters)
	s.exchangeMessages(nodeList{1, 2}, pb.MsgVote)
	s.rollBackDisk(1)
	s.rollBackDisk(2)
	s.requireRecovery(nodeList{2, 1, 3, 4, 5, 6, 7, 8, 9})
	s.requireRecovery(nodeList{1, 2, 3, 4, 5, 6, 7, 8, 9})
	s.campaignUntilTerm(6, supporters)
	s.exchangeMessages(supporters[:6], voteKinds...)
	s.exchangeMessages(nodeList{1, 2}, pb.MsgVoteResp)
	s.requireElection(6, nodeList{8, 2, 9, 10, 11, 12, 13})
	s.requireProgress()
}

// A candidate that crashed after sending the requests would forget their term, as if its disk were old.
func TestVoteRequestsWaitForSyncOfTerm(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	s.delaySyncs(1)
	s.campaignUntilTerm(1, nodeList{1, 2, 3})
	if slices.ContainsFunc(s.pending, func(message pendingMessage) bool { return message.kind == pb.MsgVote }) {
		t.Fatal("member 1 sent a vote request before its term was synced")
	}
	s.completeSyncs(1)
	s.requireElection(1, nodeList{1, 2, 3})
}

func TestMemberIsRecoveringUntilFinalTermIsSynced(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	s.restartMembers(2)
	s.runQuery(nodeList{2, 3, 4, 5})
	s.delaySyncs(2)
	if s.exchangeMessages(nodeList{2, 3, 4, 5}, raiseKinds...); !s.getGroup(2).recovery.isRecovering {
		t.Fatal("member 2 recovered before its final term was synced")
	}
	if s.completeSyncs(2); s.getGroup(2).recovery.isRecovering {
		t.Fatal("member 2 is recovering after its final term was synced")
	}
}

// Member 3 is the only responder to the Raise of member 2 that also votes for candidate 1. It forgets that Raise before it votes.
func TestVerifiedRoundOutlastsTheRollbackOfAResponder(t *testing.T) {
	const term = 6
	s := startScriptedGroup(t, 13, 13)
	others := nodeList{8, 9, 10, 11, 12, 13}
	s.campaignUntilTerm(term, nodeList{1, 2, 3, 4, 5, 6, 7})
	s.exchangeMessages(nodeList{1, 2, 4, 5, 6, 7}, voteKinds...)
	s.rollBackDisk(2)
	s.requireRecovery(append(nodeList{2, 3}, others...))
	s.rollBackDisk(3)
	s.requireRecovery(append(nodeList{3, 2}, others...))
	s.exchangeMessages(nodeList{1, 3}, voteKinds...)
	s.requireElection(term, append(others, 2))
	s.requireProgress()
}
