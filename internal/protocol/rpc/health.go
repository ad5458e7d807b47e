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
	windowStart time.Duration
	// isLost has the first outcome of each peer in the window.
	isLost        map[wire.NodeID]bool
	nextCheckAt   time.Duration
	impairedUntil time.Duration
}

// recordOutcome must be called in the order in which the requests were sent, not in which they ended: a
// reply comes sooner than a loss is detected.
func (e *Endpoint) recordOutcome(now time.Duration, peer wire.NodeID, isLost bool) {
	h := &e.health
	if now-h.windowStart >= healthWindow && len(h.isLost) >= minPeerSample {
		if !e.hasExcessiveLoss(h.isLost) {
			h.impairedUntil = 0
		} else if now >= h.nextCheckAt {
			h.nextCheckAt = now + minCheckInterval + e.GetBackoff()
			e.checkHealth(now < h.impairedUntil)
		}
		clear(h.isLost)
		h.windowStart = now
	}
	if _, isSampled := h.isLost[peer]; !isSampled {
		h.isLost[peer] = isLost
	}
}

// hasExcessiveLoss leaves out the largest other zone from which nothing came back. A flood loses packets of every zone,
// whereas the loss of one of three zones would otherwise impair all remaining nodes.
func (e *Endpoint) hasExcessiveLoss(isLost map[wire.NodeID]bool) bool {
	lossCount := 0
	for _, isPeerLost := range isLost {
		if isPeerLost {
			lossCount++
		}
	}
	exceedsShare := func(omittedCount int) bool {
		return float64(lossCount-omittedCount) > maxLossShare*float64(len(isLost)-omittedCount)
	}
	return exceedsShare(0) && exceedsShare(e.countPeersOfSilentZone(isLost))
}

func (e *Endpoint) countPeersOfSilentZone(isLost map[wire.NodeID]bool) (maxCount int) {
	peerCounts, isReachable := map[string]int{}, map[string]bool{e.RoundTrip.getZone(e.Self): true}
	for peer, isPeerLost := range isLost {
		zone := e.RoundTrip.getZone(peer)
		peerCounts[zone]++
		isReachable[zone] = isReachable[zone] || !isPeerLost
	}
	for zone, count := range peerCounts {
		if !isReachable[zone] {
			maxCount = max(maxCount, count)
		}
	}
	return maxCount
}

// checkHealth pings random peers. The peers that requests go to are a biased sample: a shard that is down attracts
// hedges to all of its members. It takes two failed checks, because one sample in about 100 has too many nodes that are down,
// or one in which most peers are silent.
func (e *Endpoint) checkHealth(hasFailedBefore bool) {
	e.Counters.HealthChecks++
	hasReplied := map[wire.NodeID]bool{}
	// A reply that waits in the queue of its sender is no loss of this node.
	e.startSurvey(&wire.PingRequest{}, e.getLossTimeout()+e.GetQueueAllowance(), func(peer wire.NodeID, _ wire.Value) { hasReplied[peer] = true }, func(sample []wire.NodeID) {
		isLost := map[wire.NodeID]bool{}
		for _, peer := range sample {
			isLost[peer] = !hasReplied[peer]
		}
		switch {
		case !e.hasExcessiveLoss(isLost):
			e.health.impairedUntil = 0
		case hasFailedBefore || 2*len(hasReplied) < len(sample):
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
