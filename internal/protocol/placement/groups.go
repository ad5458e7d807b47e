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
