package readserver

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// routingHintDuration is how long a coordinator follows a member's routing hint on relays and on the slot width.
	routingHintDuration = 3 * time.Second
	// Each reply that calls a shard hot outweighs hotReplyWeight others, up to maxHotScore. A shard slightly above
	// the threshold thus sends only about twice its excess through relays, each read of which costs an extra hop.
	hotReplyWeight, maxHotScore = 2, 256
	// hotKeyDuration spans several reads of a hot key at one coordinator of 4,096.
	hotKeyDuration = 15 * time.Second
	maxHotKeyCount = 512
	// A key with the square of n times laneRate reads a second has n further relays in each slot. The load of
	// a relay and that of the group thus both grow with the square root of the key's.
	laneRate = 1000
	// shareWindow is the time constant of getColdKeyShare. Members take a hot shard's whole load until that share has risen.
	shareWindow = 500 * time.Millisecond
)

// routingHint is what the members of a shard have told this node as a coordinator.
type routingHint struct {
	hotUntil   time.Duration
	hotScore   int
	slotWidth  uint8
	widthUntil time.Duration
}

// hotKey is a key that a member has called hot.
type hotKey struct {
	until time.Duration
	// readRate counts the reads of this node's clients.
	readRate hedging.Rate
}

// SendClientRead sends a client's read to a member or a relay. done receives nil if none answered.
func (s *Server) SendClientRead(operation pstore.Operation, lookup wire.ReadRequest, done func(*wire.ReadReply)) {
	now, nodeCount := s.endpoint.Clock.Now(), len(s.directory.Catalog.Roster.Order)
	lookup.Weight = s.config.ReadWeight
	call, weight := groupclient.MemberCall{Key: wire.HashKey(lookup.Key)}, float64(lookup.Weight)
	shard := &s.shards[operation.Shard]
	s.readRate.Add(now, weight)
	// This node's own reads may fill a batch, so that one request replaces a round trip for each read.
	fillsBatch := shard.readRate.Add(now, weight)*relayInterval.Seconds() > 1
	isShardHot := s.isShardHot(operation.Shard)
	if key, isKnown := s.hotKeys.Peek(call.Key); isShardHot && fillsBatch && nodeCount <= maxLocalRelayNodes && s.mayReplicateAllShards() {
		call.Route = groupclient.RouteOwnRelay
	} else if isKnown && now < key.until {
		laneCount := 1 + int(math.Sqrt(key.readRate.Add(now, 0)*float64(nodeCount)/laneRate))
		key.readRate.Add(now, weight)
		call.Route, call.Lane, lookup.IsKeyHot = groupclient.RouteKeyRelay, int(s.endpoint.Self)%laneCount, true
	} else if shard.coldKeyReadRate.Add(now, weight); isShardHot && s.isConcentrated(s.getColdKeyShare(operation.Shard)) {
		call.Route = groupclient.RouteRelay
	} else {
		call.OnRedirect = func() { s.applyRoutingHint(operation.Shard, lookup.Key, &wire.ReadReply{IsHot: true}) }
	}
	s.sendRead(operation, lookup, call, done)
}

// getColdKeyShare returns the share of this node's client reads that are of shard, and of no hot key.
func (s *Server) getColdKeyShare(shard wire.ShardID) float64 {
	now := s.endpoint.Clock.Now()
	return s.shards[shard].coldKeyReadRate.Add(now, 0) / s.readRate.Add(now, 0)
}

// SendRead sends lookup to a member. done receives nil if none answered.
func (s *Server) SendRead(operation pstore.Operation, lookup wire.ReadRequest, done func(*wire.ReadReply)) {
	s.sendRead(operation, lookup, groupclient.MemberCall{Route: groupclient.RouteMember}, done)
}

// sendRead completes call, which has only its route.
func (s *Server) sendRead(operation pstore.Operation, lookup wire.ReadRequest, call groupclient.MemberCall, done func(*wire.ReadReply)) {
	lookup.SlotWidth = s.getSlotWidth(operation.Shard)
	call.Shard, call.Class, call.Deadline, call.SlotWidth = operation.Shard, operation.Class, operation.Deadline, lookup.SlotWidth
	call.BuildRequest = func(group wire.GroupAddress, isForRelay bool) wire.Value {
		request := lookup
		request.Group, request.IsForRelay = group, isForRelay
		request.MayRedirect = !isForRelay && call.OnRedirect != nil && s.isConcentrated(s.getColdKeyShare(operation.Shard))
		// A hedge is no further demand. Counting it would move a shard to relays whenever a member is unresponsive.
		lookup.Weight = 0
		return &request
	}
	call.Done = func(body wire.Value) {
		reply, _ := body.(*wire.ReadReply)
		if reply != nil {
			s.applyRoutingHint(operation.Shard, lookup.Key, reply)
		}
		done(reply)
	}
	s.groups.CallMember(call)
}

func (s *Server) applyRoutingHint(shard wire.ShardID, key string, reply *wire.ReadReply) {
	hint := &s.shards[shard].routingHint
	if !s.isShardHot(shard) {
		hint.hotScore = 0
	}
	if reply.IsHot {
		hint.hotUntil, hint.hotScore = s.getDeadline(routingHintDuration), min(hint.hotScore+hotReplyWeight, maxHotScore)
	} else if hint.hotScore--; hint.hotScore <= 0 {
		hint.hotUntil = 0
	}
	if reply.SlotWidth != 0 {
		hint.slotWidth, hint.widthUntil = reply.SlotWidth, s.getDeadline(routingHintDuration)
	}
	if reply.IsKeyHot {
		s.recordHotKey(wire.HashKey(key))
	}
}

func (s *Server) recordHotKey(hash wire.KeyHash) {
	key, isKnown := s.hotKeys.Get(hash)
	if !isKnown {
		key = new(hotKey)
		s.hotKeys.Add(hash, key)
	}
	key.until = s.getDeadline(hotKeyDuration)
}

func (s *Server) isShardHot(shard wire.ShardID) bool {
	return s.endpoint.Clock.Now() < s.shards[shard].routingHint.hotUntil
}

func (s *Server) getSlotWidth(shard wire.ShardID) uint8 {
	if hint := &s.shards[shard].routingHint; hint.slotWidth > 1 && s.endpoint.Clock.Now() < hint.widthUntil {
		return hint.slotWidth
	}
	return 1
}
