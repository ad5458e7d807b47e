package watch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// docs/http-api.md lists these limits for users.
const (
	defaultMemoryLimit = 256 << 20
	// The followers' connections, and their keys and values, may each take the memory limit divided by these.
	connectionMemoryDivisor, keyMemoryDivisor = 2, 4
	// evictionSampleSize bounds the followers that one admission compares.
	evictionSampleSize = 32
)

// client is the followers of one address.
type client struct {
	id uint64
	// table has the client while it has a follower or a backlog, so a reconnection neither ends a debt nor adds turns.
	table         map[uint64]*client
	followerCount int
	// backlogs is indexed by readNeed. An element is nil while no key waits.
	backlogs [needsChangeRead + 1]*keyBacklog
}

func (c *client) getBacklog(need readNeed) int {
	if c.backlogs[need] == nil {
		return 0
	}
	return len(c.backlogs[need].keys) + c.backlogs[need].debt
}

func (c *client) removeIfIdle() {
	if c.followerCount == 0 && c.backlogs[needsColdRead] == nil && c.backlogs[needsChangeRead] == nil {
		delete(c.table, c.id)
	}
}

// followerPool limits the followers and their memory. One client may use all of it, until another needs some.
type followerPool struct {
	random                                    *rand.Rand
	maxCount, maxConnectionBytes, maxKeyBytes int
	connectionBytes                           int
	followers                                 []*follower
	clients                                   map[uint64]*client
}

func newFollowerPool(random *rand.Rand, config Config) followerPool {
	memoryLimit := int(cmp.Or(config.MemoryLimit, defaultMemoryLimit))
	return followerPool{
		random: random, clients: map[uint64]*client{}, maxCount: cmp.Or(config.MaxFollowers, math.MaxInt),
		maxConnectionBytes: memoryLimit / connectionMemoryDivisor, maxKeyBytes: memoryLimit / keyMemoryDivisor,
	}
}

func (p *followerPool) hasRoom(connectionSize int) bool {
	return len(p.followers) == 0 || len(p.followers) < p.maxCount && p.connectionBytes+connectionSize <= p.maxConnectionBytes
}

func (p *followerPool) addFollower(added *follower, clientID uint64) {
	if p.clients[clientID] == nil {
		p.clients[clientID] = &client{id: clientID, table: p.clients}
	}
	added.client, added.poolIndex, p.followers = p.clients[clientID], len(p.followers), append(p.followers, added)
	added.client.followerCount++
	p.connectionBytes += added.connectionSize
}

func (p *followerPool) removeFollower(removed *follower) {
	if p.followers = removeAt(p.followers, removed.poolIndex); removed.poolIndex < len(p.followers) {
		p.followers[removed.poolIndex].poolIndex = removed.poolIndex
	}
	p.connectionBytes -= removed.connectionSize
	removed.client.followerCount--
	removed.client.removeIfIdle()
}

// selectDisplaced returns a follower of a client that would still have as many as clientID afterwards, or nil.
func (p *followerPool) selectDisplaced(clientID uint64) (selected *follower) {
	minCount := 2
	if own := p.clients[clientID]; own != nil {
		minCount += own.followerCount
	}
	for range evictionSampleSize {
		if candidate := p.followers[p.random.IntN(len(p.followers))]; candidate.client.followerCount >= minCount {
			selected, minCount = candidate, candidate.client.followerCount+1
		}
	}
	return selected
}

// listByMemory returns all followers in the order in which they should go for lack of memory. The followers of a key share
// its cost, and each follower ranks by the sum of its own cost and those of its client's cheaper ones. So evictions level
// the largest clients.
func (p *followerPool) listByMemory() []*follower {
	type rankedFollower struct {
		follower *follower
		cost     float64
	}
	ranked := make([]rankedFollower, len(p.followers))
	for index, listed := range p.followers {
		ranked[index].follower = listed
		for _, subscribed := range listed.subscriptions {
			ranked[index].cost += float64(subscribed.key.byteCount) / float64(len(subscribed.key.subscriptions))
		}
	}
	compareCosts := func(one, other rankedFollower) int { return cmp.Compare(one.cost, other.cost) }
	slices.SortFunc(ranked, compareCosts)
	sums := make(map[*client]float64, len(p.clients))
	for index := range ranked {
		sums[ranked[index].follower.client] += ranked[index].cost
		ranked[index].cost = sums[ranked[index].follower.client]
	}
	slices.SortFunc(ranked, compareCosts)
	followers := make([]*follower, 0, len(ranked))
	for _, entry := range slices.Backward(ranked) {
		followers = append(followers, entry.follower)
	}
	return followers
}
