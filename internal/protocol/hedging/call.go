package hedging

import (
	"slices"
	"time"
)

const (
	// maxImmediateRetries failures of a call are replaced before the next round.
	maxImmediateRetries = 3
	// retryCapacity lets a call that is refused everywhere make 12 attempts.
	retryCapacity = 11
	// freeRetryInterval separates the attempts of a call that has had a failure, if the limiter pays for none.
	freeRetryInterval = 2 * time.Second
	// uploadDelayPerByte assumes a link of 16 Mbit/s.
	uploadDelayPerByte = 500 * time.Nanosecond
)

// Class is what a client knows about all of its reads, or all of its writes.
type Class struct {
	latency  Latency
	schedule Schedule
	// hedges pays for the second round of a call that has had no failure. retries pays for every other repeat. It is
	// small, because only an overload or an outage makes one client need it several times in a row.
	hedges, retries Limiter
	// attemptTotals[r] is the number of attempts up to round r. Each later round adds one.
	attemptTotals []int
	// uploadSize is the sum of the bodies of the pending attempts of unfinished calls.
	uploadSize int
	// busyUntil is the end of each node's Retry-After.
	busyUntil map[string]time.Duration
}

// NewReadClass returns a class that starts 16 attempts within 1.6 s. If 12% of the nodes fail, the first 4 attempts fail
// for 1 read in 4,800, and all 16 for less than 1 in 10^14.
func NewReadClass() Class {
	return newClass(50*time.Millisecond, 280*time.Millisecond, 400*time.Millisecond, []int{1, 4, 7, 11, 16})
}

// NewWriteClass returns a class that starts 7 attempts within 4 s.
func NewWriteClass() Class {
	return newClass(250*time.Millisecond, 500*time.Millisecond, time.Second, []int{1, 2, 3, 5, 7})
}

func newClass(minDelay, initialDelay, maxDelay time.Duration, attemptTotals []int) Class {
	return Class{
		latency:   Latency{Initial: initialDelay, Minimum: minDelay, Maximum: maxDelay, DeviationCount: 3},
		schedule:  Schedule{EarlyRoundCount: 1, Growth: 16, MaxDelay: maxDelay},
		hedges:    Limiter{PerCall: 0.25, PerSecond: 0.5, Capacity: 200, Balance: 32},
		retries:   Limiter{PerCall: 0.25, PerSecond: 0.25, Balance: retryCapacity},
		busyUntil: map[string]time.Duration{}, attemptTotals: attemptTotals,
	}
}

// Call decides when the attempts of one request start, and where they go. Its owner calls StartAttempt until it returns
// false, at the start, after each failure and at GetWakeTime, and finally calls Finish. Attempts have indexes from 0.
type Call struct {
	selector     *Selector
	class        *Class
	bodySize     int
	attempts     []attempt
	failureCount int
	round        int

	firstDelay, roundStartedAt time.Duration
	// hasFreeAttempt lets one attempt bypass the limiter, which thus slows a call down but never starves it.
	hasFreeAttempt bool
}

type attempt struct {
	node      string
	startedAt time.Duration
	// repeatAt is the time from which the call may ask node again.
	repeatAt time.Duration
	isFailed bool
	// isLost is set once the attempt has counted against node.
	isLost bool
}

// NewCall counts a call that sends bodySize bytes with each attempt.
func NewCall(selector *Selector, class *Class, bodySize int, now time.Duration) Call {
	selector.recordCall(now, bodySize)
	class.retries.Capacity = float64(retryCapacity - 1 + selector.width)
	return Call{selector: selector, class: class, bodySize: bodySize, firstDelay: class.latency.GetTimeout(), roundStartedAt: now, hasFreeAttempt: true}
}

// StartAttempt returns the node of an attempt that is due.
func (c *Call) StartAttempt(now time.Duration) (node string, isDue bool) {
	if len(c.attempts) > 0 && now >= c.getRoundEnd() {
		c.startRound(now)
	}
	limiter := &c.class.retries
	if c.failureCount == 0 && c.round <= 1 {
		limiter = &c.class.hedges
	}
	if now < c.roundStartedAt || !c.hasFreeAttempt && (len(c.attempts) >= c.getDueCount() || !limiter.AllowsRepeat(now, 0)) {
		return "", false
	}
	if node, isDue = c.selectNode(now); !isDue {
		return "", false
	}
	if !c.hasFreeAttempt {
		limiter.RecordRepeat()
	}
	c.hasFreeAttempt = false
	c.attempts = append(c.attempts, attempt{node: node, startedAt: now, repeatAt: now + c.class.schedule.MaxDelay})
	c.class.uploadSize += c.bodySize
	return node, true
}

