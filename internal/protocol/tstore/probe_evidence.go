package tstore

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A member counts as probed once minWitnessCount others have reported it. A witness may have lost the packets itself.
	minWitnessCount = 3
	// A group counts as probed once one member in probedDivisor does.
	probedDivisor = 4
	// The next probedEpochCount groups take no advantage of distances, and do not rotate early. So an attacker can
	// force one further rotation in that many epochs.
	probedEpochCount = 3
	// No attacker can block a majority that is over 1/maxBlockedDivisor of the roster.
	maxBlockedDivisor = 4
)

// lossWitness lists the members whose packet loss could have shown in the latency of a read across sites.
//
// Such a read takes one round trip only if the member of its site, and enough of the nearest majority, answer. That lets an
// attacker who makes changing sets of nodes lose packets find the group within an epoch. But each of the attacker's reads
// runs a barrier, which tests all members of that site, and so gives the group more evidence than the attacker gets.
// A fixed block gives none, because its members do not answer again. See journal/probing-across-sites.md.
type lossWitness struct {
	*membership
	// silentMembers have lost a request. Their next reply moves them to lossyMembers.
	silentMembers []int
	// lossyMembers is the value of wire.RaftMessage.LossyMembers. It only grows.
	lossyMembers []uint8
}

func (w *lossWitness) isNeeded() bool {
	return w.majority*maxBlockedDivisor <= w.endpoint.GetRosterSize() && w.endpoint.RoundTrip.SpansSites(w.nodes, len(w.nodes)*3/4)
}

// watchBarrier must be called when b hedges, and when it has a majority. Only the first call counts.
func (w *lossWitness) watchBarrier(b *barrier) {
	if b.race.OnLoss != nil || !w.isNeeded() {
		return
	}
	isRevealing := w.selectRevealingPeers(b)
	b.race.OnLoss = func(node wire.NodeID) {
		// Congestion loses packets too, and a rotation would add to it.
		if isRevealing(node) && w.endpoint.GetBackoff() == 0 {
			w.recordLoss(slices.Index(w.nodes, node))
		}
	}
}

// selectRevealingPeers returns a predicate for the peers whose loss of a request of b counts. Single losses between sites
// are common, and the spares hide them. So distant members count only if b has lacked its nearest majority.
func (w *lossWitness) selectRevealingPeers(b *barrier) func(wire.NodeID) bool {
	var unanswered []wire.NodeID
	replyCount, hasDistantReply, roundTrip, distance := 0, false, &w.endpoint.RoundTrip, b.queue.selector.getMajorityDistance()
	for member, node := range w.nodes {
		switch {
		case !b.isAsked[member] || !roundTrip.IsWithin(node, distance):
		case b.tally.replies[member] != nil:
			replyCount, hasDistantReply = replyCount+1, hasDistantReply || !roundTrip.IsNear(node)
		default:
			unanswered = append(unanswered, node)
		}
	}
	if replyCount >= w.majority {
		return roundTrip.IsNear
	}
	// Without a distant reply, this node or a link between the sites has failed.
	return func(node wire.NodeID) bool { return hasDistantReply && slices.Contains(unanswered, node) }
}

func (w *lossWitness) recordLoss(member int) {
	if !slices.Contains(w.silentMembers, member) && !slices.Contains(w.lossyMembers, uint8(member)) {
		w.silentMembers = append(w.silentMembers, member)
	}
}

func (w *lossWitness) recordReply(member int) {
	if index := slices.Index(w.silentMembers, member); index >= 0 {
		w.silentMembers, w.lossyMembers = slices.Delete(w.silentMembers, index, index+1), append(w.lossyMembers, uint8(member))
	}
}

// lossReports holds the last wire.RaftMessage.LossyMembers that a leader has received from each member.
type lossReports [][]uint8

// isProbed ignores the members that are set in hasRestarted, which explains their losses. It also ignores the report of the
// member that most others report, because a member with a bad link reports everyone.
func (r lossReports) isProbed(hasRestarted []bool) bool {
	witnessCounts := make([]int, len(r))
	for member := range r {
		for _, lossyMembers := range r {
			if slices.Contains(lossyMembers, uint8(member)) {
				witnessCounts[member]++
			}
		}
	}
	probedCount := 0
	for member, witnessCount := range witnessCounts {
		if witnessCount == minWitnessCount && slices.Contains(r[slices.Index(witnessCounts, slices.Max(witnessCounts))], uint8(member)) {
			witnessCount--
		}
		if witnessCount >= minWitnessCount && !hasRestarted[member] {
			probedCount++
		}
	}
	return probedCount*probedDivisor >= len(r)
}
