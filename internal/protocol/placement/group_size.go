package placement

import "fmt"

const (
	smallGroupSize = 17
	// Groups are sized for at least one shard for each nodesPerSizedShard nodes, and minSizedShardCount in all.
	// Smaller groups would meet MaxStallOdds, but an attacker who probes would find their majority sooner.
	nodesPerSizedShard, minSizedShardCount = 16, 8
	// maxSuggestedZoneCount bounds the search for a number of zones that would be enough.
	maxSuggestedZoneCount = 64
)

// Dimensions are the counts that decide the size of a cluster's groups. They leave out draining nodes.
type Dimensions struct {
	NodeCount, ShardCount int
	// LargestZoneSize matters only with Faults.HasZoneLoss.
	LargestZoneSize int
}

// DivideIntoZones returns the dimensions with zoneCount equal zones.
func (d Dimensions) DivideIntoZones(zoneCount int) Dimensions {
	d.LargestZoneSize = (d.NodeCount + zoneCount - 1) / zoneCount
	return d
}

// GetGroupSize returns the group size for the default faults.
func GetGroupSize(nodeCount, shardCount int) int {
	return Dimensions{NodeCount: nodeCount, ShardCount: shardCount}.GetGroupSize(Faults{})
}

// GetGroupSize returns the least odd size, from 17, that meets MaxStallOdds under ReduceFaults(faults), or the node
// count if that is less.
func (d Dimensions) GetGroupSize(faults Faults) int {
	size, _ := d.findGroupSize(d.ReduceFaults(faults))
	return size
}

// ReduceFaults returns faults if some group size tolerates them. Otherwise it leaves out the zone, and then the blocked
// share above the default, so that a cluster keeps working after its roster has shrunk. CheckFaults reports that.
func (d Dimensions) ReduceFaults(faults Faults) Faults {
	for _, reduced := range []Faults{faults, {BlockedPercent: faults.BlockedPercent}} {
		if _, exists := d.findGroupSize(reduced); exists {
			return reduced
		}
	}
	return Faults{}
}

// findGroupSize requires of a size above smallGroupSize that the remaining nodes can form a successor during the faults.
// A size for the default faults always exists.
func (d Dimensions) findGroupSize(faults Faults) (size int, exists bool) {
	sizedShardCount := max(d.ShardCount, roundDownToPowerOfTwo(max(d.NodeCount/nodesPerSizedShard, minSizedShardCount)))
	remainingCount := d.NodeCount - faults.GetDownCount(d.NodeCount)
	if faults.HasZoneLoss {
		remainingCount -= d.LargestZoneSize
	}
	for size = min(d.NodeCount, smallGroupSize); size <= min(d.NodeCount, MaxGroupSize); size += 2 {
		if size > smallGroupSize && GetMinGroupSize(size) > remainingCount {
			break
		}
		survivesAttack := GetStallOdds(d.NodeCount, sizedShardCount, size, faults) <= MaxStallOdds
		if survivesAttack && (!faults.HasZoneLoss || d.GetZoneStallOdds(size, faults.GetBlockedCount(d.NodeCount)) <= MaxStallOdds) {
			return size, true
		}
	}
	return 0, false
}

// CheckFaults returns an error, which says how many zones would do, if no group size tolerates faults.
func (d Dimensions) CheckFaults(faults Faults) error {
	if err := faults.CheckRange(); err != nil {
		return err
	}
	if _, exists := d.findGroupSize(faults); exists {
		return nil
	}
	advice := "fewer faults"
	for zoneCount := min(maxSuggestedZoneCount, d.NodeCount); faults.HasZoneLoss && zoneCount > 1; zoneCount-- {
		if size, exists := d.DivideIntoZones(zoneCount).findGroupSize(faults); exists {
			advice = fmt.Sprintf("more zones: with %d equal ones, a group has %d members", zoneCount, size)
		}
	}
	return fmt.Errorf("no group of up to %d members tolerates %v, with %d nodes of which %d are in one zone; that needs %s",
		MaxGroupSize, faults, d.NodeCount, d.LargestZoneSize, advice)
}

// getFatalCount returns the number of members without which a group has no majority.
func getFatalCount(groupSize int) int { return groupSize - GetMajority(groupSize) + 1 }

// GetStallOdds returns the odds that some shard has no majority when the blocked and crashed nodes of faults go down. The
// attacker may move, so the groups are assumed to have been drawn from the nodes that it spared before.
func GetStallOdds(nodeCount, shardCount, groupSize int, faults Faults) float64 {
	population := max(nodeCount-faults.GetBlockedCount(nodeCount), groupSize)
	return min(1, float64(shardCount)*GetHypergeometricTail(population, faults.GetDownCount(nodeCount), groupSize, getFatalCount(groupSize)))
}

// GetLargestZoneShare returns the most members that the largest zone gets of a group with proportional ZoneShares.
func (d Dimensions) GetLargestZoneShare(groupSize int) int {
	return (groupSize*d.LargestZoneSize + d.NodeCount - 1) / d.NodeCount
}

// GetZoneStallOdds returns the odds that some shard has no majority when the largest zone is lost with its share of
// the members, CrashedPercent of the other nodes are down, and blockedCount more of them are blocked.
func (d Dimensions) GetZoneStallOdds(groupSize, blockedCount int) float64 {
	lostCount, otherCount := d.GetLargestZoneShare(groupSize), d.NodeCount-d.LargestZoneSize
	downCount := min(blockedCount+getCrashedCount(otherCount), otherCount)
	return getAnyOdds(d.ShardCount, GetHypergeometricTail(otherCount, downCount, groupSize-lostCount, getFatalCount(groupSize)-lostCount))
}
