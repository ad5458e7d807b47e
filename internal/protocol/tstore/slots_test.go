package tstore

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
