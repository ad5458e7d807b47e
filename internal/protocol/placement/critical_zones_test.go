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

func TestBusyCandidateOutsideALargeZoneIsSelected(t *testing.T) {
	outside := wire.Member{Node: 9}
	candidates := append(slices.Repeat([]Candidate{{Zone: "a"}}, 8), Candidate{Member: outside, Zone: "b", IsBusy: true})
	if members, _ := SelectMembers(candidates, 5, 1, 2, "a"); len(members) != 5 || !slices.Contains(members, outside) {
		t.Errorf("the members are %v", members)
	}
}
