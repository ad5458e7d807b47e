package groupclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// SlotDuration is how long all coordinators send a shard's reads to the same member, so that those
	// reads share barriers. Clock skew costs only batching.
	SlotDuration = 100 * time.Millisecond
	// slotsPerMember is the number of slots that each member serves in a cycle. Independent draws load the members
	// unevenly, and with one slot each an attacker could count the members in a blocked set (journal/probing.md).
	slotsPerMember = 3
	// laneDistance separates the relays of one key by more nodes than a lane advances in 10 s.
	laneDistance = 101
)

func (c *Client) getSlot() uint64 {
	return uint64(c.endpoint.GetTimestamp()) / uint64(SlotDuration.Milliseconds())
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

// selectRelay returns the relay of round, unless the round goes to a member. Relays take turns.
func (call *memberCall) selectRelay(round int, group wire.GroupID) (relay wire.NodeID, isRelayed bool) {
	c, roster := call.client, call.client.directory.Catalog.Roster
	switch {
	case call.Route == RouteMember || round >= min(relayRoundCount, len(roster.RelayRegion)):
		return 0, false
	case call.Route == RouteOwnRelay && round == 0:
		return c.endpoint.Self, true
	case call.Route == RouteKeyRelay:
		var relays [relayRoundCount + 1]wire.NodeID
		offsets := rand.NewPCG(uint64(call.Key), uint64(group))
		for index := range relays {
			relays[index] = roster.Order[(offsets.Uint64()+c.getSlot()+laneDistance*uint64(call.Lane))%uint64(len(roster.Order))]
		}
		return c.endpoint.OrderCandidates(relays[:], 0)[round], true
	}
	return c.endpoint.OrderCandidates(c.getRegionRelays(call.Shard, group), 0)[round], true
}
