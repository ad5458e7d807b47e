package readserver

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// routingHintDuration is how long a coordinator follows a member's routing hint on relays and on the slot width.
	routingHintDuration = 3 * time.Second
	// Each reply that calls a shard hot outweighs hotReplyWeight others, up to maxHotScore. A shard slightly above
	// the threshold thus sends only about twice its excess through relays, each read of which costs an extra hop.
	hotReplyWeight, maxHotScore = 2, 256
)

// routingHint is what the members of a shard have told this node as a coordinator.
type routingHint struct {
	hotUntil   time.Duration
	hotScore   int
	slotWidth  uint8
	widthUntil time.Duration
}

// SelectRoute counts a client's read of shard, and chooses where its first attempts go.
func (s *Server) SelectRoute(shard wire.ShardID) tstore.Route {
	if !s.isShardHot(shard) {
		return tstore.RouteMember
	}
	now, roster := s.endpoint.Clock.Now(), s.directory.Catalog.Roster
	shardRate, totalRate := s.shards[shard].hotReadRate.Add(now, 1), s.hotReadRate.Add(now, 1)
	switch {
	case len(roster.Order) <= maxLocalRelayNodes && s.mayReplicateAllShards() && shardRate*relayInterval.Seconds() > 1:
		// This node's own reads fill a batch, so one request replaces a round trip to another relay for each read.
		return tstore.RouteOwnRelay
	case s.config.HotShardRate == 0 && shardRate/totalRate < float64(roster.GroupSize)/float64(len(roster.Order)):
		// The hot shards' groups already spread their reads over the cluster, so a relay would only add a hop.
		return tstore.RouteMember
	default:
		return tstore.RouteRelay
	}
}

// SendRead sends lookup to a member or a relay. done receives nil if none answered.
func (s *Server) SendRead(operation pstore.Operation, lookup wire.ReadRequest, route tstore.Route, done func(*wire.ReadReply)) {
	lookup.SlotWidth = s.getSlotWidth(operation.Shard)
	s.groups.CallMember(tstore.MemberCall{
		Shard: operation.Shard, Class: operation.Class, Deadline: operation.Deadline, Route: route, SlotWidth: lookup.SlotWidth,
		BuildRequest: func(group wire.GroupAddress, isForRelay bool) wire.Value {
			request := lookup
			request.Group, request.IsForRelay = group, isForRelay
			// A hedge is no further demand. Counting it would move a shard to relays whenever a member is unresponsive.
			lookup.Weight = 0
			return &request
		},
		Done: func(body wire.Value) {
			reply, _ := body.(*wire.ReadReply)
			if reply != nil {
				s.applyRoutingHint(operation.Shard, reply)
			}
			done(reply)
		},
	})
}

func (s *Server) applyRoutingHint(shard wire.ShardID, reply *wire.ReadReply) {
	a := &s.shards[shard].routingHint
	if !s.isShardHot(shard) {
		a.hotScore = 0
	}
	if reply.IsHot {
		a.hotUntil, a.hotScore = s.getDeadline(routingHintDuration), min(a.hotScore+hotReplyWeight, maxHotScore)
	} else if a.hotScore--; a.hotScore <= 0 {
		a.hotUntil = 0
	}
	if reply.SlotWidth != 0 {
		a.slotWidth, a.widthUntil = reply.SlotWidth, s.getDeadline(routingHintDuration)
	}
}

func (s *Server) isShardHot(shard wire.ShardID) bool {
	return s.endpoint.Clock.Now() < s.shards[shard].routingHint.hotUntil
}

func (s *Server) getSlotWidth(shard wire.ShardID) uint8 {
	if a := &s.shards[shard].routingHint; a.slotWidth > 1 && s.endpoint.Clock.Now() < a.widthUntil {
		return a.slotWidth
	}
	return 1
}
