package tstore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// canRetainMember reports that the successor needs every node of the roster, and that this group has them all. A member
// that does not answer may then stay a member, as if it lagged: no quorum changes, and the successor is not established
// without it. That replaces no unhealthy member, so only a scheduled rotation does it.
func (g *group) canRetainMember() bool {
	roster := g.store.directory.Catalog.Roster
	return len(g.nodes) > g.majority && g.getMinSuccessorSize() == len(g.nodes) && len(roster.Nodes) == len(g.nodes) &&
		len(excludeNodes(g.nodes, roster.Order...)) == 0 && g.isRotationScheduled()
}

// findRetainedMember returns the one member that probed lacks. A running member that declined the probe may have
// no space for a second state. Without the only member outside a critical zone, the group must go on refusing writes.
func (g *group) findRetainedMember(probed []wire.Member) (_ wire.Member, isRetained bool) {
	missingNodes := excludeNodes(g.nodes, (&wire.Descriptor{Members: probed}).GetNodes()...)
	if len(missingNodes) != 1 || !g.isLeader() {
		return wire.Member{}, false
	}
	missingIndex := g.descriptor.FindMember(missingNodes[0])
	_, lacksOutsideMember := g.findExclusiveZone(func(member int) bool { return member != missingIndex })
	isSilent := missingIndex != g.selfIndex && g.leader.members[missingIndex].heardAt < g.endpoint.Clock.Now()-missingTimeout
	return g.descriptor.Members[missingIndex], isSilent && !lacksOutsideMember
}
