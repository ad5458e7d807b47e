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
			members = append(members, getCyclePosition(memberCount, group, cycle*cycleLength+offset)%memberCount)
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

func listNodeIDs(count int) (nodes []wire.NodeID) {
	for index := range count {
		nodes = append(nodes, wire.NodeID(index))
	}
	return nodes
}

func TestSlotsOfUnresponsiveMembersSpreadOverTheOthers(t *testing.T) {
	const memberCount, unresponsiveCount, slotCount = 27, 7, 2000
	members, slotCounts := listNodeIDs(memberCount), make([]int, memberCount)
	for slot := range uint64(slotCount) {
		ordered := orderSlotMembers(members, 1, slot, func(wire.NodeID) bool { return false })
		slotCounts[ordered[slices.IndexFunc(ordered, func(id wire.NodeID) bool { return id >= unresponsiveCount })]]++
	}
	if limit := 13 * slotCount / (memberCount - unresponsiveCount) / 10; slices.Max(slotCounts) > limit {
		t.Errorf("the members served %v slots, expected at most %d each", slotCounts, limit)
	}
}

func TestLoadedMembersServeOneSlotInEachCycle(t *testing.T) {
	const memberCount, loadedCount, cycleCount = 27, 9, 25
	const slotCount = cycleCount * memberCount * slotsPerMember
	members, slotCounts := listNodeIDs(memberCount), make([]int, memberCount)
	for slot := range uint64(slotCount) {
		ordered := orderSlotMembers(members, 1, slot, func(id wire.NodeID) bool { return id < loadedCount })
		if slotCounts[ordered[0]]++; !slices.Equal(slices.Sorted(slices.Values(ordered)), members) {
			t.Fatalf("slot %d has the order %v, expected each member once", slot, ordered)
		}
	}
	loaded, others := slotCounts[:loadedCount], slotCounts[loadedCount:]
	limit := 12 * (slotCount - loadedCount*cycleCount) / len(others) / 10
	if slices.Min(loaded) != cycleCount || slices.Max(loaded) != cycleCount || slices.Max(others) > limit {
		t.Errorf("the loaded members served %v slots, expected %d each, and the others %v, expected at most %d each", loaded, cycleCount, others, limit)
	}
}
