package client

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// schedule says when a call starts its attempts. An attempt starts at its early time if the retry budget
// pays for it, and otherwise at its latest time. The latest times are free, so no call is ever starved,
// and they are late, so slow nodes receive few duplicates.
type schedule struct {
	defaultTimeout time.Duration
	// minHedgeDelay plus 1.5 times the median latency is the early delay of the first hedge.
	minHedgeDelay time.Duration
	// latestDelays[i] separates the latest times of attempts i and i+1. The last element repeats.
	latestDelays []time.Duration
	// referenceTimeout is the timeout for which latestDelays is designed. A shorter one scales them down.
	referenceTimeout time.Duration
	// minAttemptTimeout lets an attempt outlast its call. One that ended with a short deadline would close a healthy
	// connection, suspect its endpoint, and hide its latency from the window.
	minAttemptTimeout time.Duration
	// maxQueueDelay is the rise of the median latency from which the window shrinks.
	maxQueueDelay time.Duration
	// The bounds of the backoff after a handshake, as shares of the timeout. Zero disables it.
	minBackoffShare, maxBackoffShare float64
}

const (
	millisecond = time.Millisecond
	// hedgeDelayGrowth widens the early delays from the third hedge on.
	hedgeDelayGrowth = 1.3
	// jitterShare is the largest share by which a delay is shortened at random.
	jitterShare = 0.2
	// uploadDelayPerByte postpones the hedges of a large write by 200 ms for each megabyte.
	uploadDelayPerByte = 200 * time.Nanosecond
)

// The tenth attempt of a read starts within 1.65 s, and the eighth attempt of a write within 3.8 s.
var (
	readSchedule = schedule{
		defaultTimeout:    5 * time.Second,
		minHedgeDelay:     30 * millisecond,
		referenceTimeout:  2 * time.Second,
		minAttemptTimeout: time.Second,
		maxQueueDelay:     150 * millisecond,
		minBackoffShare:   0.05,
		maxBackoffShare:   0.375,
		latestDelays: []time.Duration{
			400 * millisecond, 300 * millisecond, 200 * millisecond, 200 * millisecond, 150 * millisecond,
			100 * millisecond, 100 * millisecond, 100 * millisecond, 100 * millisecond, 500 * millisecond,
		},
	}
	writeSchedule = schedule{
		defaultTimeout:   15 * time.Second,
		minHedgeDelay:    250 * millisecond,
		referenceTimeout: 5 * time.Second,
		maxQueueDelay:    400 * millisecond,
		latestDelays: []time.Duration{
			800 * millisecond, 700 * millisecond, 600 * millisecond, 500 * millisecond,
			400 * millisecond, 400 * millisecond, 400 * millisecond, 1000 * millisecond,
		},
	}
)

// The retry budget is counted in half attempts: each call earns one, so early attempts add at most 50%.
const (
	earlyAttemptCost = 2
	maxRetryDebt     = 500 * earlyAttemptCost
)

// trafficClass is what a client knows about all of its reads, or all of its writes.
type trafficClass struct {
	schedule      *schedule
	callCount     atomic.Uint64
	medianLatency atomic.Int64
	retryDebt     atomic.Int64
	window        window
}

func newTrafficClass(schedule *schedule) trafficClass {
	return trafficClass{schedule: schedule, window: window{schedule: schedule, limit: initialWindow}}
}

func (class *trafficClass) recordCall() {
	class.callCount.Add(1)
	if class.retryDebt.Load() > 0 {
		class.retryDebt.Add(-1)
	}
}

// isClusterOverloaded reports that the budget or the window is spent, and that the nodes that do answer are
// slow. Silent nodes alone leave the median latency low.
func (class *trafficClass) isClusterOverloaded() bool {
	return time.Duration(class.medianLatency.Load()) > class.schedule.latestDelays[0]/2 &&
		(class.retryDebt.Load() >= maxRetryDebt-2*earlyAttemptCost || class.window.isExceeded())
}

// spendRetryBudget reports whether the budget pays for one early attempt.
func (class *trafficClass) spendRetryBudget() bool {
	if class.retryDebt.Load() >= maxRetryDebt {
		return false
	}
	class.retryDebt.Add(earlyAttemptCost)
	return true
}

// recordLatency moves the estimate a small step toward sample, so it converges on the median. A higher
// percentile would follow the slow answers that an attack causes, and delay the hedges that avoid them.
// Concurrent updates may overwrite each other, which only drops samples.
func (class *trafficClass) recordLatency(sample time.Duration) {
	estimate := time.Duration(class.medianLatency.Load())
	step := estimate/16 + millisecond
	class.medianLatency.Store(int64(estimate + min(max(sample-estimate, -step), step)))
}

// getEarlyDelay returns the early delay after the attempt with the given index, without jitter.
func (class *trafficClass) getEarlyDelay(attemptIndex int) time.Duration {
	first := float64(class.schedule.minHedgeDelay) + 1.5*float64(class.medianLatency.Load())
	growth := math.Pow(hedgeDelayGrowth, float64(max(attemptIndex-1, 0)))
	return time.Duration(min(first*growth, float64(time.Minute)))
}

// getLatestDelay returns latestDelays[attemptIndex] for a call with the given timeout, without jitter.
func (schedule *schedule) getLatestDelay(attemptIndex int, timeout time.Duration) time.Duration {
	delay := schedule.latestDelays[min(attemptIndex, len(schedule.latestDelays)-1)]
	return time.Duration(float64(delay) * min(float64(timeout)/float64(schedule.referenceTimeout), 1))
}

func addJitter(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * (1 - jitterShare*rand.Float64()))
}
