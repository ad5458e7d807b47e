package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// buildZonedNodes names the zones by their indexes.
func buildZonedNodes(zoneSizes ...int) (nodes []wire.Node) {
	for zone, size := range zoneSizes {
		for range size {
			nodes = append(nodes, wire.Node{ID: wire.NodeID(len(nodes)), Zone: strconv.Itoa(zone), Host: strconv.Itoa(len(nodes))})
		}
	}
	return nodes
}

func drawSelection(random *rand.Rand, sizes ZoneSizes, groupSize int) Selection {
	shares := sizes.DivideGroup(groupSize, GetShardCount(sizes.activeCount), Faults{})
	return Selection{GroupSize: groupSize, HostCount: sizes.activeCount, Zones: sizes, Turns: shares.DrawTurns(random)}
}

// drawMemberCounts returns the members in each zone of a group for which candidateCounts nodes have answered.
func drawMemberCounts(random *rand.Rand, selection Selection, candidateCounts []int) (memberCounts []int, preferredCount int) {
	var candidates []Candidate
	nodes := buildZonedNodes(candidateCounts...)
	for _, index := range random.Perm(len(nodes)) {
		candidates = append(candidates, Candidate{Member: wire.Member{Node: nodes[index].ID}, Host: nodes[index].Host, Zone: nodes[index].Zone})
	}
	members, preferredCount := selection.SelectMembers(candidates)
	memberCounts = make([]int, len(candidateCounts))
	for _, member := range members {
		zone, _ := strconv.Atoi(nodes[member.Node].Zone)
		memberCounts[zone]++
	}
	return memberCounts, preferredCount
}

func TestZonesShareAGroupAsEvenlyAsTheAttackAndTheCandidatesAllow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	equalZones := []int{1366, 1365, 1365}
	for name, test := range map[string]struct {
		zoneSizes, candidateCounts []int
		// expected is sorted.
		expected               []int
		expectedPreferredCount int
	}{
		"equal zones":                     {equalZones, []int{30, 13, 20}, []int{12, 12, 13}, 37},
		"a zone that is down":             {equalZones, []int{40, 0, 20}, []int{0, 18, 18}, 26},
		"a zone that is returning":        {equalZones, []int{40, 5, 20}, []int{5, 16, 16}, 31},
		"two zones that are down":         {equalZones, []int{40, 0, 0}, []int{0, 0, 0}, 0},
		"two zones":                       {[]int{2048, 2048}, []int{40, 20}, []int{18, 19}, 37},
		"one of two zones that is down":   {[]int{2048, 2048}, []int{40, 0}, []int{0, 37}, 19},
		"a slightly larger zone":          {[]int{1638, 1229, 1229}, []int{40, 12, 12}, []int{12, 12, 13}, 37},
		"a zone with half of the nodes":   {[]int{2048, 1024, 1024}, []int{40, 20, 20}, []int{10, 10, 17}, 37},
		"zones that an insider can block": {[]int{3663, 111, 111, 111, 111}, []int{33, 20, 20, 20, 20}, []int{1, 1, 1, 1, 33}, 37},
	} {
		sizes := NewZoneSizes(buildZonedNodes(test.zoneSizes...))
		for range 50 {
			counts, preferredCount := drawMemberCounts(random, drawSelection(random, sizes, 37), test.candidateCounts)
			if slices.Sort(counts); !slices.Equal(counts, test.expected) || preferredCount != test.expectedPreferredCount {
				t.Fatalf("%s: the zones have %v members, %d of them preferred, expected %+v", name, counts, preferredCount, test)
			}
		}
	}
}

// Rounding must not prefer a zone that has one node more, or an insider would know where the members are.
func TestEveryNodeOfSimilarZonesIsEquallyLikelyToBeAMember(t *testing.T) {
	const groupSize, trialCount = 37, 4000
	random := rand.New(rand.NewPCG(1, 1))
	for _, zoneSizes := range [][]int{{1366, 1365, 1365}, {1200, 1200, 800, 800, 96}, slices.Repeat([]int{42, 40}, 50)} {
		sizes := NewZoneSizes(buildZonedNodes(zoneSizes...))
		shares, totals := sizes.DivideGroup(groupSize, 128, Faults{}), make([]float64, len(zoneSizes))
		for range trialCount {
			selection := Selection{GroupSize: groupSize, HostCount: sizes.activeCount, Zones: sizes, Turns: shares.DrawTurns(random)}
			counts, _ := drawMemberCounts(random, selection, slices.Repeat([]int{1 + 2*groupSize/len(zoneSizes)}, len(zoneSizes)))
			for zone, count := range counts {
				totals[zone] += float64(count) / trialCount
			}
		}
		for zone, actual := range totals {
			if expected := float64(groupSize*zoneSizes[zone]) / float64(sizes.activeCount); math.Abs(actual-expected) > 0.08 {
				t.Errorf("zone %d of %v has %.2f members on average, expected %.2f", zone, zoneSizes, actual, expected)
			}
		}
	}
}

func TestZoneShareOutranksBusyCandidates(t *testing.T) {
	random, nodes := rand.New(rand.NewPCG(1, 1)), buildZonedNodes(4, 4, 4)
	var candidates []Candidate
	for _, node := range nodes {
		candidates = append(candidates, Candidate{Member: wire.Member{Node: node.ID}, Host: node.Host, Zone: node.Zone, IsBusy: node.ID < 3})
	}
	members, preferredCount := drawSelection(random, NewZoneSizes(nodes), 6).SelectMembers(candidates)
	if actual := slices.Sorted(slices.Values((&wire.Descriptor{Members: members}).GetNodes())); !slices.Equal(actual, []wire.NodeID{0, 3, 4, 5, 8, 9}) || preferredCount != 5 {
		t.Errorf("the members are %v, %d of them preferred", actual, preferredCount)
	}
}

func TestShortfallCountsTheMissingSurvivorsOfEachZoneLoss(t *testing.T) {
	for _, test := range []struct {
		zoneSizes, memberCounts []int
		expected                int
		expectedZones           []string
	}{
		{[]int{99}, []int{31}, 0, []string{"0"}},
		{[]int{99, 99, 99}, []int{13, 13, 11}, 0, []string{"2"}},
		{[]int{99, 99, 99}, []int{16, 16, 5}, 6, []string{"2"}},
		{[]int{99, 99, 99}, []int{0, 18, 18}, 12, []string{"0"}},
	} {
		var memberZones []string
		for _, member := range buildZonedNodes(test.memberCounts...) {
			memberZones = append(memberZones, member.Zone)
		}
		shares := NewZoneSizes(buildZonedNodes(test.zoneSizes...)).DivideGroup(37, 1, Faults{})
		if shortfall, zones := shares.GetShortfall(memberZones), shares.ListUnfilledZones(memberZones); shortfall != test.expected || !slices.Equal(zones, test.expectedZones) {
			t.Errorf("%+v: the shortfall is %d, and the unfilled zones are %v", test, shortfall, zones)
		}
	}
}
