package rpc

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// journal/bug-full-uplink-fails-reads.md has the measurements.
const (
	// An uplink has a queue if nearly all remote peers have had an avoidable delay of minUplinkDelay, and two round trips have each
	// been minUplinkDecrease shorter than the last one to their peer, all within uplinkEvidenceLifetime.
	minUplinkDelay, minUplinkDecrease = 60 * time.Millisecond, 100 * time.Millisecond
	uplinkEvidenceLifetime            = 2 * routeDelayPeriod
	// A decrease must also be stepsPerDecrease times the median of the last stepCount steps. A step is the difference between
	// the excesses of two consecutive samples, which is small behind one queue, and about as large as a decrease with jitter.
	stepsPerDecrease, stepCount = 10, 15
	// uplinkQueueLifetime outlasts the evidence, because yielding removes that.
	uplinkQueueLifetime = 30 * time.Second
	// The remote peers must be minRemoteCount, and one in remoteShareDivisor of the roster. Fewer may all be slow or flooded.
	minRemoteCount, remoteShareDivisor = 3, 3
)

// uplinkQueueDetector distinguishes a queue that only remote peers are behind from the other causes of their delay. After a change
// to a longer route no round trip decreases, jitter delays each round trip differently, and a flood delays few peers.
type uplinkQueueDetector struct {
	// delayedUntil and decreasedUntil are the times at which each kind of evidence expires.
	delayedUntil, decreasedUntil time.Duration
	detectedUntil                time.Duration
	// steps is sorted by age, and its last one ends at lastExcess.
	steps      []time.Duration
	lastExcess time.Duration
}

// isRemote reports that peer is known to be in another zone or at another site.
func (r *RoundTrips) isRemote(peer wire.NodeID) bool {
	return r.GetMinDistance(peer) > 0 || r.getZone(peer) != r.getZone(r.self)
}

func (r *RoundTrips) hasEnoughRemotePeers() bool {
	missingCount := max(minRemoteCount, len(r.roster)/remoteShareDivisor)
	for index := 0; index < len(r.roster) && missingCount > 0; index++ {
		if r.isRemote(r.roster[index].ID) {
			missingCount--
		}
	}
	return missingCount == 0
}

// detectUplinkQueue takes a sample of remotePeers that is decrease shorter than the last one of its peer.
func (r *RoundTrips) detectUplinkQueue(now, excess, decrease time.Duration) {
	d := &r.uplink
	if len(d.steps) == stepCount {
		d.steps = slices.Delete(d.steps, 0, 1)
	}
	d.steps, d.lastExcess = append(d.steps, (excess-d.lastExcess).Abs()), excess
	if r.remotePeers.commonDelay.roundTrip >= minUplinkDelay {
		d.delayedUntil = now + uplinkEvidenceLifetime
	}
	if decrease < minUplinkDecrease || len(d.steps) < stepCount || decrease < stepsPerDecrease*slices.Sorted(slices.Values(d.steps))[stepCount/2] {
		return
	}
	if now < min(d.delayedUntil, d.decreasedUntil) && r.hasEnoughRemotePeers() {
		d.detectedUntil = now + uplinkQueueLifetime
	}
	d.decreasedUntil = now + uplinkEvidenceLifetime
}

// hasUplinkQueue reports that writes and maintenance must yield to the delay of the remote peers.
func (e *Endpoint) hasUplinkQueue() bool { return e.Clock.Now() < e.RoundTrip.uplink.detectedUntil }
