package placement

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Candidate is a node that answered a probe.
type Candidate struct {
	Member wire.Member
	Host   string
	Zone   string
	// IsBusy reports that the node has reached GetMembershipLimit, or is impaired.
	IsBusy bool
	// IsStopReserved reports that the node may be stopped soon.
	IsStopReserved bool
}

// SelectMembers returns up to size candidates, in the order given, which must be random. It prefers those
// that are not busy and that keep each host and zone near its even share. Those limits are soft: the
// other candidates complete the group. preferredCount counts the members that met the limits.
// At least one member is outside each of largeZones, if any candidate is. If its stop is reserved, a second one
// without a reservation is added.
func SelectMembers(candidates []Candidate, size, hostCount, zoneCount int, largeZones ...string) (members []wire.Member, preferredCount int) {
	hostLimit := (size+hostCount-1)/hostCount + 1
	zoneLimit := (size + zoneCount - 1) / zoneCount
	zoneLimit += (zoneLimit + 3) / 4
	hostMemberCounts, zoneMemberCounts := map[string]int{}, map[string]int{}
	var preferred, others []Candidate
	for _, candidate := range candidates {
		if candidate.IsBusy || hostMemberCounts[candidate.Host] >= hostLimit || zoneMemberCounts[candidate.Zone] >= zoneLimit {
			others = append(others, candidate)
			continue
		}
		hostMemberCounts[candidate.Host]++
		zoneMemberCounts[candidate.Zone]++
		preferred = append(preferred, candidate)
	}
	ordered := slices.Concat(preferred, others)
	for _, zone := range largeZones {
		first := slices.IndexFunc(ordered, func(candidate Candidate) bool { return candidate.Zone != zone })
		if unreserved := slices.IndexFunc(ordered, func(candidate Candidate) bool { return candidate.Zone != zone && !candidate.IsStopReserved }); unreserved > first {
			required := []Candidate{ordered[first], ordered[unreserved]}
			moveIntoPrefix(ordered, size, min(size, len(required)), func(candidate Candidate) bool { return slices.Contains(required, candidate) })
		}
	}
	for _, zone := range largeZones {
		moveIntoPrefix(ordered, size, 1, func(candidate Candidate) bool { return candidate.Zone != zone })
	}
	for _, candidate := range ordered[:min(size, len(ordered))] {
		members = append(members, candidate.Member)
	}
	return members, min(size, len(preferred))
}

// LimitZones omits the last candidates of any zone that could have a majority of a group of up to size members, and
// so commit alone. It omits none if a zone has half of the active nodes, because the others may then be too few.
func LimitZones(candidates []Candidate, size int, nodes []wire.Node) (limited []Candidate) {
	sizes := NewZoneSizes(nodes)
	if slices.ContainsFunc(nodes, func(node wire.Node) bool { return 2*sizes.nodeCounts[node.Zone] >= sizes.activeCount }) {
		return candidates
	}
	totalCounts, seenCounts := map[string]int{}, map[string]int{}
	for _, candidate := range candidates {
		totalCounts[candidate.Zone]++
	}
	for _, candidate := range candidates {
		if seenCounts[candidate.Zone]++; seenCounts[candidate.Zone] <= min(size/2, len(candidates)-totalCounts[candidate.Zone]) {
			limited = append(limited, candidate)
		}
	}
	return limited
}
