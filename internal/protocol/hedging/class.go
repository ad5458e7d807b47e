package hedging

import "time"

// retryCapacity lets a call that is refused everywhere make at least 12 attempts. One of a lost shard makes shardRetryDeficit fewer.
const retryCapacity, shardRetryDeficit = 11, 3

// Class is what a client knows about all of its reads, or all of its writes.
type Class struct {
	latency  Latency
	schedule Schedule
	// attemptTotals[r] is the number of attempts up to round r. Each later round adds one.
	attemptTotals []int
	// withholdsFirstAttempts is false for writes, whose timeouts must not delay the calls that resolve them.
	withholdsFirstAttempts bool

	// hedges pays for the early rounds of a call that has had no failure. shardRetries pays for the repeats after an error of
	// that shard, so a lost shard spends nothing that other calls need. retries pays for every other repeat. It is small,
	// because only an overload or an outage makes one client need it several times in a row.
	hedges, retries Limiter
	shardRetries    map[int]*Limiter
	nextFreeRetryAt time.Duration
	// busyUntil is the end of each node's Retry-After.
	busyUntil map[string]time.Duration
	// Before backoffUntil, calls have the greatest hedge delay, race no connection and get fewer free attempts.
	// No early hedge starts before slowUntil.
	backoffUntil, slowUntil time.Duration
	lastLatency             time.Duration

	// hasUnansweredCall is set if the last call to end had neither an answer nor an error.
	hasUnansweredCall bool

	stall    stallDetector
	throttle throttle
	waiters  waitQueue
	uplink   uplink
	// isComparingDownloads is set while a call has hedged a download that would have met its deadline.
	isComparingDownloads bool
}

// NewReadClass returns a class that starts 16 attempts within 1.6 s. If 12% of the nodes fail, the 3 early attempts fail
// for 1 cold read in 580, and all 16 for less than 1 in 10^14.
func NewReadClass() Class {
	class := newClass(50*time.Millisecond, 280*time.Millisecond, 400*time.Millisecond, []int{1, 2, 3, 4, 8, 16})
	class.withholdsFirstAttempts = true
	return class
}

// NewWriteClass returns a class that starts 7 attempts within 4 s.
func NewWriteClass() Class {
	return newClass(250*time.Millisecond, 500*time.Millisecond, time.Second, []int{1, 2, 3, 3, 5, 7})
}

func newClass(minDelay, initialDelay, maxDelay time.Duration, attemptTotals []int) Class {
	return Class{
		latency:       Latency{Initial: initialDelay, Minimum: minDelay, Maximum: maxDelay, DeviationCount: 3},
		schedule:      Schedule{EarlyRoundCount: 1, Growth: 3, MaxDelay: maxDelay},
		attemptTotals: attemptTotals,
		hedges:        Limiter{PerCall: 0.25, PerSecond: 0.5, Capacity: 200, Balance: 32},
		retries:       Limiter{PerCall: 0.25, PerSecond: 0.25, Balance: retryCapacity},
		busyUntil:     map[string]time.Duration{},
	}
}

func (c *Class) getHedgeDelay(now time.Duration) time.Duration {
	if now < c.backoffUntil {
		return c.schedule.MaxDelay
	}
	return c.latency.GetTimeout()
}

// recordLatency suspends the early hedges while the last two answers average more than the greatest hedge delay. Most calls
// would then be hedged, and so double the load of a cluster or a link that is slow already.
func (c *Class) recordLatency(latency, now time.Duration) {
	c.latency.Observe(latency)
	if c.slowUntil = 0; c.lastLatency+latency >= 2*c.schedule.MaxDelay {
		c.slowUntil = now + backoffDuration
	}
	c.lastLatency = latency
}

// setNodeCount scales the limits with the number of nodes that the client uses.
func (c *Class) setNodeCount(now time.Duration, count int) {
	c.retries.Capacity = float64(retryCapacity - 1 + count)
	c.stall.limit = callsPerNode * count
	c.throttle.setCapacity(now, callsPerNode*count)
}

func (c *Class) getShardLimiter(shard int) *Limiter {
	if c.shardRetries == nil {
		c.shardRetries = map[int]*Limiter{}
	}
	if c.shardRetries[shard] == nil {
		capacity := c.retries.Capacity - shardRetryDeficit
		c.shardRetries[shard] = &Limiter{PerSecond: c.retries.PerSecond, Capacity: capacity, Balance: capacity}
	}
	return c.shardRetries[shard]
}

// wakeWaiters follows the return of permitCount permits. It wakes every waiter unless the throttle is active.
func (c *Class) wakeWaiters(now time.Duration, permitCount int) {
	if !c.throttle.isActive(now) {
		permitCount = c.waiters.calls.Len()
	}
	c.waiters.wakeNewest(permitCount)
}
