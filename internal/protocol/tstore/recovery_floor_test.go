package tstore

import (
	"testing"

	"go.etcd.io/raft/v3"
)

// These scripts try to elect a leader that lacks a committed entry.

// startWithForgottenAcknowledgement returns a group of 5 in which member 2 has acknowledged a write to
// leader 1, and then had its disk rolled back. Member 3 is in term 0, and its pending append would commit.
func startWithForgottenAcknowledgement(t *testing.T) *scriptedGroup {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 4})
	s.replicateWrite(nodeList{1, 2})
	s.rollBackDisk(2)
	return s
}

// startWithForgottenCommit returns a group of 5 in which members 1, 2 and 3 have committed a write, and
// member 2 has then had its disk rolled back.
func startWithForgottenCommit(t *testing.T) *scriptedGroup {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 3})
	s.requireCommittedWrite(nodeList{1, 2, 3})
	s.rollBackDisk(2)
	return s
}

// campaignWithoutWrite has member 4 campaign among members that lack the write, and then ends the script.
func (s *scriptedGroup) campaignWithoutWrite() {
	s.runElection(4, nodeList{4, 2, 5})
	s.requireProgress()
}

func TestRecoveringMemberGrantsNoVote(t *testing.T) {
	startWithForgottenCommit(t).campaignWithoutWrite()
}

// Member 3 must reject the old leader. Adding 1 to its own term would only bring it to that leader's term.
func TestRaiseExceedsEveryQueriedTerm(t *testing.T) {
	s := startWithForgottenAcknowledgement(t)
	s.requireRecovery(nodeList{2, 3, 4, 5})
	s.exchangeMessages(nodeList{1, 3}, appendKinds...)
	s.campaignWithoutWrite()
}

// The write commits after the Query, so a floor from the Query replies would not cover it.
func TestFloorCoversCommitBetweenRounds(t *testing.T) {
	s := startWithForgottenAcknowledgement(t)
	s.runQuery(nodeList{2, 3, 4, 5})
	s.exchangeMessages(nodeList{1, 3}, appendKinds...)
	s.requireRaise(nodeList{2, 3, 4, 5})
	s.campaignWithoutWrite()
}

// The Raise reaches member 3 while it syncs an entry. The acknowledgement of that entry is already queued
// under the old term and will commit it, so the reply must wait for the sync and report the entry.
func TestRaiseReplyCoversPendingSync(t *testing.T) {
	s := startWithForgottenAcknowledgement(t)
	s.runQuery(nodeList{2, 3, 4, 5})
	s.delaySyncs(3)
	s.exchangeMessages(nodeList{1, 3}, appendKinds...)
	s.exchangeMessages(nodeList{2, 3, 4, 5}, raiseKinds...)
	s.completeSyncs(3)
	s.exchangeMessages(nodeList{1, 3}, appendKinds...)
	s.requireRaise(nodeList{2, 3, 4, 5})
	s.campaignWithoutWrite()
}

// Members 2 and 3 lose an unsynced entry in a crash, which is no disk fault. It must not have committed.
func TestAcknowledgementWaitsForSync(t *testing.T) {
	s := startWithUnsyncedWrite(t)
	s.replaceUnsyncedWrite()
}

// startWithUnsyncedWrite returns a group of 5 in which leader 1 has synced a write, and members 2 and 3
// have received it without syncing it.
func startWithUnsyncedWrite(t *testing.T) *scriptedGroup {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 3})
	s.requireCommittedWrite(nodeList{1, 2, 3, 4, 5})
	s.delaySyncs(2, 3)
	s.replicateWrite(nodeList{1, 2, 3})
	return s
}

// replaceUnsyncedWrite crashes members 2 and 3, commits another entry at that index, and ends the script.
func (s *scriptedGroup) replaceUnsyncedWrite() {
	s.dropMessages()
	s.restartMembers(2, 3)
	s.requireRecovery(nodeList{2, 3, 4, 5})
	s.requireElection(4, nodeList{4, 2, 5})
	s.requireCommittedWrite(nodeList{4, 2, 5})
	s.requireProgress()
}

// The pending requests of member 1 describe a log that it has since lost. Their responses must not elect
// its new incarnation. The script bypasses startCampaign, whose own check would hide the response filter.
func TestVoteResponsesAreDroppedBelowFloor(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{2, 1, 3})
	s.requireCommittedWrite(nodeList{2, 1, 3})
	s.campaignUntilTerm(4, nodeList{1, 3, 4})
	s.rollBackDisk(1)
	s.requireRecovery(nodeList{1, 2, 3, 4, 5})
	s.runOnMember(1, func(g *group) { g.raft.callNode(func(node *raft.RawNode) { _ = node.Campaign() }) })
	s.exchangeMessages(nodeList{1, 2, 5}, preVoteKinds...)
	s.exchangeMessages(nodeList{1, 4, 5}, voteKinds...)
	s.requireProgress()
}
