package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// Peers are congested once the mean round trip exceeds the base by maxQueueDelay. Peers at different distances may
	// add the base again, up to maxDistanceSpread.
	maxQueueDelay     = 20 * time.Millisecond
	maxDistanceSpread = 60 * time.Millisecond
	// CheckCongestion sends at most one ping in minPingInterval, or in two round trips.
	minPingInterval = 20 * time.Millisecond
	pingTimeout     = time.Second
)

// CheckCongestion reports that requests which peers answer at once have lately waited in queues. It keeps that current
// by pinging random peers, because a node in no group has few other samples.
func (e *Endpoint) CheckCongestion() bool {
	if now := e.Clock.Now(); now >= e.nextPingAt && len(e.activePeers) > 0 {
		e.nextPingAt = now + max(minPingInterval, 2*e.RoundTrip.GetMean())
		race := &Race{Class: wire.ClassBackground, Delay: pingTimeout, Deadline: now + pingTimeout}
		race.RunRound = func(int) {
			peer := e.activePeers[e.Random.IntN(len(e.activePeers))]
			race.Poll(peer, &wire.PingRequest{}, func(wire.Value) {
				race.Finish()
				e.observeRoundTrip(peer, e.Clock.Now()-now)
			})
		}
		e.StartRace(race)
	}
	return e.GetQueueDelay() > maxQueueDelay
}

// GetQueueDelay returns the part of the mean round trip that distance does not explain. It may be negative.
func (e *Endpoint) GetQueueDelay() time.Duration {
	return e.RoundTrip.GetMean() - e.getUncongestedRoundTrip()
}

func (e *Endpoint) getUncongestedRoundTrip() time.Duration {
	base := e.RoundTrip.GetBase()
	return base + min(base, maxDistanceSpread)
}

// ObservePeriodicRoundTrip adds a sample that is taken about once a second. It may halve the queue delay, so a node
// with few other samples forgets a congestion within seconds.
func (e *Endpoint) ObservePeriodicRoundTrip(peer wire.NodeID, sample time.Duration) {
	e.RoundTrip.LimitMean(max(sample, e.RoundTrip.GetMean()-e.GetQueueDelay()/2))
	e.observeRoundTrip(peer, sample)
}
