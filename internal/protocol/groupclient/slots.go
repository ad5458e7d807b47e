package groupclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// SlotDuration is how long all coordinators send a shard's reads to the same member, so that those
	// reads share barriers. A wrong slot costs only batching.
	SlotDuration = 100 * time.Millisecond
	// slotsPerMember is the number of slots that each member serves in a cycle. Independent draws load the members
	// unevenly, and with one slot each an attacker could count the members in a blocked set (journal/probing.md).
	slotsPerMember = 3
)

func (c *Client) getSlot() uint64 {
	return uint64(c.endpoint.GetSlotTimestamp()) / uint64(SlotDuration.Milliseconds())
}

// moveNearFirst moves the members that serve the slots of this node's site to the front, and returns their count.
func (c *Client) moveNearFirst(shard wire.ShardID, members []wire.NodeID) int {
	if !c.directory.GetDescriptor(shard).AllowsNearMembers() {
		return len(members)
	}
	return c.endpoint.RoundTrip.MoveNearFirst(members)
}

// GetSiteShare returns the share of the members of shard that serve the slots of this node's site.
func (c *Client) GetSiteShare(shard wire.ShardID) float64 {
	if !c.endpoint.RoundTrip.HasDistantPeer() {
		return 1
	}
	members := slices.Clone(c.directory.GetMembers(shard))
	return float64(c.moveNearFirst(shard, members)) / float64(len(members))
}

// orderSlotMembers returns the member of slot, and then the others in an order that all nodes share and that changes
// with each slot. In a fixed order, one member would inherit all slots of the unresponsive ones before it.
func orderSlotMembers(members []wire.NodeID, group wire.GroupID, slot uint64) []wire.NodeID {
	ordered, first := slices.Clone(members), getSlotMember(len(members), group, slot)
	ordered[0], ordered[first] = ordered[first], ordered[0]
	others := ordered[1:]
	rand.New(rand.NewPCG(uint64(group), slot)).Shuffle(len(others), func(first, second int) {
		others[first], others[second] = others[second], others[first]
	})
	return ordered
}

// getSlotMember returns the index of the member of slot. The secret group ID shuffles the slots of each cycle.
func getSlotMember(memberCount int, group wire.GroupID, slot uint64) int {
	cycleLength := uint64(memberCount * slotsPerMember)
	position := int(slot % cycleLength)
	rand.New(rand.NewPCG(slot/cycleLength, uint64(group))).Shuffle(int(cycleLength), func(first, second int) {
		switch position {
		case first:
			position = second
		case second:
			position = first
		}
	})
	return position % memberCount
}
