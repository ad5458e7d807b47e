package tstore

import (
	"slices"
	"time"
)

// getDistantBarrierInterval returns the least interval between the barriers of a member whose nearest majority is at
// distance. Each site runs barriers of its own, so they must be rarer than in one data center. The mean wait for one,
// together with localLatency for the hops within the site, adds a fifth of distance to a read.
func getDistantBarrierInterval(distance time.Duration) time.Duration {
	const localLatency, minInterval = 2 * time.Millisecond, 8 * time.Millisecond
	if distance == 0 {
		return 0
	}
	return max(2*(distance/5-localLatency), minInterval)
}

// askFirstMembers sends the first round of b, which needs count other members.
//
// If the majority is distant, the members of this site have time to spare. So they are asked only about once in each
// round trip of the others, for all barriers that have started meanwhile. That is as if the request of each of those
// barriers had been delayed: it leaves after their start, and names a state that their readers will have.
func (b *barrier) askFirstMembers(count int) {
	q := b.queue
	distance := q.selector.getMajorityDistance()
	if distance == 0 || q.prober.isSuspended() {
		b.askMembers(count, false)
		return
	}
	if !q.descriptor.AllowsNearMembers() {
		b.holdUntil = q.endpoint.Clock.Now() + distance
	}
	b.siteMembers = q.selector.listSiteMembers()
	others := q.selector.orderMembers(b.isAsked, func(member int) bool { return !slices.Contains(b.siteMembers, member) })
	for _, member := range others[:min(count-len(b.siteMembers), len(others))] {
		b.askMember(member)
	}
	// Readers that this member's own log blocks will need the leader. Asking it only after the majority would cost a second round trip.
	uncovered := b.tally.listUncoveredReplies(q.machine.getApplied())
	isBlocked := func(reader Reader) bool { return b.tally.countCovered(uncovered, reader) == 0 }
	if leader := q.election.leaderIndex; !b.isAsked[leader] && !slices.Contains(b.siteMembers, leader) && slices.ContainsFunc(b.readers, isBlocked) {
		b.askMember(leader)
	}
	q.scheduleSiteRequests(b, distance)
}

// scheduleSiteRequests has the members of this site answer b before those at distance do.
func (q *readQueue) scheduleSiteRequests(b *barrier, distance time.Duration) {
	q.siteBatcher.Interval = distance*7/8 - 2*q.endpoint.RoundTrip.Excess.GetMean()
	q.siteBatcher.Add(b)
}

// askSiteMembers passes the replies to the requests of the newest of barriers to all of them.
func (q *readQueue) askSiteMembers(barriers []*barrier) {
	defer q.siteBatcher.FinishBatch()
	if barriers = slices.DeleteFunc(barriers, func(b *barrier) bool { return !b.race.IsRunning() }); len(barriers) == 0 {
		return
	}
	newest := barriers[len(barriers)-1]
	for _, member := range newest.siteMembers {
		newest.askMemberFor(barriers, member)
	}
}
