package tstore

import (
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// A process with the first incarnation on the initial disk equals one that resumes from a snapshot of the group's start.
func TestMemberFromAMemorySnapshotVotesOnceInATerm(t *testing.T) {
	s := startScriptedGroup(t, 3, 3)
	s.requireElection(1, nodeList{1, 2})
	s.requireCommittedWrite(nodeList{1, 2})
	s.dropMessages()
	s.members[2].store = nil
	s.rollBackDisk(2)
	// checkLeader would end the test at the violation.
	clear(s.leaders)
	s.runElection(1, nodeList{3, 2})
	var violation error
	if s.getGroup(3).raft.isLeader() {
		violation = errors.New("member 3 is a second leader of term 1, and lacks a committed write")
	}
	knownbug.ExpectFailure(t, "bug-memory-snapshot-repeats-state", violation)
}
