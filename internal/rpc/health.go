package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/wire"
)

const (
	// The hedge budget is counted in requests. Each first attempt earns hedgeShare, and time earns
	// hedgesPerSecond, so under overload hedges add a quarter to the load and no more.
	hedgeShare      = 0.25
	hedgesPerSecond = 20
	maxHedgeBudget  = 200
	// unbudgetedHedgeDelay separates the rounds of a race that the budget does not pay for.
	unbudgetedHedgeDelay = 400 * time.Millisecond

	// A node is impaired if, of at least minPeerSample peers in one healthWindow, more than a third lost a
	// request. An attack on other nodes loses an eighth, and a flood of this one 40% or more.
	healthWindow  = 500 * time.Millisecond
	minPeerSample = 12
	// impairedDuration is how long one such window counts.
	impairedDuration = 2 * time.Second
)

// hedgeBudget keeps slow peers from turning into a storm of duplicates that makes them slower.
type hedgeBudget struct {
	spent     float64
	updatedAt time.Duration
}

func (b *hedgeBudget) recordCall(isHedge bool) {
	if isHedge {
		b.spent = min(b.spent+1, maxHedgeBudget+1)
	} else {
		b.spent = max(b.spent-hedgeShare, 0)
	}
}

// allowsHedge reserves half of the budget for first hedges, so that requests to a lost shard, which hedge
// until their deadline, leave enough for the others.
func (b *hedgeBudget) allowsHedge(now time.Duration, isFirstHedge bool) bool {
	b.spent, b.updatedAt = max(b.spent-hedgesPerSecond*(now-b.updatedAt).Seconds(), 0), now
	return b.spent < maxHedgeBudget/2 || isFirstHedge && b.spent < maxHedgeBudget
}

// selfHealth detects that the fault is this node's own network, and not its peers'.
type selfHealth struct {
	windowStart time.Duration
	// hasLoss holds the peers that answered or lost a request in this window.
	hasLoss       map[wire.NodeID]bool
	lossCount     int
	impairedUntil time.Duration
}

func (h *selfHealth) recordOutcome(now time.Duration, peer wire.NodeID, isLost bool) {
	if now-h.windowStart >= healthWindow && len(h.hasLoss) >= minPeerSample {
		if h.lossCount*3 > len(h.hasLoss) {
			h.impairedUntil = now + impairedDuration
		}
		clear(h.hasLoss)
		h.windowStart, h.lossCount = now, 0
	}
	if hadLoss, isKnown := h.hasLoss[peer]; hadLoss != isLost || !isKnown {
		if h.hasLoss[peer] = hadLoss || isLost; isLost {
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
