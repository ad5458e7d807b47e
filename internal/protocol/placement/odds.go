package placement

import "math"

// GetDownCount returns the number of nodes that DownShare stands for.
func GetDownCount(nodeCount int) int { return int(math.Round(float64(nodeCount) * DownShare)) }

// GetRecoveryWaitOdds returns the odds that some shard lacks its recovery quorum after a power loss of the
// whole cluster, while DownShare of the nodes stay down. Like GetStallOdds, it assumes an attacker who moves.
func GetRecoveryWaitOdds(nodeCount, shardCount, groupSize int) float64 {
	population := max(nodeCount-int(float64(nodeCount)*BlockedShare), groupSize)
	return getAnyOdds(shardCount, GetHypergeometricTail(population, GetDownCount(nodeCount), groupSize, groupSize-GetRecoveryQuorum(groupSize)+1))
}

// getAnyOdds returns the odds that at least one of count independent events occurs.
func getAnyOdds(count int, odds float64) float64 {
	return math.Abs(math.Expm1(float64(count) * math.Log1p(-min(odds, 1))))
}

// getCopyLossOdds returns the odds that copyCount uniformly placed copies are all on downCount given nodes.
func getCopyLossOdds(nodeCount, downCount, copyCount int) float64 {
	return min(1, GetHypergeometricTail(nodeCount, downCount, copyCount, copyCount))
}

// GetZoneLossOdds returns the odds that one object has all of its copies in a zone of zoneSize nodes.
func GetZoneLossOdds(nodeCount, zoneSize, copyCount int) float64 {
	if GetMinCopiesOutsideZone(nodeCount, zoneSize, copyCount) > 0 {
		return 0
	}
	return getCopyLossOdds(nodeCount, zoneSize, copyCount)
}

// GetTargetedLossOdds returns the odds that one object has no reachable copy when DownShare of the nodes are
// down. The attacker blocks all of its roots, with blocksRegions also the smallest region around each root,
// and the other nodes without knowing the seed.
func GetTargetedLossOdds(nodeCount, copyCount int, blocksRegions bool) float64 {
	downCount := GetDownCount(nodeCount)
	knownNodeCount, knownCopyCount := rootCount, rootCount
	if regionSize := nodeCount / 64; blocksRegions && regionSize > 1 {
		knownNodeCount, knownCopyCount = rootCount*regionSize, 2*rootCount
	}
	if downCount < copyCount {
		return 0
	}
	return getCopyLossOdds(nodeCount-knownNodeCount, downCount-knownNodeCount, copyCount-knownCopyCount)
}

// GetZoneMemberLimit returns the most members that SelectMembers takes from one zone while others have candidates.
func GetZoneMemberLimit(groupSize, zoneCount int) int {
	_, memberCount := SelectMembers(make([]Candidate, groupSize), groupSize, 1, zoneCount)
	return memberCount
}

// GetZoneStallOdds returns the odds that some shard has no majority when one of zoneCount equal zones is lost,
// and downShare of the other nodes are down. It assumes that every group keeps to GetZoneMemberLimit.
func GetZoneStallOdds(nodeCount, shardCount, groupSize, zoneCount int, downShare float64) float64 {
	zoneSize, memberLimit := (nodeCount+zoneCount-1)/zoneCount, GetZoneMemberLimit(groupSize, zoneCount)
	otherCount, fatalCount := nodeCount-zoneSize, groupSize-GetMajority(groupSize)+1
	downCount := int(math.Round(float64(otherCount) * downShare))
	groupOdds := 0.0
	for drawnCount := range groupSize + 1 {
		drawOdds := GetHypergeometricTail(nodeCount, zoneSize, groupSize, drawnCount) - GetHypergeometricTail(nodeCount, zoneSize, groupSize, drawnCount+1)
		// The limit on the other zones can also force members into this one.
		memberCount := max(min(drawnCount, memberLimit), groupSize-(zoneCount-1)*memberLimit, groupSize-otherCount)
		groupOdds += max(0, drawOdds) * GetHypergeometricTail(otherCount, downCount, groupSize-memberCount, fatalCount-memberCount)
	}
	return getAnyOdds(shardCount, groupOdds)
}
