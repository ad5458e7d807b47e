package placement

import "math"

// GetRecoveryWaitOdds returns the odds that some shard lacks its recovery quorum after a power loss of the
// whole cluster, while the blocked and crashed nodes of faults stay down. Like GetStallOdds, it assumes an attacker who moves.
func GetRecoveryWaitOdds(nodeCount, shardCount, groupSize int, faults Faults) float64 {
	population := max(nodeCount-faults.GetBlockedCount(nodeCount), groupSize)
	return getAnyOdds(shardCount, GetHypergeometricTail(population, faults.GetDownCount(nodeCount), groupSize, groupSize-GetRecoveryQuorum(groupSize)+1))
}

// getAnyOdds returns the odds that at least one of count independent events occurs.
func getAnyOdds(count int, odds float64) float64 {
	return math.Abs(math.Expm1(float64(count) * math.Log1p(-min(odds, 1))))
}

// getCopyLossOdds returns the odds that copyCount uniformly placed copies are all on downCount given nodes.
func getCopyLossOdds(nodeCount, downCount, copyCount int) float64 {
	return min(1, GetHypergeometricTail(nodeCount, downCount, copyCount, copyCount))
}

// GetZoneLossOdds returns the odds that one object has no reachable copy when the largest zone is lost, CrashedPercent of
// the other nodes are down, and blockedCount more of them are blocked.
func (d Dimensions) GetZoneLossOdds(copyCount, blockedCount int) (odds float64) {
	otherCount, minOutsideCount := d.NodeCount-d.LargestZoneSize, GetMinCopiesOutsideZone(d.NodeCount, d.LargestZoneSize, copyCount)
	downCount := min(blockedCount+getCrashedCount(otherCount), otherCount)
	for outsideCount := range copyCount + 1 {
		odds += getHypergeometricOdds(d.NodeCount, otherCount, copyCount, outsideCount) * getCopyLossOdds(otherCount, downCount, max(outsideCount, minOutsideCount))
	}
	return odds
}

// GetTargetedLossOdds returns the odds that one object has no reachable copy when downCount nodes are
// down. The attacker blocks all of its roots, with blocksRegions also the smallest region around each root,
// and the other nodes without knowing the seed.
func GetTargetedLossOdds(nodeCount, downCount, copyCount int, blocksRegions bool) float64 {
	knownNodeCount, knownCopyCount := rootCount, rootCount
	if regionSize := nodeCount / 64; blocksRegions && regionSize > 1 {
		knownNodeCount, knownCopyCount = rootCount*regionSize, 2*rootCount
	}
	if downCount < copyCount {
		return 0
	}
	return getCopyLossOdds(nodeCount-knownNodeCount, downCount-knownNodeCount, copyCount-knownCopyCount)
}