// GetWakeTime returns the time of the next StartAttempt. It may precede the end of the round, which other calls move.
func (c *Call) GetWakeTime(now time.Duration) time.Duration {
	if now < c.roundStartedAt {
		return c.roundStartedAt
	}
	return min(c.getRoundEnd(), now+c.class.schedule.MaxDelay)
}

// RecordAnswer counts the attempt that ends the call. Losing attempts give no sample, or an attack would delay the hedges.
func (c *Call) RecordAnswer(index int, now time.Duration) {
	c.class.hedges.RecordCall()
	c.class.retries.RecordCall()
	c.class.latency.Observe(now - c.attempts[index].startedAt)
	for earlierIndex := range c.attempts {
		if c.attempts[earlierIndex].isFailed {
			c.recordLoss(&c.attempts[earlierIndex])
		}
	}
	c.selector.recordAnswer(c.attempts[index].node, now)
}

// RecordFailure counts an attempt that has ended without an answer. The client leaves its node only once another
// node answers, because a lost shard, an overload or the client's own link makes every node fail.
func (c *Call) RecordFailure(index int, now, retryAfter time.Duration) {
	c.failureCount++
	c.class.uploadSize -= c.bodySize
	c.attempts[index].repeatAt, c.attempts[index].isFailed = now, true
	if retryAfter > 0 {
		c.class.busyUntil[c.attempts[index].node] = now + retryAfter
		c.selector.recordRefusal(c.attempts[index].node, c.attempts[index].startedAt)
	}
}

// RecordConnectionFailure is RecordFailure for an attempt that has had no response. The client leaves its node at once: it
// has no connection to keep, and with an empty retry budget it would never ask another node.
func (c *Call) RecordConnectionFailure(index int, now time.Duration) {
	c.RecordFailure(index, now, 0)
	c.selector.removePreferred(c.attempts[index].node)
}

// RestartRound moves the start of the current round to at: to the latest part of a large response, with which a hedge would
// only share the link, or to a future time before which no attempt can succeed.
func (c *Call) RestartRound(at time.Duration) { c.roundStartedAt = max(c.roundStartedAt, at) }

// Finish ends the call. No method may be called afterwards.
func (c *Call) Finish() { c.class.uploadSize -= c.bodySize * (len(c.attempts) - c.failureCount) }

func (c *Call) getRoundEnd() time.Duration {
	uploadDelay := time.Duration(c.class.uploadSize) * uploadDelayPerByte
	return c.roundStartedAt + c.class.schedule.GetDelay(c.round, c.firstDelay) + uploadDelay
}

func (c *Call) getDueCount() int {
	totals := c.class.attemptTotals
	return max(totals[min(c.round, len(totals)-1)], 1+min(c.failureCount, maxImmediateRetries))
}

func (c *Call) startRound(now time.Duration) {
	c.round, c.roundStartedAt = c.round+1, now
	freeInterval := c.class.schedule.MaxDelay
	if c.failureCount > 0 {
		freeInterval = freeRetryInterval
	}
	c.hasFreeAttempt = now-c.attempts[len(c.attempts)-1].startedAt >= freeInterval
	for index := range c.attempts {
		if !c.attempts[index].isFailed && now-c.attempts[index].startedAt >= c.firstDelay {
			c.recordLoss(&c.attempts[index])
		}
	}
}

func (c *Call) recordLoss(lost *attempt) {
	if !lost.isLost {
		lost.isLost = true
		c.selector.RecordLoss(lost.node, lost.startedAt)
	}
}

// selectNode returns a node again only if the call has asked every node. Only a first attempt may go to a node within its
// Retry-After: the client then neither multiplies an overload nor leaves the cluster idle.
func (c *Call) selectNode(now time.Duration) (node string, isFound bool) {
	hasUntriedNode := len(c.attempts) < len(c.selector.nodes)
	return c.selector.selectNode(now, func(node string) bool {
		return len(c.attempts) == 0 || now >= c.class.busyUntil[node] && !slices.ContainsFunc(c.attempts, func(earlier attempt) bool {
			return earlier.node == node && (hasUntriedNode || now < earlier.repeatAt)
		})
	})
}
