package rpc

import "time"

const (
	// The estimate takes one sample in each jitterSampleInterval, so that one pause of this node gives few.
	jitterSampleInterval = 10 * time.Millisecond
	// Each sample moves the estimate by 1/jitterStepDivisor.
	jitterStepDivisor = 8
	// The distances that one site's peers seem to have differ by less than jittersPerSite times the jitter.
	jittersPerSite = 4
)

// jitterEstimator follows the median difference between two round trips to the same peer. A minority of slow
// or flooded peers does not raise that.
//
// On slow machines, the few samples of a peer give it a distance that is only noise. Coordinators that ranked the
// members of a group by those would each choose another one, and share no barriers. See journal/distance.md.
type jitterEstimator struct {
	median, nextSampleAt time.Duration
}

func (e *jitterEstimator) addSample(now, difference time.Duration) {
	if now < e.nextSampleAt {
		return
	}
	e.nextSampleAt = now + jitterSampleInterval
	if step := e.median / jitterStepDivisor; difference > e.median {
		e.median += step
	} else {
		e.median -= step
	}
	// Anything below this has no effect, and would only delay a rise.
	e.median = max(e.median, minDistance/jittersPerSite/2)
}

// getSiteLimit returns the greatest distance that counts as equal to distance when peers are compared.
func (e *jitterEstimator) getSiteLimit(distance time.Duration) time.Duration {
	return distance + max(minDistance-1, distance/8, jittersPerSite*e.median)
}
