package placement

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

var fullScale = Dimensions{NodeCount: 4096, ShardCount: 128}

func TestFullScaleOddsMatchIndependentCalculations(t *testing.T) {
	for name, test := range map[string]struct{ actual, expected float64 }{
		"recovery":                          {GetRecoveryWaitOdds(4096, 256, 37, Faults{}), 0.15},
		"roots":                             {GetTargetedLossOdds(4096, 492, 16, false), 0.89 * math.Pow(488.0/4092, 12)},
		"roots and regions":                 {GetTargetedLossOdds(4096, 492, 16, true), 0.89 * math.Pow(236.0/3840, 8)},
		"only zone":                         {fullScale.DivideIntoZones(1).GetZoneStallOdds(37, 0), 1},
		"one of three":                      {fullScale.DivideIntoZones(3).GetZoneStallOdds(37, 0), 0.0007},
		"object in an attack on five zones": {fullScale.DivideIntoZones(5).GetZoneLossOdds(16, 409), 0.9 * math.Pow((820.0+409+66)/4096, 16)},
		"too few down":                      {GetTargetedLossOdds(64, 8, 16, true), 0},
	} {
		if math.Abs(test.actual-test.expected) > 0.1*test.expected {
			t.Errorf("%s: expected about %g, got %g", name, test.expected, test.actual)
		}
	}
}

func TestZoneStallOddsMatchSampledGroups(t *testing.T) {
	const nodeCount, groupSize, zoneCount, trialCount = 300, 27, 3, 20000
	random, stallCount := rand.New(rand.NewPCG(1, 2)), 0
	sizes := NewZoneSizes(buildZonedNodes(100, 100, 100))
	candidates := make([]Candidate, nodeCount)
	for index := range candidates {
		candidates[index] = Candidate{Host: strconv.Itoa(index), Zone: strconv.Itoa(index % zoneCount)}
		// Nodes below 36 are 12% of each zone: 20 blocked and 4 crashed ones in the remaining two.
		if index%zoneCount == 0 || index < 36 {
			candidates[index].Member.Node = 1
		}
	}
	for range trialCount {
		random.Shuffle(nodeCount, func(first, second int) { candidates[first], candidates[second] = candidates[second], candidates[first] })
		members, _ := drawSelection(random, sizes, groupSize).SelectMembers(candidates)
		downCount := 0
		for _, member := range members {
			downCount += int(member.Node)
		}
		if groupSize-downCount < GetMajority(groupSize) {
			stallCount++
		}
	}
	sampled, calculated := float64(stallCount)/trialCount, sizes.GetDimensions(1).GetZoneStallOdds(groupSize, 20)
	if math.Abs(sampled-calculated) > 0.15*sampled {
		t.Errorf("sampled odds are %g, and calculated odds %g", sampled, calculated)
	}
}
