package placement

import (
	"strings"
	"testing"
)

func TestGroupSizesMatchIndependentCalculations(t *testing.T) {
	for _, test := range []struct {
		zoneCount    int
		faults       Faults
		expectedSize int
		// expectedError is empty if the size tolerates the faults.
		expectedError string
	}{
		{3, Faults{}, 37, ""},
		{3, Faults{BlockedPercent: 15}, 63, ""},
		{8, Faults{HasZoneLoss: true}, 61, ""},
		{3, Faults{HasZoneLoss: true}, 37, "more zones: with 5 equal ones, a group has 107 members"},
		{1, Faults{BlockedPercent: 15, HasZoneLoss: true}, 63, "more zones"},
		{3, Faults{BlockedPercent: 9}, 37, "from 10% to 20%"},
		{3, Faults{BlockedPercent: 21}, 123, "from 10% to 20%"},
	} {
		dimensions := fullScale.DivideIntoZones(test.zoneCount)
		size, err := dimensions.GetGroupSize(test.faults), dimensions.CheckFaults(test.faults)
		if size != test.expectedSize || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: the size is %d, and the error %v", test, size, err)
		}
	}
}

// Every node derives a cluster's first groups from this size, so it must never change for an existing cluster file.
func TestDefaultGroupSizeIsThatOfEarlierReleases(t *testing.T) {
	getEarlierSize := func(nodeCount, shardCount int) int {
		shardCount = max(shardCount, roundDownToPowerOfTwo(max(nodeCount/16, 8)))
		size, population, downCount := min(nodeCount, 17), nodeCount-int(float64(nodeCount)*0.1), int(float64(nodeCount)*0.12+0.5)
		for nodeCount >= 64 && float64(shardCount)*GetHypergeometricTail(population, downCount, size, size/2+1) > 1e-5 {
			size += 2
		}
		return size
	}
	for nodeCount := 1; nodeCount < 1<<16; nodeCount += 1 + nodeCount/500 {
		for _, shardCount := range []int{1, GetShardCount(nodeCount), 1<<16 - 2} {
			if actual, expected := GetGroupSize(nodeCount, shardCount), getEarlierSize(nodeCount, shardCount); actual != expected {
				t.Fatalf("%d nodes with %d shards have groups of %d, expected %d", nodeCount, shardCount, actual, expected)
			}
		}
	}
}

// The copy count is fixed, because no accepted faults make the copies lose more reads than the groups may.
func TestCopiesTolerateTheFaultsThatGroupsDo(t *testing.T) {
	for _, nodeCount := range []int{24, 48, 96, 256, 1024, 4096, 16384} {
		for zoneCount := 1; zoneCount <= 16; zoneCount++ {
			for percent := DefaultBlockedPercent; percent <= MaxBlockedPercent; percent++ {
				dimensions := Dimensions{NodeCount: nodeCount, ShardCount: GetShardCount(nodeCount)}.DivideIntoZones(zoneCount)
				faults, copyCount := Faults{BlockedPercent: percent, HasZoneLoss: zoneCount > 1}, GetRequiredCopyCount(nodeCount, MaxCopyCount)
				odds := getCopyLossOdds(nodeCount, faults.GetDownCount(nodeCount), copyCount)
				if faults.HasZoneLoss {
					odds = dimensions.GetZoneLossOdds(copyCount, faults.GetBlockedCount(nodeCount))
				}
				if limit := MaxStallOdds / float64(dimensions.ShardCount); odds > limit && dimensions.CheckFaults(faults) == nil {
					t.Errorf("%+v with %v: an object is unreachable with odds of %g, expected at most %g", dimensions, faults, odds, limit)
				}
			}
		}
	}
}
