package groupclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// SlotDuration is how long all coordinators send a shard's reads to the same member, so that those
	// reads share barriers. A wrong slot costs only batching.
	SlotDuration = 100 * time.Millisecond
	// slotsPerMember is the number of slots that each member serves in a cycle. Independent draws load the members
	// unevenly, and with one slot each an attacker could count the members in a blocked set (journal/probing.md).
	slotsPerMember = 3
	// Above maxBalancedShardCount, a node learns of other shards' rotations seconds late. Nodes would then disagree on the
	// groups of a member, and so on the member of a slot, which costs barriers. See journal/load-ratio.md.
	maxBalancedShardCount = 16
	// redirectLifetime is the window of the load ratio (A3).
	redirectLifetime = 10 * time.Second
)

// redirect names a member that has received more single reads of a hot shard than it serves.
type redirect struct {
	member    wire.NodeID
	expiresAt time.Duration
}

func (c *Client) recordRedirect(shard wire.ShardID, member wire.NodeID) {
	if now := c.endpoint.Clock.Now(); now >= c.redirects[shard].expiresAt {
		c.redirects[shard] = redirect{member, now + redirectLifetime}
	}
}

// isLoaded reports whether member should serve fewer slots. At the onset of a hot shard, the first reads of all
// coordinators reach one member, before any of them can know of the others.
func (call *memberCall) isLoaded(member wire.NodeID) bool {
	c := call.client
	if !call.IsShardHot {
		return c.hasMaxGroupCount(member)
	}
	last := c.redirects[call.Shard]
	return member == last.member && c.endpoint.Clock.Now() < last.expiresAt
}

func (c *Client) getSlot() uint64 {
	return c.endpoint.GetSlotTimestamp() / uint64(SlotDuration.Milliseconds())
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

// hasMaxGroupCount reports whether node is in as many groups of data shards as the membership limit allows.
func (c *Client) hasMaxGroupCount(node wire.NodeID) bool {
	roster, shardCount := c.directory.Catalog.Roster, c.directory.GetShardCount()
	if shardCount > maxBalancedShardCount {
		return false
	}
	groupCount := 0
	for shard := wire.ShardID(1); c.directory.HasShard(shard); shard++ {
		if slices.Contains(c.directory.GetMembers(shard), node) {
			groupCount++
		}
	}
	return groupCount >= placement.GetMembershipLimit(len(roster.Order), shardCount, roster.GroupSize)
}

// orderSlotMembers returns the member of slot, and then the others in an order that all nodes share and that changes
// with each slot. In a fixed order, one member would inherit all slots of the unresponsive ones before it.
//
// The members that satisfy isLoaded come last, except in one of each member's slotsPerMember slots.
func orderSlotMembers(members []wire.NodeID, group wire.GroupID, slot uint64, isLoaded func(wire.NodeID) bool) []wire.NodeID {
	ordered, position := slices.Clone(members), getCyclePosition(len(members), group, slot)
	first := position % len(members)
	ordered[0], ordered[first] = ordered[first], ordered[0]
	others := ordered[1:]
	rand.New(rand.NewPCG(uint64(group), slot)).Shuffle(len(others), func(first, second int) {
		others[first], others[second] = others[second], others[first]
	})
	if position < len(members) {
		return ordered
	}
	unloaded, loaded := ordered[:0], make([]wire.NodeID, 0, len(members))
	for _, member := range ordered {
		if isLoaded(member) {
			loaded = append(loaded, member)
		} else {
			unloaded = append(unloaded, member)
		}
	}
	return append(unloaded, loaded...)
}

// getCyclePosition returns a number below memberCount times slotsPerMember, which occurs once in each cycle of that many
// slots. The secret group ID shuffles each cycle.
func getCyclePosition(memberCount int, group wire.GroupID, slot uint64) int {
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
	return position
}
