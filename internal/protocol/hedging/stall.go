package hedging

import "time"

// callsPerNode sizes the stall detector and the throttle, for each node that the client uses.
const callsPerNode = 3

// The first overdue call loses its privilege after maxStalledFailureCount failures. Its wide rounds are for silent nodes.
const maxStalledFailureCount = 2

// stallDetector keeps concurrent calls from each repeating the same search for a node that answers. A call is overdue once it
// has waited for its hedge delay with no result for any call. While limit calls are overdue, the first of them keeps its schedule,
// and all others share one probe in each interval. The next result ends the stall for all.
//
// It counts only calls in progress, so it remembers no pause or outage. It acts within a second, whereas the throttle needs
// timeouts or the nodes' survey.
type stallDetector struct {
	limit, overdueCount int
	// generation counts the results. A stallTicket of an earlier one is void.
	generation                int
	lastResultAt, nextProbeAt time.Duration
}

// stallTicket is the rank of a call among the overdue ones, from 1.
type stallTicket struct{ generation, rank int }

func (s *stallDetector) isCounted(ticket stallTicket) bool {
	return ticket.rank > 0 && ticket.generation == s.generation
}

func (s *stallDetector) addCall(ticket *stallTicket) {
	if !s.isCounted(*ticket) {
		s.overdueCount++
		*ticket = stallTicket{s.generation, s.overdueCount}
	}
}

func (s *stallDetector) removeCall(ticket stallTicket) {
	if s.isCounted(ticket) {
		s.overdueCount--
	}
}

// needsProbe reports whether the call of ticket may start an attempt only from nextProbeAt on.
func (s *stallDetector) needsProbe(ticket stallTicket, failureCount int) bool {
	keepsSchedule := s.isCounted(ticket) && ticket.rank == 1 && failureCount < maxStalledFailureCount
	return s.overdueCount >= s.limit && !keepsSchedule
}

// recordResult counts an answer or an error. Either shows that a node has had the capacity to process a request.
func (s *stallDetector) recordResult(now time.Duration) {
	s.generation, s.overdueCount, s.lastResultAt, s.nextProbeAt = s.generation+1, 0, now, 0
}
