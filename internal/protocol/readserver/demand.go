package readserver

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A shard is hot when its client reads exceed hotRatePerMember a second for each member of its group.
	hotRatePerMember = 110
	// Above overloadFactor times that rate, a member redirects reads to relays instead of serving them.
	overloadFactor = 1.25
	// A key is hot above hotKeyRate client reads a second. Its excess does not count toward the shard.
	hotKeyRate = 500
	// maxConcentration is the ratio of a member's reads to a node's client reads up to which a relay would only add a hop.
	maxConcentration = 3
	// slotRequestRate is the rate of requests that one member should take during its slot. Above it a slot
	// has several members, because one process would fall behind within the slot. Each of them runs its own
	// barriers, so the rate is well above that of a shard that is not hot.
	slotRequestRate = 4000
	maxSlotWidth    = 16
)

// demand measures the reads of one shard that reach this node as a member. Only members can: a coordinator
// that went by its own traffic would let a flood of one node scatter barriers over every group.
type demand struct {
	windowStart   time.Duration
	readCount     float64
	keyReadCounts map[wire.KeyHash]uint32
	// shardRequestCount estimates the requests to all members that share this window's slot.
	shardRequestCount float64
	hotUntil          time.Duration
	// nearShare is the share of the members that serve this one's site. Each has that many times more slots, so
	// the thresholds shrink in proportion.
	nearShare float64
}

// isConcentrated reports whether a shard with share of the cluster's reads exceeds maxConcentration.
func (s *Server) isConcentrated(share float64) bool {
	roster := s.directory.Catalog.Roster
	return share*float64(len(roster.Order)) > float64(maxConcentration*roster.GroupSize)
}

// getDemand returns the current window of shard.
func (s *Server) getDemand(shard wire.ShardID) *demand {
	now, d := s.endpoint.Clock.Now(), &s.shards[shard].demand
	if d.keyReadCounts == nil || now-d.windowStart >= groupclient.SlotDuration {
		*d = demand{windowStart: now, hotUntil: d.hotUntil, keyReadCounts: make(map[wire.KeyHash]uint32, len(d.keyReadCounts))}
		d.nearShare = s.groups.GetSiteShare(shard)
	}
	return d
}

// countKeyDemand is countDemand for the reads of one key. Each of the slotWidth members of a slot receives only its share
// of the shard's reads, so it multiplies them. Otherwise a wide slot would end the relaying that it serves.
func (s *Server) countKeyDemand(shard wire.ShardID, key wire.KeyHash, weight uint32, slotWidth uint8) (isShardHot, isKeyHot bool) {
	if !s.isConcentrated(1) {
		return false, false
	}
	d := s.getDemand(shard)
	counts, hotCount := d.keyReadCounts, uint32(hotKeyRate*groupclient.SlotDuration.Seconds()*d.nearShare)
	previousCount := counts[key]
	counts[key] = min(previousCount+weight, hotCount)
	memberCount := uint32(max(1, min(int(slotWidth), s.directory.Catalog.Roster.GroupSize)))
	shardWeight := min(counts[key]*memberCount, hotCount) - min(previousCount*memberCount, hotCount)
	return s.countDemand(shard, shardWeight), previousCount+weight > hotCount
}

// countDemand counts weight client reads that reach this member, and reports whether the shard is hot.
func (s *Server) countDemand(shard wire.ShardID, weight uint32) bool {
	if !s.isConcentrated(1) {
		return false
	}
	now, d := s.endpoint.Clock.Now(), s.getDemand(shard)
	d.readCount += float64(weight)
	// A slight excess moves only the coordinators of the excess reads, so a short burst costs few extra hops.
	hotCount := s.getHotCount(d)
	if d.readCount > 3*hotCount {
		d.hotUntil = now + routingHintDuration
	}
	return d.readCount > hotCount || now < d.hotUntil
}

// getHotCount returns the number of reads in one window above which a shard is hot.
func (s *Server) getHotCount(d *demand) float64 {
	return float64(hotRatePerMember*s.directory.Catalog.Roster.GroupSize) * d.nearShare * groupclient.SlotDuration.Seconds()
}

// isOverloaded reports, after countDemand, whether shard is more than slightly hot.
func (s *Server) isOverloaded(shard wire.ShardID) bool {
	d := &s.shards[shard].demand
	return d.readCount > overloadFactor*s.getHotCount(d) || s.endpoint.Clock.Now() < d.hotUntil
}

// computeSlotWidth counts a request after countDemand. It returns zero while the window is too short to tell.
func (s *Server) computeSlotWidth(request *wire.ReadRequest) uint8 {
	d := &s.shards[request.Group.Shard].demand
	// Hedges have no weight. They arrive in the one slot after an unresponsive member's, but a hint lasts for many slots.
	if request.Weight > 0 {
		d.shardRequestCount += float64(max(1, request.SlotWidth))
	}
	elapsed := s.endpoint.Clock.Now() - d.windowStart
	if elapsed < groupclient.SlotDuration/2 {
		return 0
	}
	return uint8(min(1+d.shardRequestCount/elapsed.Seconds()/slotRequestRate, maxSlotWidth))
}
