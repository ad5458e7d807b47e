package groupclient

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

// relayPair is a relay, and the standby that replaces it while it is unresponsive.
type relayPair [2]wire.NodeID

// regionRelays caches the result of selectRegionRelays, in the order of slot.
type regionRelays struct {
	roster *directory.Roster
	group  wire.GroupID
	slot   uint64
	pairs  []relayPair
}

// getRegionRelays returns the relays of shard in this node's region, starting with that of the current slot.
func (c *Client) getRegionRelays(shard wire.ShardID, group wire.GroupID) []wire.NodeID {
	cached, roster, slot := &c.regionRelays[shard], c.directory.Catalog.Roster, c.getSlot()
	if cached.roster != roster || cached.group != group || cached.slot != slot {
		relays := c.selectRegionRelays(shard, group)
		first := slot % uint64(len(relays))
		*cached = regionRelays{roster, group, slot, slices.Concat(relays[first:], relays[:first])}
	}
	nodes := make([]wire.NodeID, len(cached.pairs))
	for index, pair := range cached.pairs {
		nodes[index] = c.endpoint.OrderSharedCandidates(pair[:], 0)[0]
	}
	return nodes
}

// selectRegionRelays prefers non-members of shard, and then the nodes in the fewest groups. The secret group ID breaks ties.
func (c *Client) selectRegionRelays(shard wire.ShardID, group wire.GroupID) []relayPair {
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
	candidates := slices.Clone(region)
	rand.New(rand.NewPCG(uint64(region[0]), uint64(group))).Shuffle(len(candidates), func(first, second int) {
		candidates[first], candidates[second] = candidates[second], candidates[first]
	})
	slices.SortStableFunc(candidates, func(first, second wire.NodeID) int { return cmp.Compare(loads[first], loads[second]) })
	pairs := make([]relayPair, min(len(region), max(minRegionRelayCount, len(region)/nodesPerRelay)))
	for index := range pairs {
		pairs[index] = relayPair{candidates[index], candidates[(index+len(pairs))%len(candidates)]}
	}
	return pairs
}
