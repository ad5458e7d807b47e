package tstore

import (
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// joinedNodeTimeout is how long a group probes an added node before it rotates without it.
const joinedNodeTimeout = 2 * missingTimeout

func (g *group) needsEveryActiveNode() bool {
	return g.getMinSuccessorSize() == len(g.directory.Catalog.Roster.Order)
}

// canRetainMember reports that the successor needs every active node, and has a majority without one. A member
// that does not answer may then stay a member, as if it lagged: the successor has its full quorums, and is not established
// without it. That replaces no unhealthy member, so only a scheduled rotation does it.
func (g *group) canRetainMember() bool {
	return g.needsEveryActiveNode() && g.getMinSuccessorSize() > 2 && g.isRotationScheduled()
}

// completeSuccessor takes all active nodes but one, and returns the members of the successor, or nil. A running member
// that declined the probe may have no space for a second state. A node outside this group has no known incarnation,
// so the successor omits it, unless it would then be smaller than this group.
func (g *group) completeSuccessor(probed []wire.Member) (members []wire.Member, retainedCount int) {
	missingNodes := excludeNodes(g.directory.Catalog.Roster.Order, (&wire.Descriptor{Members: probed}).GetNodes()...)
	if len(missingNodes) != 1 || !g.raft.isLeader() || len(probed) != g.getMinSuccessorSize()-1 || !g.canRetainMember() {
		return nil, 0
	}
	switch now, missingIndex := g.endpoint.Clock.Now(), g.descriptor.FindMember(missingNodes[0]); {
	case missingIndex >= 0:
		if g.leader.isMissing(missingIndex) {
			return append(probed, g.descriptor.Members[missingIndex]), 1
		}
	case g.rotation.joinedNodeDeadline == 0:
		g.rotation.joinedNodeDeadline = now + joinedNodeTimeout
	case now >= g.rotation.joinedNodeDeadline && len(probed) >= len(g.nodes):
		return probed, 0
	}
	return nil, 0
}
