package placement

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// outsideProbeCount is the number of nodes outside each large zone that the first round of a probe includes.
const outsideProbeCount = 3

// ZoneSizes has the number of active nodes in each zone of a roster.
type ZoneSizes struct {
	// LargeZones lists the zones with at least half of the active nodes for which NeedsOtherZone is true.
	LargeZones []string
	// names lists the zones with an active node, by descending size.
	names       []string
	nodeCounts  map[string]int
	activeCount int
}

// NewZoneSizes counts the nodes that are not draining.
func NewZoneSizes(nodes []wire.Node) ZoneSizes {
	sizes := ZoneSizes{nodeCounts: map[string]int{}}
	for _, node := range nodes {
		if !node.IsDraining {
			if sizes.nodeCounts[node.Zone]++; sizes.nodeCounts[node.Zone] == 1 {
				sizes.names = append(sizes.names, node.Zone)
			}
			sizes.activeCount++
		}
	}
	slices.SortStableFunc(sizes.names, func(first, second string) int { return sizes.nodeCounts[second] - sizes.nodeCounts[first] })
	for _, node := range nodes {
		if 2*sizes.nodeCounts[node.Zone] >= sizes.activeCount && sizes.NeedsOtherZone(node.Zone) && !slices.Contains(sizes.LargeZones, node.Zone) {
			sizes.LargeZones = append(sizes.LargeZones, node.Zone)
		}
	}
	return sizes
}

// GetDimensions returns those of a cluster with these zones.
func (s ZoneSizes) GetDimensions(shardCount int) Dimensions {
	dimensions := Dimensions{NodeCount: s.activeCount, ShardCount: shardCount}
	if len(s.names) > 0 {
		dimensions.LargestZoneSize = s.nodeCounts[s.names[0]]
	}
	return dimensions
}

// NeedsOtherZone reports that the roster has enough active nodes outside zone to store every write there too.
func (s ZoneSizes) NeedsOtherZone(zone string) bool {
	return s.activeCount > 0 && GetMinCopiesOutsideZone(s.activeCount, s.nodeCounts[zone], MaxCopyCount) > 0
}

// ListCriticalZones returns the zones that need another one, and whose loss leaves a group without a majority.
// memberZones has the zone of each member.
func (s ZoneSizes) ListCriticalZones(memberZones []string) (zones []string) {
	memberCounts := map[string]int{}
	for _, zone := range memberZones {
		if memberCounts[zone]++; len(memberZones)-memberCounts[zone] == GetMajority(len(memberZones))-1 && s.NeedsOtherZone(zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}

// PrioritizeOtherZones reorders nodes so that the first prefixLength have outsideProbeCount nodes outside each large zone, or all of them.
// It prefers those whose stop is not reserved.
func (s ZoneSizes) PrioritizeOtherZones(nodes []wire.NodeID, prefixLength int, getZone func(wire.NodeID) string, isStopReserved func(wire.NodeID) bool) {
	for _, zone := range s.LargeZones {
		moveIntoPrefix(nodes, prefixLength, min(outsideProbeCount, prefixLength/2), func(node wire.NodeID) bool { return getZone(node) != zone && !isStopReserved(node) })
		moveIntoPrefix(nodes, prefixLength, min(outsideProbeCount, prefixLength/2), func(node wire.NodeID) bool { return getZone(node) != zone })
	}
}

// moveIntoPrefix swaps the last other elements of the prefix for the next matching ones, until minCount of it match.
func moveIntoPrefix[Element any](elements []Element, prefixLength, minCount int, matches func(Element) bool) {
	target := prefixLength - 1
	for index := 0; index < len(elements) && minCount > 0; index++ {
		if !matches(elements[index]) {
			continue
		}
		if minCount--; index >= prefixLength {
			for matches(elements[target]) {
				target--
			}
			elements[target], elements[index] = elements[index], elements[target]
		}
	}
}
