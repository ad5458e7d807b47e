package hedging

import "time"

const (
	// repliesPerLoss replies cancel one loss, so a flooded node that answers some requests stays suspected.
	repliesPerLoss = 4
	// confirmedLossScore takes two losses, which one brief silence does not cause.
	confirmedLossScore = 2 * repliesPerLoss
	maxLossScore       = 4 * repliesPerLoss
	// minLossInterval separates the first two losses that count.
	minLossInterval = 250 * time.Millisecond
	// In a larger cluster each node is asked less often, so the durations are multiplied by one for each
	// nodesPerFactor nodes, up to maxFactor.
	nodesPerFactor, maxFactor = 256, 8
)

// Suspicion remembers the nodes that leave requests unanswered: for 2 s after one loss, and twice as long after each
// further one, up to 16 s. It must only order candidates and never exclude one, so that a wrong suspicion costs no answer.
type Suspicion[Node comparable] struct {
	// NodeCount is the size of the cluster.
	NodeCount int
	suspects  map[Node]suspect
}

type suspect struct {
	lossScore int
	until     time.Duration
	// nextLossAt is the earliest time at which a lost request was sent that raises lossScore again.
	nextLossAt time.Duration
}

// RecordReply ends the suspicion of node, unless it stays confirmed.
func (s *Suspicion[Node]) RecordReply(node Node) {
	state := s.suspects[node]
	if state.lossScore--; state.lossScore <= 0 {
		delete(s.suspects, node)
		return
	}
	if state.lossScore < confirmedLossScore {
		state.until, state.nextLossAt = 0, 0
	}
	s.suspects[node] = state
}

// RecordLoss counts a request that node has not answered in time.
func (s *Suspicion[Node]) RecordLoss(node Node, sentAt time.Duration) {
	state := s.suspects[node]
	if sentAt < state.nextLossAt {
		return
	}
	state.lossScore = min(state.lossScore+repliesPerLoss, maxLossScore)
	factor := min(max(s.NodeCount/nodesPerFactor, 1), maxFactor)
	state.until = sentAt + time.Duration(factor)*time.Second<<(state.lossScore/repliesPerLoss)
	if state.nextLossAt = state.until; state.lossScore < confirmedLossScore {
		state.nextLossAt = sentAt + minLossInterval
	}
	if s.suspects == nil {
		s.suspects = map[Node]suspect{}
	}
	s.suspects[node] = state
}

// IsSuspected reports whether node has recently lost a request.
func (s *Suspicion[Node]) IsSuspected(node Node, now time.Duration) bool {
	return now < s.suspects[node].until
}

// IsConfirmed reports whether node is suspected for at least two losses.
func (s *Suspicion[Node]) IsConfirmed(node Node, now time.Duration) bool {
	return s.IsSuspected(node, now) && s.suspects[node].lossScore >= confirmedLossScore
}

// ClearSuspects forgets every loss.
func (s *Suspicion[Node]) ClearSuspects() { clear(s.suspects) }
