package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Writes and maintenance yield to a queue on this node's own link. Two properties tell that from a longer route: it delays
// the round trips to local peers too, and it empties now and then. See journal/bug-longer-route-stops-rotation.md.
const (
	// routeDelayPeriod is long enough for a queue to empty once after writes and maintenance have yielded to it.
	routeDelayPeriod = 2 * time.Second
	// Local peers that have given no sample for localSampleLifetime may all be down.
	localSampleLifetime = 2 * routeDelayPeriod
)

// avoidableDelayEstimator measures the excess (see RoundTrips) of a set of peers above the part that every round trip has had for
// at least routeDelayPeriod. That part is a longer route or a slower processor, which the distances include only much later.
type avoidableDelayEstimator struct {
	// current is the least excess since periodStart, and previous that of the period before.
	current, previous time.Duration
	periodStart       time.Duration
	// delay and commonDelay have the samples without their unavoidable excess. The last one ended at sampledAt.
	delay       hedging.Latency
	commonDelay commonDelayEstimator
	sampledAt   time.Duration
}

func newAvoidableDelayEstimator() avoidableDelayEstimator {
	return avoidableDelayEstimator{delay: hedging.Latency{Maximum: maxExcessSample}, sampledAt: -localSampleLifetime}
}

// addSample takes the excess of a round trip from sentAt to now, and the base of RoundTrips.Excess.
func (a *avoidableDelayEstimator) addSample(peer wire.NodeID, sentAt, now, excess, base time.Duration) {
	if now >= a.periodStart+routeDelayPeriod {
		a.previous, a.current, a.periodStart = a.current, excess, now
	}
	a.current, a.sampledAt = min(a.current, excess), now
	delay := excess - a.getUnavoidableExcess(base)
	a.delay.Observe(delay)
	a.commonDelay.addSample(peer, sentAt, delay)
}

// getUnavoidableExcess is getUncongestedExcess, but follows a longer route within seconds.
func (a *avoidableDelayEstimator) getUnavoidableExcess(base time.Duration) time.Duration {
	return addJitter(max(base, min(a.current, a.previous)))
}

// isLocal reports that peer is measured, and shares the zone and the site of this node.
func (r *RoundTrips) isLocal(peer wire.NodeID) bool {
	state := r.peers[peer]
	return state.hasDistance() && state.distance == 0 && r.getZone(peer) == r.getZone(r.self)
}

// getAvoidableDelays returns the mean, and the delay that nearly all round trips have. Each is the lesser of that of all peers and
// that of the local ones, because one of few local peers may have a queue of its own.
func (e *Endpoint) getAvoidableDelays() (mean, common time.Duration) {
	all, local := &e.RoundTrip.allPeers, &e.RoundTrip.localPeers
	if e.Clock.Now() >= local.sampledAt+localSampleLifetime {
		local = all
	}
	return min(all.delay.GetMean(), local.delay.GetMean()), min(all.commonDelay.roundTrip, local.commonDelay.roundTrip)
}

// MeasureAvoidableDelay returns the part of GetQueueDelay that may end if writes and maintenance yield. It may be negative.
// It pings a local peer if requests have given no recent sample of one.
func (e *Endpoint) MeasureAvoidableDelay() time.Duration {
	r, now := &e.RoundTrip, e.Clock.Now()
	if now >= max(r.localPingAt, r.localPeers.sampledAt)+max(minPingInterval, 2*r.Excess.GetMean()) {
		r.localPingAt = now
		if peer := e.drawPeer(r.isLocal); peer != e.Self && r.isLocal(peer) {
			e.pingPeer(peer, func() {})
		}
	}
	mean, _ := e.getAvoidableDelays()
	return min(mean, e.GetQueueDelay())
}
