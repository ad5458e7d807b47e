package rpc

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	delaySampleCount = 8
	// minSampleInterval separates the send times of two samples, so that one stall of this process is one sample.
	minSampleInterval = 25 * time.Millisecond
	// maxBackoff keeps the rounds of a pre-copy within its idle timeout.
	maxBackoff = 1500 * time.Millisecond
)

// commonDelayEstimator measures the excess (see RoundTrips) that nearly all peers exceed. It uses the lower quartile over distinct peers,
// so a few flooded peers cannot raise it. It is at most the last sample, so it falls as soon as a congestion ends.
type commonDelayEstimator struct {
	// peers and samples have the same indexes, oldest first.
	peers      []wire.NodeID
	samples    []time.Duration
	nextSentAt time.Duration
	roundTrip  time.Duration
}

func (c *commonDelayEstimator) addSample(peer wire.NodeID, sentAt, sample time.Duration) {
	if sentAt < c.nextSentAt {
		c.roundTrip = min(c.roundTrip, sample)
		return
	}
	if index := slices.Index(c.peers, peer); index >= 0 || len(c.peers) == delaySampleCount {
		index = max(index, 0)
		c.peers, c.samples = slices.Delete(c.peers, index, index+1), slices.Delete(c.samples, index, index+1)
	}
	c.peers, c.samples = append(c.peers, peer), append(c.samples, sample)
	c.roundTrip, c.nextSentAt = min(slices.Sorted(slices.Values(c.samples))[len(c.samples)/4], sample), sentAt+minSampleInterval
}

// GetBackoff returns the time to add to a timeout whose expiry causes traffic: twice the queueing that is common to all
// peers, and zero without congestion. The maximum of a hedging.Latency, which limits the effect of a few slow peers, would
// otherwise make every request repeat once all peers are slow. See journal/congestion.md.
func (e *Endpoint) GetBackoff() time.Duration {
	return min(2*max(0, e.RoundTrip.commonDelay.roundTrip-e.getUncongestedExcess()-maxQueueDelay), maxBackoff)
}
