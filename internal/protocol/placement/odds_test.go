package placement

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestFullScaleOddsMatchIndependentCalculations(t *testing.T) {
	for name, test := range map[string]struct{ actual, expected float64 }{
		"recovery":          {GetRecoveryWaitOdds(4096, 256, 37), 0.15},
		"roots":             {GetTargetedLossOdds(4096, 16, false), 0.89 * math.Pow(488.0/4092, 12)},
		"roots and regions": {GetTargetedLossOdds(4096, 16, true), 0.89 * math.Pow(236.0/3840, 8)},
		"only zone":         {GetZoneStallOdds(4096, 256, 37, 1, 0), 1},
		"one of three":      {GetZoneStallOdds(4096, 256, 37, 3, 0), 0},
		"too few down":      {GetTargetedLossOdds(64, 16, true), 0},
	} {
		if math.Abs(test.actual-test.expected) > 0.1*test.expected {
			t.Errorf("%s: expected about %g, got %g", name, test.expected, test.actual)
		}
	}
}

func TestZoneStallOddsMatchSampledGroups(t *testing.T) {
	const nodeCount, groupSize, zoneCount, trialCount = 300, 27, 3, 20000
	random, stallCount := rand.New(rand.NewPCG(1, 2)), 0
	candidates := make([]Candidate, nodeCount)
	for index := range candidates {
		candidates[index] = Candidate{Host: strconv.Itoa(index), Zone: strconv.Itoa(index % zoneCount)}
		// Nodes below 36 are 12% of each zone.
		if index%zoneCount == 0 || index < 36 {
			candidates[index].Member.Node = 1
		}
	}
	for range trialCount {
		random.Shuffle(nodeCount, func(first, second int) { candidates[first], candidates[second] = candidates[second], candidates[first] })
		members, _ := SelectMembers(candidates, groupSize, nodeCount, zoneCount)
		downCount := 0
		for _, member := range members {
			downCount += int(member.Node)
		}
		if groupSize-downCount < GetMajority(groupSize) {
			stallCount++
		}
	}
	sampled, calculated := float64(stallCount)/trialCount, GetZoneStallOdds(nodeCount, 1, groupSize, zoneCount, DownShare)
	if math.Abs(sampled-calculated) > 0.15*sampled {
		t.Errorf("sampled odds are %g, and calculated odds %g", sampled, calculated)
	}
}
