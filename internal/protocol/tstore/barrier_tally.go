package tstore

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// barrierTally holds the replies to one barrier, and decides which readers a state may answer.
//
// A read must see each entry that any member had applied before the barrier started. The first member to apply an entry
// is a leader that has committed it, or a later entry, in its own term. Or a barrier has inferred that commit, and a
// majority that has the entry has recorded the inference. Either way the entry is in the synced log, or below the floor, of
// some member of any majority. So a reader may go on once the state covers the replies of a majority. It covers a reply if:
//
//  1. the reply does not list the reader's key, or the state has its last entry or one of a later term; or
//  2. the state has what the responder has recorded as inferred, and what the leader of each term in the reply has applied.
//     No member had then applied the reply's other entries, so the read precedes them, whether or not they are committed.
//
// With rule 1 alone, a read would wait for the syncs that decide an entry. See journal/slow-disks.md.
type barrierTally struct {
	majority int
	// replies holds each member's first reply, with its keys sorted.
	replies    []*wire.BarrierReply
	replyCount int
	// acknowledged and inferred hold each member's newest value of those fields.
	acknowledged, inferred []wire.Position
	leaders                []termLeader
}

// termLeader is the applied position of the process that has led term, at some time after the start of the barrier.
type termLeader struct {
	term    uint64
	applied wire.Position
}

func newBarrierTally(m *membership) barrierTally {
	size := len(m.nodes)
	return barrierTally{majority: m.majority, replies: make([]*wire.BarrierReply, size), acknowledged: make([]wire.Position, size), inferred: make([]wire.Position, size)}
}

func (t *barrierTally) hasMajority() bool { return t.replyCount >= t.majority }

func (t *barrierTally) addReply(member int, reply *wire.BarrierReply) {
	t.acknowledged[member], t.inferred[member] = t.acknowledged[member].GetNewer(reply.Acknowledged), t.inferred[member].GetNewer(reply.Inferred)
	for _, term := range reply.LedTerms {
		if t.findLeader(term) < 0 {
			t.leaders = append(t.leaders, termLeader{term, reply.Applied.Position})
		}
	}
	if t.replies[member] == nil {
		slices.Sort(reply.Keys)
		t.replies[member] = reply
		t.replyCount++
	}
}

func (t *barrierTally) findLeader(term uint64) int {
	return slices.IndexFunc(t.leaders, func(leader termLeader) bool { return leader.term == term })
}

// listUncoveredReplies returns the replies that a state at applied covers only for the keys that they do not list.
func (t *barrierTally) listUncoveredReplies(applied wire.Position) (uncovered []*wire.BarrierReply) {
	// A state with an entry of a later term has all committed entries of term.
	mayLackAppliedEntry := func(term uint64) bool {
		leader := t.findLeader(term)
		return term >= applied.Term && (leader < 0 || applied.IsBefore(t.leaders[leader].applied))
	}
	for _, reply := range t.replies {
		if reply == nil || !applied.IsBefore(reply.Last) {
			continue
		}
		if len(reply.Terms) == 0 || applied.IsBefore(reply.Inferred) || slices.ContainsFunc(reply.Terms, mayLackAppliedEntry) {
			uncovered = append(uncovered, reply)
		}
	}
	return uncovered
}

// coversMajority takes the result of listUncoveredReplies.
func (t *barrierTally) coversMajority(uncovered []*wire.BarrierReply, reader Reader) bool {
	return t.countCovered(uncovered, reader) >= t.majority
}

func (t *barrierTally) countCovered(uncovered []*wire.BarrierReply, reader Reader) int {
	coveredCount := t.replyCount
	for _, reply := range uncovered {
		if _, isListed := slices.BinarySearch(reply.Keys, reader.Key); isListed || reply.AffectsAllKeys || reader.NeedsAllKeys {
			coveredCount--
		}
	}
	return coveredCount
}

// inferCommit returns the newest entry that a majority has acknowledged in that entry's own term, or that a member has
// recorded as such. That is Raft's commit rule, so it holds whether or not the leader has heard the acknowledgements.
func (t *barrierTally) inferCommit() wire.Position {
	newestTerm := slices.MaxFunc(t.acknowledged, comparePositions).Term
	inNewestTerm := slices.DeleteFunc(slices.Clone(t.acknowledged), func(position wire.Position) bool { return position.Term != newestTerm })
	return t.getMajorityPosition(inNewestTerm).GetNewer(slices.MaxFunc(t.inferred, comparePositions))
}

// getRecordedCommit returns the newest inferred commit that a majority has recorded. Only that may be applied.
func (t *barrierTally) getRecordedCommit() wire.Position { return t.getMajorityPosition(t.inferred) }

// getMajorityPosition returns the newest position that a majority of the group has reached in positions, or zero.
func (t *barrierTally) getMajorityPosition(positions []wire.Position) wire.Position {
	if len(positions) < t.majority {
		return wire.Position{}
	}
	return slices.SortedFunc(slices.Values(positions), comparePositions)[len(positions)-t.majority]
}

func comparePositions(first, second wire.Position) int {
	return cmp.Or(cmp.Compare(first.Term, second.Term), cmp.Compare(first.Index, second.Index))
}
