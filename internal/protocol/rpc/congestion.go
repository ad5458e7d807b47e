package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Peers are congested once the mean excess (see RoundTrips) is maxQueueDelay above its base. The jitter of slow
	// machines may add the base again, up to maxJitter.
	maxQueueDelay = 20 * time.Millisecond
	maxJitter     = 60 * time.Millisecond
	// CheckCongestion sends at most one ping in minPingInterval, or in two round trips.
	minPingInterval = 20 * time.Millisecond
	pingTimeout     = time.Second
	// Few round trips wait for over queueDelaysPerRoundTrip times the mean, and a read has about roundTripsPerAllowance.
	// maxQueueAllowance leaves a read three attempts. See journal/retry-storm.md.
	queueDelaysPerRoundTrip, roundTripsPerAllowance = 2, 4
	maxQueueAllowance                               = 600 * time.Millisecond
)

// CheckCongestion reports that requests which peers answer at once have lately waited in queues. It keeps that current
// by pinging random peers, because a node in no group has few other samples.
func (e *Endpoint) CheckCongestion() bool {
	if now := e.Clock.Now(); now >= e.nextPingAt && len(e.activePeers) > 0 {
		e.nextPingAt = now + max(minPingInterval, 2*e.RoundTrip.Excess.GetMean())
		// Only a measured peer reveals queueing.
		e.pingPeer(e.drawPeer(func(peer wire.NodeID) bool { return e.RoundTrip.peers[peer].hasDistance() }), func() {})
	}
	return e.GetQueueDelay() > maxQueueDelay
}

// drawPeer returns a random active peer, if possible one that satisfies isPreferred. Without one it returns this node.
func (e *Endpoint) drawPeer(isPreferred func(wire.NodeID) bool) wire.NodeID {
	if len(e.activePeers) == 0 {
		return e.Self
	}
	first := e.Random.IntN(len(e.activePeers))
	for offset := range e.activePeers {
		if peer := e.activePeers[(first+offset)%len(e.activePeers)]; isPreferred(peer) {
			return peer
		}
	}
	return e.activePeers[first]
}

// GetQueueDelay returns the part of the mean round trip that neither distance nor jitter explains. It may be negative.
func (e *Endpoint) GetQueueDelay() time.Duration {
	return e.RoundTrip.Excess.GetMean() - e.getUncongestedExcess()
}

// GetQueueAllowance returns the time for which the present queues may delay a request whose peer makes calls of its own.
// Until then, a missing reply is no reason for a repeat, a suspicion or a notice: those would lengthen the queues.
func (e *Endpoint) GetQueueAllowance() time.Duration {
	return min(queueDelaysPerRoundTrip*roundTripsPerAllowance*max(0, e.GetQueueDelay()), maxQueueAllowance)
}

func (e *Endpoint) getUncongestedExcess() time.Duration {
	return addJitter(e.RoundTrip.Excess.GetBase())
}

func addJitter(base time.Duration) time.Duration { return base + min(base, maxJitter) }

// ObservePeriodicRoundTrip adds a sample that is taken about once a second. It may halve the queue delay, so a node
// with few other samples forgets a congestion within seconds.
func (e *Endpoint) ObservePeriodicRoundTrip(peer wire.NodeID, sample time.Duration) {
	excess := &e.RoundTrip.Excess
	excess.LimitMean(max(sample-e.RoundTrip.GetMinDistance(peer), 0, excess.GetMean()-e.GetQueueDelay()/2))
	e.observeRoundTrip(peer, sample)
}
