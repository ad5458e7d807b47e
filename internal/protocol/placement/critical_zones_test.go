package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCriticalZones(t *testing.T) {
	for _, test := range []struct{ roster, members, expected string }{
		{"aaa", "aaa", ""}, {"abc", "abc", ""}, {"aabbc", "aabbc", ""}, {"aab", "aab", "a"}, {"ab", "ab", "ab"}, {"aabb", "aabb", "ab"},
		{"aabc", "aabc", "a"}, {"aaab", "aaa", "a"}, {"aaabbbccc", "abb", "b"}, {strings.Repeat("a", 64) + "b", "aab", ""},
	} {
		var nodes []wire.Node
		for _, zone := range test.roster {
			nodes = append(nodes, wire.Node{Zone: string(zone)})
		}
		if zones := NewZoneSizes(nodes).ListCriticalZones(strings.Split(test.members, "")); strings.Join(zones, "") != test.expected {
			t.Errorf("%+v: the critical zones are %v", test, zones)
		}
	}
}

var largeZoneSelection = Selection{GroupSize: 5, HostCount: 1, Zones: ZoneSizes{LargeZones: []string{"a"}}}

func TestBusyCandidateOutsideALargeZoneIsSelected(t *testing.T) {
	outside := wire.Member{Node: 9}
	candidates := append(slices.Repeat([]Candidate{{Zone: "a"}}, 8), Candidate{Member: outside, Zone: "b", IsBusy: true})
	if members, _ := largeZoneSelection.SelectMembers(candidates); len(members) != 5 || !slices.Contains(members, outside) {
		t.Errorf("the members are %v", members)
	}
}

func TestReservedMemberOutsideALargeZoneGetsASecondOne(t *testing.T) {
	reserved, unreserved := Candidate{Member: wire.Member{Node: 8}, Zone: "b", IsStopReserved: true}, Candidate{Member: wire.Member{Node: 9}, Zone: "b", IsBusy: true}
	for _, outside := range [][]Candidate{{reserved}, {reserved, unreserved}} {
		for index := range 9 {
			members, _ := largeZoneSelection.SelectMembers(slices.Insert(slices.Repeat([]Candidate{{Zone: "a"}}, 8), index, outside...))
			if len(members) != 5 || slices.ContainsFunc(outside, func(candidate Candidate) bool { return !slices.Contains(members, candidate.Member) }) {
				t.Errorf("with %v at index %d, the members are %v", outside, index, members)
			}
		}
	}
}

func TestFirstProbesIncludeAnUnreservedNodeOutsideALargeZone(t *testing.T) {
	nodes := []wire.NodeID{0, 1, 2, 10, 11, 12, 13, 14, 15, 16, 3}
	getZone := func(node wire.NodeID) string { return map[bool]string{true: "a", false: "b"}[node >= 10] }
	ZoneSizes{LargeZones: []string{"a"}}.PrioritizeOtherZones(nodes, 7, getZone, func(node wire.NodeID) bool { return node < 3 })
	if !slices.Contains(nodes[:7], 3) {
		t.Errorf("the order is %v", nodes)
	}
}
