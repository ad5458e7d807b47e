package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A node is impaired if, of at least minPeerSample peers in one healthWindow, more than maxLossShare
	// lost a request. An attack on other nodes loses an eighth, and a flood of this one 40% or more.
	healthWindow  = 300 * time.Millisecond
	minPeerSample = 12
	maxLossShare  = 0.3
	// impairedDuration is how long one such window counts, unless a better one follows.
	impairedDuration = 4 * time.Second
)

// selfHealth detects that the fault is this node's own network, and not its peers'. It takes one sample
// from each peer, so that many requests to one blocked peer count once.
type selfHealth struct {
	windowStart   time.Duration
	isSampled     map[wire.NodeID]bool
	lossCount     int
	impairedUntil time.Duration
}

// recordOutcome must be called in the order in which the requests were sent, not in which they ended: a
// reply comes sooner than a loss is detected.
func (h *selfHealth) recordOutcome(now time.Duration, peer wire.NodeID, isLost bool) {
	if now-h.windowStart >= healthWindow && len(h.isSampled) >= minPeerSample {
		if h.impairedUntil = 0; float64(h.lossCount) > maxLossShare*float64(len(h.isSampled)) {
			h.impairedUntil = now + impairedDuration
		}
		clear(h.isSampled)
		h.windowStart, h.lossCount = now, 0
	}
	if !h.isSampled[peer] {
		if h.isSampled[peer] = true; isLost {
			h.lossCount++
		}
	}
}

// IsImpaired reports that this node loses requests to many peers, so it is flooded, cut off or overloaded.
// It should leave work to other nodes.
func (e *Endpoint) IsImpaired() bool {
	now := e.Clock.Now()
	e.expireCalls(now)
	return now < e.health.impairedUntil
}
