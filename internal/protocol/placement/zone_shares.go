package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// targetZoneDivisor limits a zone to a third of a group. A lower limit would need more zones than most clusters have.
	targetZoneDivisor = 3
	// maxDensityFactor bounds a node's mean number of groups, relative to the roster's mean, as GetMembershipLimit does.
	maxDensityFactor = 2
	// attackSplitCount is the resolution of the search for the attacker's best split between two sets of zones.
	attackSplitCount = 8
)

// ZoneShares divides the members of a group between the zones.
//
// Shares follow the zones' sizes, so every node is equally likely to be a member, and an insider learns nothing from them.
// Only a zone with over a third of the nodes gets less, so that the group survives its loss. That makes the other nodes
// better targets, so it goes only as far as MaxStallOdds allows. See journal/zone-shares.md.
type ZoneShares struct {
	groupSize int
	// zones is sorted by descending size.
	zones []zoneShare
}

type zoneShare struct {
	name      string
	nodeCount int
	// memberCount is the mean over many groups.
	memberCount float64
}

// getMemberLimit rounds memberCount up. The tolerance keeps a whole number whole.
func (z zoneShare) getMemberLimit() int { return int(math.Ceil(z.memberCount - 1e-9)) }

// DivideGroup returns the shares of a group of groupSize. The size for the loss of a zone assumes proportional ones.
func (s ZoneSizes) DivideGroup(groupSize, shardCount int, faults Faults) ZoneShares {
	proportional, _ := s.limitShares(groupSize, groupSize)
	if faults.HasZoneLoss {
		return proportional
	}
	for limit := (groupSize + targetZoneDivisor - 1) / targetZoneDivisor; limit < min(GetMajority(groupSize), proportional.GetMemberLimit()); limit++ {
		limited, limitedCount := s.limitShares(groupSize, limit)
		if limitedCount == len(limited.zones) {
			continue
		}
		smallest := limited.zones[len(limited.zones)-1]
		maxDensity := min(1, maxDensityFactor*float64(groupSize)/float64(s.activeCount))
		if smallest.memberCount <= maxDensity*float64(smallest.nodeCount) && float64(shardCount)*limited.getAttackOdds(limitedCount, faults) <= MaxStallOdds {
			return limited
		}
	}
	return proportional
}

// limitShares gives the first limitedCount zones memberLimit members each, and divides the others by size.
func (s ZoneSizes) limitShares(groupSize, memberLimit int) (shares ZoneShares, limitedCount int) {
	shares.groupSize = groupSize
	memberCount, nodeCount := groupSize, s.activeCount
	for _, name := range s.names {
		zone := zoneShare{name: name, nodeCount: s.nodeCounts[name]}
		if zone.memberCount = float64(memberCount*zone.nodeCount) / float64(nodeCount); zone.memberCount > float64(memberLimit) {
			zone.memberCount, memberCount, nodeCount = float64(memberLimit), memberCount-memberLimit, nodeCount-zone.nodeCount
			limitedCount++
		}
		shares.zones = append(shares.zones, zone)
	}
	return shares, limitedCount
}

// getAttackOdds returns the odds that one group has no majority, if the attacker splits its nodes between the first
// limitedCount zones and the others in the best way. As in GetStallOdds, it has blocked other nodes during the draw.
func (s ZoneShares) getAttackOdds(limitedCount int, faults Faults) (odds float64) {
	var nodeCount, limitedNodeCount, limitedMemberCount int
	for index, zone := range s.zones {
		if nodeCount += zone.nodeCount; index < limitedCount {
			limitedNodeCount, limitedMemberCount = limitedNodeCount+zone.nodeCount, limitedMemberCount+zone.getMemberLimit()
		}
	}
	blockedCount, otherMemberCount := faults.GetBlockedCount(nodeCount), s.groupSize-limitedMemberCount
	otherPopulation := max(nodeCount-limitedNodeCount-blockedCount, otherMemberCount)
	for split := range attackSplitCount + 1 {
		limitedDownCount := min(blockedCount*split/attackSplitCount+getCrashedCount(limitedNodeCount), limitedNodeCount)
		otherDownCount := min(max(faults.GetDownCount(nodeCount)-limitedDownCount, 0), otherPopulation)
		splitOdds := 0.0
		for lostCount := range limitedMemberCount + 1 {
			splitOdds += getHypergeometricOdds(limitedNodeCount, limitedDownCount, limitedMemberCount, lostCount) *
				GetHypergeometricTail(otherPopulation, otherDownCount, otherMemberCount, getFatalCount(s.groupSize)-lostCount)
		}
		odds = max(odds, splitOdds)
	}
	return odds
}

