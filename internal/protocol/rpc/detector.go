package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	minLossTimeout = 250 * time.Millisecond
	// maxRoundTripsPerReply allows for a distant peer that makes calls of its own before it replies, and hedges them.
	maxRoundTripsPerReply = 6
	// A peer is suspected for suspicionUnit after one lost request, and twice as long after each further one.
	suspicionUnit = time.Second
	maxLossScore  = 4 * repliesPerLoss
	// In a larger cluster a node calls each peer less often, so it multiplies those times by one for each
	// nodesPerSuspicionUnit nodes, up to maxSuspicionFactor.
	nodesPerSuspicionUnit, maxSuspicionFactor = 256, 8
	// repliesPerLoss replies cancel one loss, so a flooded peer that answers some requests stays suspected.
	repliesPerLoss = 4
	// confirmedLossScore takes two losses, which one brief silence does not cause.
	confirmedLossScore = 2 * repliesPerLoss
)

// detector suspects the peers that leave requests unanswered. Suspicion only orders candidates and never
// excludes one, so a wrong suspicion costs no answer. The loss timeout grows with the measured round trip,
// so a node that is slow itself does not suspect everyone. It needs no timer: queries expire old calls.
type detector struct {
	watched   []*call
	suspects  map[wire.NodeID]suspicion
	nodeCount int
}

type suspicion struct {
	lossScore int
	until     time.Duration
	// nextLossAt is the earliest time at which a lost request was sent that raises lossScore again.
	nextLossAt time.Duration
}

func (d *detector) recordReply(peer wire.NodeID) {
	state, isKnown := d.suspects[peer]
	if !isKnown {
		return
	}
	if state.lossScore--; state.lossScore <= 0 {
		delete(d.suspects, peer)
		return
	}
	if state.lossScore < confirmedLossScore {
		state.until, state.nextLossAt = 0, 0
	}
	d.suspects[peer] = state
}

func (d *detector) recordLoss(peer wire.NodeID, sentAt time.Duration) {
	state := d.suspects[peer]
	if sentAt < state.nextLossAt {
		return
	}
	state.lossScore = min(state.lossScore+repliesPerLoss, maxLossScore)
	factor := min(max(d.nodeCount/nodesPerSuspicionUnit, 1), maxSuspicionFactor)
	state.until = sentAt + time.Duration(factor)*suspicionUnit<<(state.lossScore/repliesPerLoss)
	if state.nextLossAt = state.until; state.lossScore < confirmedLossScore {
		state.nextLossAt = sentAt + minLossTimeout
	}
	d.suspects[peer] = state
}

// SetRoster replaces the set of peers.
func (e *Endpoint) SetRoster(nodes []wire.Node) {
	e.detector.nodeCount = len(nodes)
	e.Network.SetRoster(nodes)
}

func (e *Endpoint) watchCall(request *call) {
	e.expireCalls(request.sentAt)
	request.isWatched = true
	e.detector.watched = append(e.detector.watched, request)
}

func (e *Endpoint) expireCalls(now time.Duration) {
	d := &e.detector
	sentBefore := now - max(minLossTimeout, 3*e.RoundTrip.GetTimeout()) - maxRoundTripsPerReply*e.RoundTrip.GetBase()
	for len(d.watched) > 0 && (d.watched[0].isAnswered || d.watched[0].sentAt < sentBefore) {
		request := d.watched[0]
		d.watched[0], d.watched = nil, d.watched[1:]
		request.isWatched = false
		if e.health.recordOutcome(now, request.to, !request.isAnswered); request.isAnswered {
			continue
		}
		d.recordLoss(request.to, request.sentAt)
		// An impaired node's losses say nothing about its peers. Its suspicions would scatter its reads over
		// members outside their time slots, at the cost of a barrier each.
		if now < e.health.impairedUntil {
			clear(d.suspects)
		}
		if request.onReply == nil {
			delete(e.calls, request.id)
		}
	}
}

// IsSuspected reports whether peer has recently left a request unanswered.
func (e *Endpoint) IsSuspected(peer wire.NodeID) bool {
	now := e.Clock.Now()
	e.expireCalls(now)
	return now < e.detector.suspects[peer].until
}

// OrderCandidates returns a copy of nodes that starts at index first and wraps, with suspected nodes last.
func (e *Endpoint) OrderCandidates(nodes []wire.NodeID, first int) []wire.NodeID {
	return e.orderByLossScore(nodes, first, 0)
}

// OrderSharedCandidates is OrderCandidates for a choice that all nodes should make alike. It takes two losses to
// move a node, because after a brief silence only some nodes have seen one.
func (e *Endpoint) OrderSharedCandidates(nodes []wire.NodeID, first int) []wire.NodeID {
	return e.orderByLossScore(nodes, first, confirmedLossScore)
}

func (e *Endpoint) orderByLossScore(nodes []wire.NodeID, first, minLossScore int) []wire.NodeID {
	now := e.Clock.Now()
	e.expireCalls(now)
	ordered := make([]wire.NodeID, 0, len(nodes))
	var suspected []wire.NodeID
	for offset := range nodes {
		node := nodes[(first+offset)%len(nodes)]
		if state := e.detector.suspects[node]; now < state.until && state.lossScore >= minLossScore {
			suspected = append(suspected, node)
		} else {
			ordered = append(ordered, node)
		}
	}
	return append(ordered, suspected...)
}
