package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	minLossTimeout = 250 * time.Millisecond
	// maxRoundTripsPerReply allows for a distant peer that makes calls of its own before it replies, and hedges them.
	maxRoundTripsPerReply = 6
)

// detector suspects the peers that leave requests unanswered. Suspicion only orders candidates and never
// excludes one, so a wrong suspicion costs no answer. The loss timeout grows with the measured round trip,
// so a node that is slow itself does not suspect everyone. It needs no timer: queries expire old calls.
type detector struct {
	hedging.Suspicion[wire.NodeID]
	watched     []*call
	silentZones silentZones
}

func (e *Endpoint) getLossTimeout() time.Duration {
	return max(minLossTimeout, 3*e.RoundTrip.Excess.GetTimeout()) + maxRoundTripsPerReply*e.RoundTrip.GetBase() + e.GetBackoff()
}

// getExtraTimeout returns what getLossTimeout does not allow for: the queues of the peer's own calls, and the part of its
// distance above the typical one. That counts twice, because a first contact needs a handshake.
func (e *Endpoint) getExtraTimeout(request *call) time.Duration {
	timeout := 2 * max(0, request.distance-e.RoundTrip.GetTypicalDistance())
	if request.latency != &e.RoundTrip.Excess {
		timeout += e.GetQueueAllowance()
	}
	return timeout
}

func (e *Endpoint) watchCall(request *call) {
	e.expireCalls(request.sentAt)
	e.recordZoneRequest(request)
	request.isWatched = true
	e.detector.watched = append(e.detector.watched, request)
}

func (e *Endpoint) expireCalls(now time.Duration) {
	d := &e.detector
	sentBefore := now - e.getLossTimeout()
	for len(d.watched) > 0 && (d.watched[0].isAnswered || d.watched[0].sentAt+e.getExtraTimeout(d.watched[0]) < sentBefore) {
		request := d.watched[0]
		d.watched[0], d.watched = nil, d.watched[1:]
		request.isWatched = false
		if e.recordOutcome(now, request.to, !request.isAnswered); request.isAnswered {
			continue
		}
		e.recordLoss(request)
		if request.onReply == nil {
			delete(e.calls, request.id)
		}
	}
}

func (e *Endpoint) recordLoss(request *call) {
	// An impaired node's losses say nothing about its peers. Its suspicions would scatter its reads over
	// members outside their time slots, at the cost of a barrier each.
	if e.Clock.Now() < e.health.impairedUntil {
		e.detector.ClearSuspects()
		return
	}
	if e.detector.RecordLoss(request.to, request.sentAt); request.race != nil && request.race.OnLoss != nil {
		request.race.OnLoss(request.to)
	}
}

// IsSuspected reports whether peer, or its whole zone, has recently left requests unanswered, or whether peer is stopping.
func (e *Endpoint) IsSuspected(peer wire.NodeID) bool {
	now := e.Clock.Now()
	e.expireCalls(now)
	return e.detector.IsSuspected(peer, now) || e.isInSilentZone(peer, now) || e.IsStopping(peer)
}

// OrderCandidates returns a copy of nodes that starts at index first and wraps, with suspected nodes last.
func (e *Endpoint) OrderCandidates(nodes []wire.NodeID, first int) []wire.NodeID {
	return e.orderSuspectsLast(nodes, first, e.detector.IsSuspected)
}

// OrderSharedCandidates is OrderCandidates for a choice that all nodes should make alike. It takes two losses to
// move a node, because after a brief silence only some nodes have seen one.
func (e *Endpoint) OrderSharedCandidates(nodes []wire.NodeID, first int) []wire.NodeID {
	return e.orderSuspectsLast(nodes, first, e.detector.IsConfirmed)
}

func (e *Endpoint) orderSuspectsLast(nodes []wire.NodeID, first int, isSuspect func(wire.NodeID, time.Duration) bool) []wire.NodeID {
	now := e.Clock.Now()
	e.expireCalls(now)
	ordered := make([]wire.NodeID, 0, len(nodes))
	var suspected, inSilentZone []wire.NodeID
	for offset := range nodes {
		node := nodes[(first+offset)%len(nodes)]
		switch {
		case e.isInSilentZone(node, now):
			inSilentZone = append(inSilentZone, node)
		case isSuspect(node, now), e.IsStopping(node):
			suspected = append(suspected, node)
		default:
			ordered = append(ordered, node)
		}
	}
	return append(append(ordered, suspected...), inSilentZone...)
}
