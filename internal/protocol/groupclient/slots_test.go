package groupclient

import (
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestEachCycleGivesEveryMemberEqualSlotsInAnotherOrder(t *testing.T) {
	const memberCount, cycleLength = 27, 27 * slotsPerMember
	listMembers := func(group wire.GroupID, cycle uint64) (members []int) {
		for offset := range uint64(cycleLength) {
			members = append(members, getSlotMember(memberCount, group, cycle*cycleLength+offset))
		}
		return members
	}
	members := listMembers(1, 5)
	if slices.Equal(members, listMembers(1, 6)) || slices.Equal(members, listMembers(2, 5)) {
		t.Errorf("another cycle or group repeats the order %v", members)
	}
	for index, member := range slices.Sorted(slices.Values(members)) {
		if member != index/slotsPerMember {
			t.Fatalf("the cycle %v does not have each member %d times", members, slotsPerMember)
		}
	}
}

func TestSlotsOfUnresponsiveMembersSpreadOverTheOthers(t *testing.T) {
	const memberCount, unresponsiveCount, slotCount = 27, 7, 2000
	members := make([]wire.NodeID, memberCount)
	for index := range members {
		members[index] = wire.NodeID(index)
	}
	slotCounts := make([]int, memberCount)
	for slot := range uint64(slotCount) {
		ordered := orderSlotMembers(members, 1, slot)
		slotCounts[ordered[slices.IndexFunc(ordered, func(id wire.NodeID) bool { return id >= unresponsiveCount })]]++
	}
	if limit := 13 * slotCount / (memberCount - unresponsiveCount) / 10; slices.Max(slotCounts) > limit {
		t.Errorf("the members served %v slots, expected at most %d each", slotCounts, limit)
	}
}
