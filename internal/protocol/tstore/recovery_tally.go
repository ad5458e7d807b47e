package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// recoveryTally counts the replies of one recovery round.
type recoveryTally struct {
	group *group
	// missingNodes have not replied. blankNodes have replied from another disk than the descriptor's.
	missingNodes, blankNodes  []wire.NodeID
	replyCount, requiredCount int
	highestTerm               uint64
	newest                    wire.Position
}

// newRecoveryTally expects replies from the members. A group of one expects them from the whole roster: its
// disk may date from before the cluster grew, and no other member can tell it so.
func (g *group) newRecoveryTally() *recoveryTally {
	tally := &recoveryTally{group: g, missingNodes: slices.Clone(g.nodes), requiredCount: g.quorums.Recovery}
	if len(g.nodes) == 1 {
		for _, node := range g.store.directory.Catalog.Roster.Nodes {
			if node.ID != g.endpoint.Self {
				tally.missingNodes = append(tally.missingNodes, node.ID)
				tally.requiredCount++
			}
		}
	}
	return tally
}

// addReply counts the first reply of each node.
func (t *recoveryTally) addReply(node wire.NodeID, reply *wire.RecoveryReply) {
	if !slices.Contains(t.missingNodes, node) {
		return
	}
	t.missingNodes = excludeNodes(t.missingNodes, node)
	t.replyCount++
	t.highestTerm, t.newest = max(t.highestTerm, reply.Term), t.newest.GetNewer(reply.Last)
	if member := t.group.descriptor.FindMember(node); member >= 0 && reply.Disk != t.group.descriptor.Members[member].Disk {
		t.blankNodes = append(t.blankNodes, node)
	}
}

// hasQuorum requires majority + k replies, and counts at most k blank ones. Each of waivedNodes counts as an
// intact reply, provided that a majority has replied.
func (t *recoveryTally) hasQuorum(waivedNodes []wire.NodeID) bool {
	waivedCount := len(t.missingNodes) - len(excludeNodes(t.missingNodes, waivedNodes...))
	excessBlankCount := max(0, len(excludeNodes(t.blankNodes, waivedNodes...))-t.group.quorums.RollbackLimit)
	return t.replyCount >= t.group.majority && t.replyCount+waivedCount-excessBlankCount >= t.requiredCount
}

func (t *recoveryTally) listAwaitedNodes() []wire.NodeID {
	if len(t.blankNodes) > t.group.quorums.RollbackLimit {
		return slices.Concat(t.missingNodes, t.blankNodes)
	}
	return t.missingNodes
}

func excludeNodes(nodes []wire.NodeID, excluded ...wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.NodeID) bool { return slices.Contains(excluded, node) })
}
