package tstore

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A leader takes samplesPerPeriod samples at random times in each samplePeriod. A member serves about one slot a
	// second, so the leader sees a blocked member more often than a reader does.
	samplePeriod     = idleHeartbeatInterval
	samplesPerPeriod = 2
	// A sample is pingsPerSample pings to each member, pingSpacing apart, so that a random loss is no outage.
	pingsPerSample = 2
	pingSpacing    = 5 * time.Millisecond
	sampleTimeout  = time.Second
	// A group counts as probed once one member in probedDivisor has returned from an outage. After a fixed block, few do.
	probedDivisor = 4
	// The next probedEpochCount groups have one member for each slot, and do not rotate early. So an attacker can
	// force one further rotation in that many epochs.
	probedEpochCount = 3
	// No attacker can block a majority that is over 1/maxBlockedDivisor of the roster.
	maxBlockedDivisor = 4
)

// outageSampler lets the leader of a group that spans sites notice an attacker who blocks one set of nodes after
// another, and times reads to find the members. With a member for each site and slot, that takes a ninth of the time
// that it takes in one data center, and less than an epoch. So the group rotates early, and its successors give up
// that preference. See journal/distance.md.
type outageSampler struct {
	*membership
	raft *raftNode

	nextPeriodAt time.Duration
	// scores is indexed by member. It counts the samples in which a member lost every ping, less those in which it lost some.
	// A lossy network thus lowers it.
	scores []int
	// isProbed stays set once many members have had an outage, and have returned from it.
	isProbed bool
}

// getSuccessorEpochCount returns the wire.Descriptor.ProbedEpochCount of this group's successor.
func (s *outageSampler) getSuccessorEpochCount() uint8 {
	if s.isProbed {
		return probedEpochCount
	}
	return max(s.descriptor.ProbedEpochCount, 1) - 1
}

// scheduleSamples must be called at least once in each samplePeriod while this member leads.
func (s *outageSampler) scheduleSamples() {
	now := s.endpoint.Clock.Now()
	if now < s.nextPeriodAt || s.majority*maxBlockedDivisor > s.endpoint.GetRosterSize() {
		return
	}
	if s.endpoint.RoundTrip.SpansSites(s.nodes, len(s.nodes)*3/4) {
		s.nextPeriodAt = now + samplePeriod
		for range samplesPerPeriod {
			s.endpoint.Clock.RunAfter(s.endpoint.DrawDuration(samplePeriod), s.takeSample)
		}
	}
}

func (s *outageSampler) takeSample() {
	// Congestion loses packets too, and a rotation would add to it.
	if s.isRetired || !s.raft.isLeader() || s.endpoint.GetBackoff() > 0 {
		return
	}
	clock, replyCounts := s.endpoint.Clock, make([]int, len(s.nodes))
	race := &rpc.Race{Class: wire.ClassBackground, Delay: sampleTimeout, Deadline: clock.Now() + sampleTimeout}
	race.OnTimeout = func() { s.recordSample(replyCounts) }
	race.RunRound = func(int) {
		for index := range pingsPerSample {
			clock.RunAfter(time.Duration(index)*pingSpacing, func() {
				for member, node := range s.nodes {
					race.Poll(node, &wire.PingRequest{}, func(wire.Value) { replyCounts[member]++ })
				}
			})
		}
	}
	s.endpoint.StartRace(race)
}

// recordSample ignores a sample without a majority, in which the outage was probably this member's own.
func (s *outageSampler) recordSample(replyCounts []int) {
	completeCount := 0
	for _, count := range replyCounts {
		if count == pingsPerSample {
			completeCount++
		}
	}
	if completeCount < s.majority {
		return
	}
	returnedCount := 0
	for member, count := range replyCounts {
		switch {
		case count == 0:
			s.scores[member]++
		case count < pingsPerSample:
			s.scores[member]--
		case s.scores[member] > 0:
			returnedCount++
		}
	}
	s.isProbed = s.isProbed || returnedCount*probedDivisor >= len(s.nodes)
}
