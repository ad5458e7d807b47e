package placement

import (
	"math"
	"math/bits"
	"testing"
)

func TestSizesMatchTheDocumentedTable(t *testing.T) {
	for _, expected := range [][3]int{{1, 1, 1}, {3, 2, 3}, {63, 4, 17}, {64, 4, 17}, {256, 5, 27}, {1024, 32, 33}, {4096, 128, 37}, {16384, 512, 41}} {
		shardCount := GetShardCount(expected[0])
		if actual := [3]int{expected[0], shardCount, GetGroupSize(expected[0], shardCount)}; actual != expected {
			t.Errorf("nodes, shards and group size = %v, expected %v", actual, expected)
		}
	}
	for groupSize, expected := range map[int]int{2: 0, 3: 0, 4: 0, 5: 1, 7: 2, 13: 4, 17: 6, 27: 9, 33: 11, 37: 12, 41: 14} {
		if downCount := groupSize - GetRecoveryQuorum(groupSize); downCount != expected {
			t.Errorf("a group of %d recovers with %d members down, expected %d", groupSize, downCount, expected)
		}
	}
}

func TestGroupSizeFitsEveryNodeCountAndMeetsTheOdds(t *testing.T) {
	for nodeCount := 1; nodeCount <= 5000; nodeCount++ {
		shardCount := GetShardCount(nodeCount)
		size := GetGroupSize(nodeCount, shardCount)
		if size < 1 || size > nodeCount || shardCount > nodeCount || shardCount < GetShardCount(nodeCount-1) {
			t.Fatalf("%d nodes have %d shards and groups of %d", nodeCount, shardCount, size)
		}
		if odds := GetStallOdds(nodeCount, shardCount, size, Faults{}); nodeCount >= 64 && (odds > MaxStallOdds || size%2 == 0) {
			t.Fatalf("%d nodes have groups of %d, with stall odds of %g", nodeCount, size, odds)
		}
	}
}

func TestQuorumsIntersectDespiteRolledBackDisks(t *testing.T) {
	for fullSize := 1; fullSize <= 100; fullSize++ {
		limit := min(fullSize-1, max(1, fullSize/6))
		for size := GetMinGroupSize(fullSize); size <= max(fullSize, GetMinGroupSize(fullSize)); size++ {
			majority, quorums := GetMajority(size), GetQuorums(size, GetRollbackLimit(fullSize))
			for property, holds := range map[string]bool{
				"k is that of the full size":                           quorums.RollbackLimit == limit,
				"two majorities intersect":                             2*majority > size,
				"a recovery quorum has an intact member of a majority": quorums.Recovery+majority-size > limit,
				"a recovery quorum has an intact holder of the state":  quorums.Recovery+quorums.Handover-size > limit,
				"every quorum fits the group":                          max(quorums.Recovery, quorums.Handover, quorums.Maintenance) <= size,
				"a group of 3 or more can spare a member":              size < 3 || quorums.Maintenance < size,
				"no group exceeds a full one":                          size <= fullSize,
			} {
				if !holds {
					t.Errorf("size %d of full size %d violates: %s", size, fullSize, property)
				}
			}
		}
	}
}

// The naive version enumerates every subset of the population, whose lowest bits are the marked items.
func TestHypergeometricTailMatchesEnumeration(t *testing.T) {
	for population := 1; population <= 11; population++ {
		for markedCount := range population + 1 {
			for drawCount := range population + 1 {
				for threshold := range drawCount + 2 {
					subsetCount, tailCount := 0.0, 0.0
					for subset := range uint(1) << population {
						if bits.OnesCount(subset) == drawCount {
							if subsetCount++; bits.OnesCount(subset&(1<<markedCount-1)) >= threshold {
								tailCount++
							}
						}
					}
					if odds := GetHypergeometricTail(population, markedCount, drawCount, threshold); math.Abs(odds-tailCount/subsetCount) > 1e-12 {
						t.Fatalf("tail(%d, %d, %d, %d) = %g, expected %g", population, markedCount, drawCount, threshold, odds, tailCount/subsetCount)
					}
				}
			}
		}
	}
}

// The naive version follows the draws one at a time, which checks the small odds that decide a size.
func TestHypergeometricTailMatchesSequentialDrawsAtFullScale(t *testing.T) {
	const population, markedCount, drawCount = 3687, 492, 37
	odds := [drawCount + 1]float64{1}
	for drawn := range drawCount {
		for marked := drawn; marked >= 0; marked-- {
			markedOdds := odds[marked] * float64(markedCount-marked) / float64(population-drawn)
			odds[marked], odds[marked+1] = odds[marked]-markedOdds, odds[marked+1]+markedOdds
		}
	}
	expected := 0.0
	for threshold := drawCount; threshold >= 0; threshold-- {
		expected += odds[threshold]
		if actual := GetHypergeometricTail(population, markedCount, drawCount, threshold); math.Abs(actual/expected-1) > 1e-9 {
			t.Errorf("tail at threshold %d = %g, expected %g", threshold, actual, expected)
		}
	}
}
