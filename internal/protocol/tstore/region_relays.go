package tstore

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// One of nodesPerRelay nodes relays a hot shard. Each relay follows the shard's log, which includes the fresh values,
// so more relays would cost the members more bytes than the reads do. See journal/hot-shard.md.
const (
	nodesPerRelay       = 8
	minRegionRelayCount = 4
)

// regionRelays caches the result of getRegionRelays.
type regionRelays struct {
	roster *directory.Roster
	group  wire.GroupID
	slot   uint64
	nodes  []wire.NodeID
}

// getRegionRelays returns the relays of shard in this node's region, starting with that of the current slot. Their order
// changes with each cycle, so that all share the slots of an unresponsive one.
func (c *Client) getRegionRelays(shard wire.ShardID, group wire.GroupID) []wire.NodeID {
	cached, roster, slot := &c.regionRelays[shard], c.directory.Catalog.Roster, c.getSlot()
	if cached.roster != roster || cached.group != group || cached.slot != slot {
		relays := c.selectRegionRelays(shard, group)
		cycle, first := slot/uint64(len(relays)), slot%uint64(len(relays))
		relays = shuffleNodes(relays, cycle, group)
		*cached = regionRelays{roster, group, slot, slices.Concat(relays[first:], relays[:first])}
	}
	return cached.nodes
}

// selectRegionRelays prefers non-members of shard, and then the nodes in the fewest groups. The secret group ID breaks ties.
func (c *Client) selectRegionRelays(shard wire.ShardID, group wire.GroupID) []wire.NodeID {
	region, shardCount := c.directory.Catalog.Roster.RelayRegion, c.directory.GetShardCount()
	loads := map[wire.NodeID]int{}
	for _, member := range c.directory.GetMembers(shard) {
		loads[member] = shardCount
	}
	for index := range shardCount {
		for _, member := range c.directory.GetMembers(wire.ShardID(index + 1)) {
			if slices.Contains(region, member) {
				loads[member]++
			}
		}
	}
	candidates := shuffleNodes(region, uint64(region[0]), group)
	slices.SortStableFunc(candidates, func(first, second wire.NodeID) int { return cmp.Compare(loads[first], loads[second]) })
	return candidates[:min(len(region), max(minRegionRelayCount, len(region)/nodesPerRelay))]
}

// shuffleNodes returns a permutation of nodes that depends only on seed and group.
func shuffleNodes(nodes []wire.NodeID, seed uint64, group wire.GroupID) []wire.NodeID {
	shuffled := slices.Clone(nodes)
	rand.New(rand.NewPCG(seed, uint64(group))).Shuffle(len(shuffled), func(first, second int) {
		shuffled[first], shuffled[second] = shuffled[second], shuffled[first]
	})
	return shuffled
}
