package readserver

import (
	"cmp"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A shard is hot when its client reads exceed hotRatePerMember a second for each member of its group.
	// That is a little more than a node receives from its own clients at the design load.
	hotRatePerMember = 52
	// slotRequestRate is the rate of requests that one member should take during its slot. Above it a slot
	// has several members, because one process would fall behind within the slot. Each of them runs its own
	// barriers, so the rate is well above that of a shard that is not hot.
	slotRequestRate = 2500
	maxSlotWidth    = 16
)

// demand measures the reads of one shard that reach this node as a member. Only members can: a coordinator
// that went by its own traffic would let a flood of one node scatter barriers over every group.
type demand struct {
	windowStart time.Duration
	readCount   float64
	// shardRequestCount estimates the requests to all members that share this window's slot.
	shardRequestCount float64
	hotUntil          time.Duration
}

// CountDemand counts weight client reads that reach this member, and reports whether the shard is hot.
func (s *Server) CountDemand(shard wire.ShardID, weight uint32) bool {
	now, d := s.endpoint.Clock.Now(), &s.shards[shard].demand
	if now-d.windowStart >= tstore.SlotDuration {
		*d = demand{windowStart: now, hotUntil: d.hotUntil}
	}
	// A group that is a third of the cluster spreads any load well enough.
	roster := s.directory.Catalog.Roster
	if len(roster.Order) <= 3*roster.GroupSize && s.config.HotShardRate == 0 {
		return false
	}
	hotRate := cmp.Or(s.config.HotShardRate, float64(hotRatePerMember*roster.GroupSize))
	d.readCount += float64(weight)
	// A slight excess moves only the coordinators of the excess reads, so a short burst costs few extra hops.
	hotCount := hotRate * tstore.SlotDuration.Seconds()
	if d.readCount > 3*hotCount {
		d.hotUntil = now + routingHintDuration
	}
	return d.readCount > hotCount || now < d.hotUntil
}

// computeSlotWidth counts a request after CountDemand. It returns zero while the window is too short to tell.
func (s *Server) computeSlotWidth(request *wire.ReadRequest) uint8 {
	d := &s.shards[request.Group.Shard].demand
	// Hedges have no weight. They arrive in the one slot after an unresponsive member's, but a hint lasts for many slots.
	if request.Weight > 0 {
		d.shardRequestCount += float64(max(1, request.SlotWidth))
	}
	elapsed := s.endpoint.Clock.Now() - d.windowStart
	if elapsed < tstore.SlotDuration/2 {
		return 0
	}
	return uint8(min(1+d.shardRequestCount/elapsed.Seconds()/slotRequestRate, maxSlotWidth))
}
