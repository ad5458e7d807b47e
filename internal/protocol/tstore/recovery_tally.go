package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DefaultSmallClusterLimit is the least roster of which 10% is a node. From there on, a blocked member must not prevent a recovery.
const DefaultSmallClusterLimit = 10

// recoveryTally counts the replies of one recovery round.
type recoveryTally struct {
	*membership
	// missingNodes have not replied. blankNodes have replied from another disk than the descriptor's.
	missingNodes, blankNodes  []wire.NodeID
	replyCount, requiredCount int
	highestTerm               uint64
	newest, committed         wire.Position
	// logEnds has RecoveryReply.Last of the members that are not blank. currentCount counts RecoveryReply.IsCurrent.
	logEnds               []wire.Position
	currentCount          int
	hasUnverifiedRecovery bool
}

// newRecoveryTally expects replies from the members. A group of one expects them from the whole roster: its
// disk may date from before the cluster grew, and no other member can tell it so.
func newRecoveryTally(m *membership) *recoveryTally {
	tally := &recoveryTally{membership: m, missingNodes: slices.Clone(m.nodes), requiredCount: m.quorums.Recovery}
	if len(m.nodes) == 1 {
		for _, node := range m.directory.Catalog.Roster.Nodes {
			if node.ID != m.endpoint.Self {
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
	t.committed, t.hasUnverifiedRecovery = t.committed.GetNewer(reply.Committed), t.hasUnverifiedRecovery || reply.HasUnverifiedRecovery
	if reply.IsCurrent {
		t.currentCount++
	}
	if member := t.descriptor.FindMember(node); member >= 0 && reply.Disk != t.descriptor.Members[member].Disk {
		t.blankNodes = append(t.blankNodes, node)
	} else if member >= 0 {
		t.logEnds = append(t.logEnds, reply.Last)
	}
}

// isVerified reports that every majority has a current member that has replied. No number of old disks can then hide a committed entry.
func (t *recoveryTally) isVerified() bool {
	return t.currentCount > len(t.nodes)-t.majority
}

// hasOldDisk reports that the replies leave too few members that can have an entry which a quorum is known to have synced.
func (t *recoveryTally) hasOldDisk() bool {
	countPossibleHolders := func(entry wire.Position) int {
		return len(t.nodes) - len(slices.DeleteFunc(slices.Clone(t.logEnds), func(end wire.Position) bool { return !end.IsBefore(entry) }))
	}
	firstEntry := wire.Position{Term: wire.InitialPosition.Term, Index: wire.InitialPosition.Index + 1}
	lacksCommittedEntry := !t.committed.IsBefore(firstEntry) && countPossibleHolders(t.committed) < t.majority
	lacksFirstEntry := t.isEstablished() && countPossibleHolders(firstEntry) < t.quorums.Handover
	return lacksCommittedEntry || lacksFirstEntry
}

// needsAllMembers takes a round that relies on disks alone, and reports that the cluster is small or a disk is old. The
// first group of a cluster or a reset starts with a recovery, so it is exempt until a reply has an entry.
func (t *recoveryTally) needsAllMembers() bool {
	isNew := len(t.descriptor.PredecessorNodes) == 0 && !wire.InitialPosition.IsBefore(t.newest)
	isSmall := len(t.directory.Catalog.Roster.Order) < t.config.SmallClusterLimit
	return isSmall && !isNew || t.hasOldDisk()
}

// hasQuorum requires a majority for a verified round. Any other needs majority + k replies, and counts at most k blank
// ones. Each of waivedNodes counts as an intact reply, provided that a majority and all other members have replied.
func (t *recoveryTally) hasQuorum(waivedNodes []wire.NodeID) bool {
	if t.isVerified() && len(t.nodes) > 1 {
		return t.replyCount >= t.majority
	}
	waivedCount := len(t.missingNodes)
	if len(excludeNodes(t.missingNodes, waivedNodes...)) > 0 {
		if t.needsAllMembers() {
			return false
		}
		waivedNodes, waivedCount = nil, 0
	}
	excessBlankCount := max(0, len(excludeNodes(t.blankNodes, waivedNodes...))-t.quorums.RollbackLimit)
	return t.replyCount >= t.majority && t.replyCount+waivedCount-excessBlankCount >= t.requiredCount
}

func (t *recoveryTally) listAwaitedNodes() []wire.NodeID {
	if len(t.blankNodes) > t.quorums.RollbackLimit {
		return slices.Concat(t.missingNodes, t.blankNodes)
	}
	return t.missingNodes
}
