package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// A node checks its health if, of at least minPeerSample peers in one healthWindow, more than maxLossShare lost a
	// request. An attack on other nodes loses an eighth, and a flood of this one 40% or more.
	healthWindow     = 300 * time.Millisecond
	minPeerSample    = 12
	maxLossShare     = 0.3
	minCheckInterval = time.Second
	// impairedDuration is how long a failed check counts, unless a better window or check follows.
	impairedDuration = 4 * time.Second
)

// selfHealth detects that the fault is this node's own network, and not its peers'. It takes one sample
// from each peer, so that many requests to one blocked peer count once.
type selfHealth struct {
	windowStart   time.Duration
	isSampled     map[wire.NodeID]bool
	lossCount     int
	nextCheckAt   time.Duration
	impairedUntil time.Duration
}

// recordOutcome must be called in the order in which the requests were sent, not in which they ended: a
// reply comes sooner than a loss is detected.
func (e *Endpoint) recordOutcome(now time.Duration, peer wire.NodeID, isLost bool) {
	h := &e.health
	if now-h.windowStart >= healthWindow && len(h.isSampled) >= minPeerSample {
		if float64(h.lossCount) <= maxLossShare*float64(len(h.isSampled)) {
			h.impairedUntil = 0
		} else if now >= h.nextCheckAt {
			h.nextCheckAt = now + minCheckInterval + e.GetBackoff()
			e.checkHealth(now < h.impairedUntil)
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

// checkHealth pings random peers. The peers that requests go to are a biased sample: a shard that is down attracts
// hedges to all of its members. It takes two failed checks, because one sample in about 100 has too many nodes that are down.
func (e *Endpoint) checkHealth(hasFailedBefore bool) {
	surveySize, replyCount := e.GetSurveySize(), 0
	e.StartSurvey(&wire.PingRequest{}, func(wire.Value) { replyCount++ }, func() {
		switch {
		case float64(surveySize-replyCount) <= maxLossShare*float64(surveySize):
			e.health.impairedUntil = 0
		case hasFailedBefore:
			// A further check could only confirm this one. The windows show when the losses end.
			e.health.impairedUntil = e.Clock.Now() + impairedDuration
			e.health.nextCheckAt = e.health.impairedUntil - minCheckInterval - e.getLossTimeout()
		default:
			e.checkHealth(true)
		}
	})
}

// IsImpaired reports that this node loses requests to many peers, so it is flooded, cut off or overloaded.
// It should leave work to other nodes.
func (e *Endpoint) IsImpaired() bool {
	now := e.Clock.Now()
	e.expireCalls(now)
	return now < e.health.impairedUntil
}
