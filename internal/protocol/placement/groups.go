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

// Selection holds what decides the members of one group, apart from the candidates.
type Selection struct {
	GroupSize, HostCount int
	Zones                ZoneSizes
	Turns                ZoneTurns
}

// SelectMembers returns up to GroupSize candidates, whose order must be random. The zones take turns. Each supplies first
// the candidates that are not busy and that keep their host near its even share, in the order given. All those limits
// are soft, and preferredCount counts the members that met them.
//
// At least one member is outside each large zone, if any candidate is. If its stop is reserved, a second one
// without a reservation is added.
func (s Selection) SelectMembers(candidates []Candidate) (members []wire.Member, preferredCount int) {
	hostLimit := (s.GroupSize+s.HostCount-1)/s.HostCount + 1
	hostMemberCounts := map[string]int{}
	var fit, unfit []Candidate
	for _, candidate := range candidates {
		if candidate.IsBusy || hostMemberCounts[candidate.Host] >= hostLimit {
			unfit = append(unfit, candidate)
		} else {
			hostMemberCounts[candidate.Host]++
			fit = append(fit, candidate)
		}
	}
	ordered, zoneMemberCounts := s.omitZoneMajorities(slices.Concat(fit, unfit)), map[string]int{}
	InterleaveZones(ordered, s.Turns, func(candidate Candidate) string { return candidate.Zone })
	for _, candidate := range ordered[:min(s.GroupSize, len(ordered))] {
		if s.Turns.isWithinLimit(candidate.Zone, zoneMemberCounts[candidate.Zone]) && !slices.Contains(unfit, candidate) {
			preferredCount++
		}
		zoneMemberCounts[candidate.Zone]++
	}
	s.includeOtherZones(ordered)
	for _, candidate := range ordered[:min(s.GroupSize, len(ordered))] {
		members = append(members, candidate.Member)
	}
	return members, preferredCount
}

// includeOtherZones moves candidates outside each large zone into the first GroupSize of ordered.
func (s Selection) includeOtherZones(ordered []Candidate) {
	size, largeZones := s.GroupSize, s.Zones.LargeZones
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
}

// omitZoneMajorities omits the last candidates of any zone that could have a majority of the group, and so commit
// alone. It omits none if a zone has half of the active nodes, because the others may then be too few.
func (s Selection) omitZoneMajorities(candidates []Candidate) (limited []Candidate) {
	if 2*s.Zones.GetDimensions(0).LargestZoneSize >= s.Zones.activeCount {
		return candidates
	}
	totalCounts, seenCounts := map[string]int{}, map[string]int{}
	for _, candidate := range candidates {
		totalCounts[candidate.Zone]++
	}
	for _, candidate := range candidates {
		if seenCounts[candidate.Zone]++; seenCounts[candidate.Zone] <= min(s.GroupSize/2, len(candidates)-totalCounts[candidate.Zone]) {
			limited = append(limited, candidate)
		}
	}
	return limited
}