// GetMemberLimit returns the most members that a zone gets while the others have enough candidates.
func (s ZoneShares) GetMemberLimit() int {
	if len(s.zones) == 0 {
		return 0
	}
	return s.zones[0].getMemberLimit()
}

func countByZone(zones []string) map[string]int {
	counts := map[string]int{}
	for _, zone := range zones {
		counts[zone]++
	}
	return counts
}

// GetShortfall returns how many fewer members than the shares promise would survive the loss of a zone, summed
// over the zones. memberZones has the zone of each member. It is zero in a cluster of one zone.
func (s ZoneShares) GetShortfall(memberZones []string) (shortfall int) {
	memberCounts := countByZone(memberZones)
	for _, zone := range s.zones {
		shortfall += max(0, s.groupSize-zone.getMemberLimit()-(len(memberZones)-memberCounts[zone.name]))
	}
	return shortfall
}

// ListUnfilledZones returns the zones that have fewer of memberZones than their limit.
func (s ZoneShares) ListUnfilledZones(memberZones []string) (zones []string) {
	memberCounts := countByZone(memberZones)
	for _, zone := range s.zones {
		if memberCounts[zone.name] < zone.getMemberLimit() {
			zones = append(zones, zone.name)
		}
	}
	return zones
}

// ZoneTurns is the order in which the zones supply the members of one group. Its zero value has a single zone.
type ZoneTurns struct {
	zones map[string]zoneTurn
}

type zoneTurn struct {
	zoneShare
	// phase is uniform in [0, 1). It decides which shares are rounded up, so that rounding prefers no zone.
	phase float64
}

// DrawTurns returns the turns for one group.
func (s ZoneShares) DrawTurns(random *rand.Rand) (turns ZoneTurns) {
	if len(s.zones) > 1 {
		turns.zones = map[string]zoneTurn{}
		for _, zone := range s.zones {
			turns.zones[zone.name] = zoneTurn{zone, random.Float64()}
		}
	}
	return turns
}

// isWithinLimit reports whether the zone's share has room for its element at index.
func (t ZoneTurns) isWithinLimit(zone string, index int) bool {
	return t.zones == nil || index < t.zones[zone].getMemberLimit()
}

// InterleaveZones reorders elements so that the zones take turns in proportion to their shares, and keeps the order within
// each zone. Elements beyond their zone's limit follow all others, also in turns. So every prefix is as even as the
// elements allow, and the other zones divide the share of one that has too few.
func InterleaveZones[Element any](elements []Element, turns ZoneTurns, getZone func(Element) string) {
	if turns.zones == nil {
		return
	}
	type scheduledElement struct {
		element Element
		// pass is 1 beyond the limit. time counts whole groups.
		pass int
		time float64
	}
	scheduled, counts := make([]scheduledElement, len(elements)), map[string]int{}
	for index, element := range elements {
		name := getZone(element)
		zone := turns.zones[name]
		scheduled[index] = scheduledElement{element: element, time: (float64(counts[name]) + zone.phase) / zone.memberCount}
		if !turns.isWithinLimit(name, counts[name]) {
			scheduled[index].pass = 1
		}
		counts[name]++
	}
	slices.SortStableFunc(scheduled, func(first, second scheduledElement) int {
		return cmp.Or(cmp.Compare(first.pass, second.pass), cmp.Compare(first.time, second.time))
	})
	for index := range elements {
		elements[index] = scheduled[index].element
	}
}
