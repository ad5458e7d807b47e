package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// The hedge budget is counted in requests. Each first attempt earns hedgeShare, and time earns
	// hedgesPerSecond, so under overload hedges add a quarter to the load and no more.
	hedgeShare      = 0.25
	hedgesPerSecond = 20
	maxHedgeBudget  = 200
	// unbudgetedHedgeDelay separates the rounds of a race that the budget does not pay for.
	unbudgetedHedgeDelay = 400 * time.Millisecond

	// A node is impaired if, of at least minPeerSample peers in one healthWindow, more than maxLossShare
	// lost a request. An attack on other nodes loses an eighth, and a flood of this one 40% or more.
	healthWindow  = 300 * time.Millisecond
	minPeerSample = 12
	maxLossShare  = 0.3
	// impairedDuration is how long one such window counts, unless a better one follows.
	impairedDuration = 4 * time.Second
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
