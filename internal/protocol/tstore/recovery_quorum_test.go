package tstore

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// These scripts check when a group recovers unaided, and when it must stop.

// Every floor is an uncommitted entry of member 1, which then stops permanently. No log reaches those floors.
func TestRepeatedRecoveryLowersFloor(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 3})
	s.dropMessages()
	s.restartMembers(1, 2, 3, 4, 5)
	for _, nodes := range []nodeList{{2, 1, 3, 4}, {3, 1, 4, 5}, {4, 1, 5, 2}, {5, 1, 2, 3}} {
		s.requireRecovery(nodes)
	}
	s.stopMembers(1)
	s.requireProgress()
}

// Only 3 members have the state, a quorum is 4, and the other 2 can get the state only from a leader.
func TestMembersWithoutStateCountInQuorum(t *testing.T) {
	s := startScriptedGroup(t, 5, 3)
	s.restartMembers(1, 2, 3, 4, 5)
	s.requireProgress()
}

// Four empty disks agree with each other. As a quorum, they would elect member 5, which lacks the write.
func TestEmptyDisksFormNoQuorum(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	s.requireElection(1, nodeList{1, 2, 3})
	s.requireCommittedWrite(nodeList{1, 2, 3})
	s.dropMessages()
	for _, id := range (nodeList{1, 2, 3, 4}) {
		s.restartWithImage(id, simenv.NewEmptyImage(wire.DiskID(s.world.Random.Uint64())))
	}
	s.runRecovery(nodeList{1, 2, 3, 4})
	s.runRecovery(nodeList{2, 1, 3, 4})
	s.runElection(9, nodeList{5, 1, 2})
	s.requireNoProgress()
}

// Members 1 and 2 install the initial state on new disks, so their logs are as new as those of 4 and 5.
func TestNewDiskStaysBlankAfterAnInstall(t *testing.T) {
	s := startScriptedGroup(t, 5, 5)
	initialState := s.getGroup(1).machine.state.Clone()
	s.requireElection(1, nodeList{1, 2, 3})
	s.requireCommittedWrite(nodeList{1, 2, 3})
	s.dropMessages()
	s.stopMembers(3)
	for _, id := range (nodeList{1, 2}) {
		s.restartWithImage(id, simenv.NewEmptyImage(wire.DiskID(s.world.Random.Uint64())))
		s.runOnMember(id, func(g *group) { g.installer.installState(initialState.Clone()) })
	}
	s.requireNoProgress()
}

// After a power loss, a group needs majority + k running members, even if a majority is running.
func TestDeadMemberLimit(t *testing.T) {
	for _, limit := range []struct{ size, deadCount int }{
		{2, 0}, {3, 0}, {4, 0}, {5, 1}, {7, 2}, {13, 4}, {17, 6}, {27, 9}, {33, 11}, {37, 12}, {41, 14},
	} {
		restartWithDeadMembers := func(t *testing.T, deadCount int) *scriptedGroup {
			t.Parallel()
			s := startScriptedGroup(t, limit.size, limit.size)
			s.requireProgress()
			nodes := s.descriptor.GetNodes()
			s.stopMembers(nodes...)
			s.restartMembers(nodes[deadCount:]...)
			return s
		}
		t.Run(fmt.Sprintf("%d members recover with %d dead", limit.size, limit.deadCount), func(t *testing.T) {
			restartWithDeadMembers(t, limit.deadCount).requireProgress()
		})
		t.Run(fmt.Sprintf("%d members wait with %d dead", limit.size, limit.deadCount+1), func(t *testing.T) {
			restartWithDeadMembers(t, limit.deadCount+1).requireNoProgress()
		})
	}
}

// Only 8 of 13 members run, and majority + k is 9. Each in turn loses its votes and entries, which the other 7 restore.
func TestCurrentMembersRecoverAnotherBelowMajorityPlusK(t *testing.T) {
	s := startScriptedGroup(t, 13, 13)
	s.requireElection(1, nodeList{1, 2, 9, 10, 11, 12, 13})
	s.requireCommittedWrite(nodeList{1, 2, 9, 10, 11, 12, 13})
	s.stopMembers(9, 10, 11, 12, 13)
	for id := wire.NodeID(1); id <= 8; id++ {
		s.rollBackDisk(id)
		s.requireProgress()
		s.advanceClock(repeatTimeout)
		if recovery := s.getGroup(id).recovery; recovery.isRecovering || recovery.isUnverified() {
			t.Fatalf("member %d has isRecovering=%t and isUnverified=%t, expected neither", id, recovery.isRecovering, recovery.isUnverified())
		}
	}
}

// Of the running members, only 1 and 2 had the write. Member 2 must not count as current before it has that write again.
func TestMemberBelowItsFloorVerifiesNoRound(t *testing.T) {
	s := startScriptedGroup(t, 13, 13)
	holders, others := nodeList{1, 2, 9, 10, 11, 12, 13}, nodeList{3, 4, 5, 6, 7, 8}
	s.requireElection(1, holders)
	s.requireCommittedWrite(holders)
	s.dropMessages()
	s.stopMembers(holders[2:]...)
	s.rollBackDisk(2)
	s.requireRecovery(append(nodeList{2, 1}, others...))
	s.rollBackDisk(1)
	s.requireNoProgress()
	if !s.getGroup(1).recovery.isRecovering {
		t.Fatal("member 1 has recovered, although no running member has the committed write")
	}
}
