package rpc

import "time"

const (
	// routeDelayPeriod is long enough for a queue to empty once after writes and maintenance have yielded to it.
	routeDelayPeriod = 2 * time.Second
	// A greater lasting delay is probably that of full queues.
	maxRouteDelay = 150 * time.Millisecond
)

// routeDelayEstimator measures the excess (see RoundTrips) that every round trip has had for at least routeDelayPeriod. That
// is a longer route or a slower processor, which yielding does not shorten, and the distances include only much later.
type routeDelayEstimator struct {
	// current is the least sample since periodStart, and previous that of the period before.
	current, previous time.Duration
	periodStart       time.Duration
}

func (r *routeDelayEstimator) addSample(now, sample time.Duration) {
	if now >= r.periodStart+routeDelayPeriod {
		r.previous, r.current, r.periodStart = r.current, sample, now
	}
	r.current = min(r.current, sample)
}

// getUnavoidableExcess is getUncongestedExcess, but follows a longer route within seconds.
func (e *Endpoint) getUnavoidableExcess() time.Duration {
	route := &e.RoundTrip.routeDelay
	return max(e.getUncongestedExcess(), addJitter(min(route.current, route.previous, maxRouteDelay)))
}

// GetAvoidableDelay returns the part of GetQueueDelay that may end if writes and maintenance yield. It may be negative.
func (e *Endpoint) GetAvoidableDelay() time.Duration {
	return e.RoundTrip.Excess.GetMean() - e.getUnavoidableExcess()
}
