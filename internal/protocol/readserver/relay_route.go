package readserver

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A hot shard has a relay and a range for each nodesPerRelay nodes, up to maxRelayCount. Whatever keys are read,
	// that bounds the batches that its members receive.
	nodesPerRelay, maxRelayCount = 8, 128
	// shardTurnDuration is how long a node is one of a shard's relays. Each turn costs the members the bytes of a range,
	// and a longer one would load single nodes too much when the ranges are read unevenly.
	shardTurnDuration = time.Second
	maxRelaySlowdown  = 3
	// laneDistance separates the lanes of one key by more nodes than a lane advances in 10 s.
	laneDistance = 101
	// The first sharedAttemptCount attempts of a read go to the relay of its range and to that relay's standby. Later ones
	// go to random relays of the shard, so that no choice of keys can overload all relays that a read tries.
	sharedAttemptCount = 2
	// spareRelayCount is the number of suspected relays that an attempt can pass over.
	spareRelayCount = 2
	// maxNearDrawCount draws from the roster almost certainly include a near node, unless those are all draining.
	maxNearDrawCount = 64
	// A draw skips at most maxSkippedMemberCount members, because nearly all nodes of a small site can be members.
	maxSkippedMemberCount = 2
	// minShardRelayHedgeDelay lets a relay wait for its batch and a barrier, and hedge once itself.
	minShardRelayHedgeDelay = 120 * time.Millisecond
)

// relayRoute selects the relays of one read. They come from the whole roster, and all coordinators of a site with the same
// route select the same ones. The secret group ID hides them from an insider.
type relayRoute struct {
	kind wire.RelayKind
	// seed is the hash of a hot key, or the index of a shard's relay. Only a hot key has a lane.
	seed  uint64
	lane  int
	tried []wire.NodeID
}

// Each site has relays of its own for a hot shard. Together they must cost the members no more batches and bytes than
// one site would. So a site's batches and turns are getRelaySlowdown times as long, and beyond maxRelaySlowdown
// sites it has fewer relays. Fewer relays alone would make their ranges too large to cache.
func (s *Server) getRelaySlowdown() int {
	return min(s.endpoint.RoundTrip.GetSiteCount(), maxRelaySlowdown)
}

func (s *Server) getRelayCount() int {
	count := min(len(s.directory.Catalog.Roster.Order)/nodesPerRelay, maxRelayCount)
	return max(1, count*s.getRelaySlowdown()/s.endpoint.RoundTrip.GetSiteCount())
}

// routeByRange gives each range its own relay as the first lane. Further lanes use consecutive relays from a secret one.
func (s *Server) routeByRange(shard wire.ShardID, key string) *relayRoute {
	relayCount := s.getRelayCount()
	rangeIndex, laneCount := s.shards[shard].ranges.routeKey(key, relayCount)
	relayIndex := uint64(rangeIndex)
	if lane := s.endpoint.Random.IntN(laneCount); lane > 0 {
		relayIndex = rand.NewPCG(uint64(s.directory.GetDescriptor(shard).Group.ID), relayIndex).Uint64() + uint64(lane)
	}
	return &relayRoute{kind: wire.RelayForShard, seed: relayIndex % uint64(relayCount)}
}

// sendRelayedRead hedges only to other relays. Members would receive the hedges of all reads just when they are slow.
func (s *Server) sendRelayedRead(operation pstore.Operation, lookup wire.ReadRequest, route *relayRoute, done func(*wire.ReadReply)) {
	latency := &s.relayLatency
	if route.kind == wire.RelayForShard {
		latency = &s.shardRelayLatency
		latency.Minimum = minShardRelayHedgeDelay - shardRelayInterval + s.getShardRelayInterval()
		// A relay has split keys only while the shard is hot.
		lookup.NeedsSplitKeys = s.shards[operation.Shard].ranges.getFreshSplitKeys(s.endpoint.Clock.Now()) == nil
	}
	s.groups.CallMember(groupclient.MemberCall{
		Shard: operation.Shard, Class: operation.Class, Deadline: operation.Deadline, Latency: latency, Trace: operation.Trace,
		SelectRelay: func(group wire.GroupAddress) wire.NodeID { return s.selectRelay(route, group) },
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			request := lookup
			request.Group, request.Relay = group, route.kind
			operation.Trace.RecordRoute(route.kind)
			return &request
		},
		Done: func(body wire.Value) { done(s.acceptReply(operation.Shard, lookup.Key, body)) },
	})
}

// selectRelay advances route to its next attempt.
func (s *Server) selectRelay(route *relayRoute, group wire.GroupAddress) wire.NodeID {
	switch attemptCount := len(route.tried); {
	case route.kind == wire.RelayForSelf && attemptCount == 0:
		route.tried = append(route.tried, s.endpoint.Self)
		return s.endpoint.Self
	case route.kind == wire.RelayForSelf, route.kind == wire.RelayForShard && attemptCount >= sharedAttemptCount:
		route.kind, route.seed = wire.RelayForShard, uint64(s.endpoint.Random.IntN(s.getRelayCount()))
	}
	candidates := s.endpoint.OrderCandidates(s.listRelays(route, group), 0)
	relay := candidates[max(0, slices.IndexFunc(candidates, func(node wire.NodeID) bool { return !slices.Contains(route.tried, node) }))]
	route.tried = append(route.tried, relay)
	return relay
}

// listRelays returns the relay of the current turn and its standbys. Each advances by one node in a turn. It skips
// the members, which have the highest load already.
func (s *Server) listRelays(route *relayRoute, group wire.GroupAddress) []wire.NodeID {
	order, offsets := s.directory.Catalog.Roster.Order, rand.NewPCG(route.seed, uint64(group.ID))
	turnMillis := uint64(groupclient.SlotDuration.Milliseconds())
	if route.kind == wire.RelayForShard {
		turnMillis = uint64(shardTurnDuration.Milliseconds()) * uint64(s.getRelaySlowdown())
	}
	// Each relay has a phase of its own, so that the ranges are not all fetched at once.
	turn := (s.endpoint.GetSlotTimestamp() + offsets.Uint64()%turnMillis) / turnMillis
	members := s.directory.GetMembers(group.Shard)
	relays := make([]wire.NodeID, len(route.tried)+1+spareRelayCount)
	for position := range relays {
		nearCount := 0
		for range maxNearDrawCount {
			node := order[(offsets.Uint64()+turn+laneDistance*uint64(route.lane))%uint64(len(order))]
			isNear := len(route.tried) >= groupclient.NearAttemptCount || s.endpoint.RoundTrip.IsNear(node)
			if isNear || nearCount == 0 {
				relays[position] = node
			}
			if !isNear {
				continue
			}
			if nearCount++; nearCount > maxSkippedMemberCount || !slices.Contains(members, node) {
				break
			}
		}
	}
	return relays
}
