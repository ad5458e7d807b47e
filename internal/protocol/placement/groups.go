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
}

// SelectMembers returns up to size candidates, in the order given, which must be random. It prefers those
// that are not busy and that keep each host and zone near its even share. Those limits are soft: the
// other candidates complete the group. preferredCount counts the members that met the limits.
func SelectMembers(candidates []Candidate, size, hostCount, zoneCount int) (members []wire.Member, preferredCount int) {
	hostLimit := (size+hostCount-1)/hostCount + 1
	zoneLimit := (size + zoneCount - 1) / zoneCount
	zoneLimit += (zoneLimit + 3) / 4
	hostMemberCounts, zoneMemberCounts := map[string]int{}, map[string]int{}
	var others []wire.Member
	for _, candidate := range candidates {
		if candidate.IsBusy || hostMemberCounts[candidate.Host] >= hostLimit || zoneMemberCounts[candidate.Zone] >= zoneLimit {
			others = append(others, candidate.Member)
			continue
		}
		hostMemberCounts[candidate.Host]++
		zoneMemberCounts[candidate.Zone]++
		members = append(members, candidate.Member)
	}
	preferredCount = min(size, len(members))
	members = slices.Concat(members, others)
	return members[:min(size, len(members))], preferredCount
}

// LimitZones omits the last candidates of any zone that could have a majority of a group of up to size members, and
// so commit alone. It omits none if a zone has half of the active nodes, because the others may then be too few.
func LimitZones(candidates []Candidate, size int, nodes []wire.Node) (limited []Candidate) {
	zoneSizes, activeCount := map[string]int{}, 0
	for _, node := range nodes {
		if !node.IsDraining {
			zoneSizes[node.Zone]++
			activeCount++
		}
	}
	if slices.ContainsFunc(nodes, func(node wire.Node) bool { return 2*zoneSizes[node.Zone] >= activeCount }) {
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
