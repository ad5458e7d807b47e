package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// DefaultSmallClusterLimit is the least roster of which 10% is a node. From there on, a blocked member must not prevent a recovery.
const DefaultSmallClusterLimit = 10

// maxWitnessCount bounds the nodes outside its group that one round asks.
const maxWitnessCount = 37

// recoveryTally counts the replies of one recovery round.
type recoveryTally struct {
	*membership
	// missingNodes have not replied. blankNodes have replied from another disk than the descriptor's.
	missingNodes, blankNodes []wire.NodeID
	// replyCount counts members. Up to spareWitnessCount of the other nodes need not reply.
	replyCount, spareWitnessCount int
	highestTerm                   uint64
	newest, committed             wire.Position
	// logEnds has RecoveryReply.Last of the members that are not blank. currentCount counts RecoveryReply.IsCurrent.
	logEnds               []wire.Position
	currentCount          int
	hasUnverifiedRecovery bool
	// usesWaiver is set at the end of a round that has a quorum only by a waiver.
	usesWaiver bool
}

// newRecoveryTally expects replies from the members, and from the witnesses of a growth.
func newRecoveryTally(m *membership) *recoveryTally {
	tally := &recoveryTally{membership: m}
	witnesses := m.drawWitnesses()
	// A group of one has no other source.
	if len(m.nodes) > 1 {
		tally.spareWitnessCount = m.countSpareWitnesses(witnesses)
	}
	if unknown, exists := m.directory.FindUnknownNode(); exists {
		witnesses, tally.spareWitnessCount = append(witnesses, unknown), 0
	}
	tally.missingNodes = slices.Concat(m.nodes, witnesses)
	return tally
}

// drawWitnesses returns other nodes if the cluster has outgrown this group, so that a whole quorum of its members is within
// the cluster's k. Their disks may all precede the growth, and only another node can then name the later group.
func (m *membership) drawWitnesses() []wire.NodeID {
	if len(m.nodes) > 1 && m.quorums.Recovery > m.directory.GetGrownRollbackLimit() {
		return nil
	}
	witnesses := excludeNodes(wire.ListNodeIDs(m.directory.Catalog.Roster.Nodes), m.nodes...)
	if len(witnesses) > maxWitnessCount {
		m.endpoint.Random.Shuffle(len(witnesses), func(first, second int) { witnesses[first], witnesses[second] = witnesses[second], witnesses[first] })
	}
	return witnesses[:min(len(witnesses), maxWitnessCount)]
}

// countSpareWitnesses returns the number of witnesses that need not reply: a minority of the active ones, or else the 10% that may
// be blocked. A node that has yet to join may never have run, so its reply says nothing about the groups of the silent ones.
func (m *membership) countSpareWitnesses(witnesses []wire.NodeID) int {
	activeCount := len(witnesses) - len(excludeNodes(witnesses, m.directory.Catalog.Roster.Order...))
	return min(max((activeCount-1)/2, (len(witnesses)+9)/10), max(0, len(witnesses)-1)/2)
}

// addReply counts the first reply of each node.
func (t *recoveryTally) addReply(node wire.NodeID, reply *wire.RecoveryReply) {
	if !slices.Contains(t.missingNodes, node) {
		return
	}
	t.missingNodes = excludeNodes(t.missingNodes, node)
	member := t.descriptor.FindMember(node)
	if member < 0 {
		return
	}
	t.replyCount++
	t.highestTerm, t.newest = max(t.highestTerm, reply.Term), t.newest.GetNewer(reply.Last)
	t.committed, t.hasUnverifiedRecovery = t.committed.GetNewer(reply.Committed), t.hasUnverifiedRecovery || reply.HasUnverifiedRecovery
	if reply.IsCurrent {
		t.currentCount++
	}
	if reply.Disk != t.descriptor.Members[member].Disk {
		t.blankNodes = append(t.blankNodes, node)
	} else {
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
	waivedCount, requiredNodes := len(t.nodes)-t.replyCount, excludeNodes(t.missingNodes, waivedNodes...)
	missingWitnessCount := len(excludeNodes(requiredNodes, t.nodes...))
	if missingWitnessCount > t.spareWitnessCount {
		return false
	}
	if lacksMember := len(requiredNodes) > missingWitnessCount; lacksMember {
		if t.needsAllMembers() {
			return false
		}
		waivedNodes, waivedCount = nil, 0
	}
	excessBlankCount := max(0, len(excludeNodes(t.blankNodes, waivedNodes...))-t.quorums.RollbackLimit)
	return t.replyCount >= t.majority && t.replyCount+waivedCount-excessBlankCount >= t.quorums.Recovery
}

func (t *recoveryTally) listAwaitedNodes() []wire.NodeID {
	if len(t.blankNodes) > t.quorums.RollbackLimit {
		return slices.Concat(t.missingNodes, t.blankNodes)
	}
	return t.missingNodes
}
