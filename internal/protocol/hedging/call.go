package hedging

import (
	"container/list"
	"slices"
	"time"
)

const (
	// maxImmediateRetries failures of a call are replaced before the next round.
	maxImmediateRetries = 3
	// retryCapacity lets a call that is refused everywhere make at least 12 attempts.
	retryCapacity = 11
	// errorReserve retries are withheld from a call that has had an error response, so a lost shard leaves them to the others.
	errorReserve = 4
	// A first attempt without a response is replaced outside the limiter at most once in freeRetryInterval.
	freeRetryInterval = time.Second
	// lastEarlyRound ends at twice the maximum delay, however long the rounds before it were.
	lastEarlyRound = 2
	// firstWideRound is the first round with several attempts.
	firstWideRound = 4
	// backoffDuration, divided by the number of nodes in use, follows a declined hedge, or a refusal after a failure.
	backoffDuration    = 5 * time.Second
	freeIntervalGrowth = 2.5
	// minLateness exceeds the error of timers in an idle process.
	minLateness = 20 * time.Millisecond
	// A throttled call wakes for a probe later than a new one, by its age over probeAgeDivisor.
	probeAgeDivisor = 32
	// uploadDelayPerByte assumes a link of 16 Mbit/s.
	uploadDelayPerByte = 500 * time.Nanosecond
	// minUploadSampleSize is the least body whose latency says something about the link's rate.
	minUploadSampleSize = 64 << 10
	// uploadTimeFactor allows for concurrent uploads that share the link unequally.
	uploadTimeFactor = 4
)

// Class is what a client knows about all of its reads, or all of its writes.
type Class struct {
	latency  Latency
	schedule Schedule
	// hedges pays for the early rounds of a call that has had no failure. retries pays for every other repeat. It is
	// small, because only an overload or an outage makes one client need it several times in a row.
	hedges, retries Limiter
	// attemptTotals[r] is the number of attempts up to round r. Each later round adds one.
	attemptTotals []int
	// uploadSize is the sum of the bodies of the pending attempts of unfinished calls.
	uploadSize int
	// lastUpload describes the last answered attempt with at least minUploadSampleSize bytes.
	lastUpload uploadSample
	// duplicateSize is the sum of Call.duplicateSize. lastCountedUpload is the last answered attempt that could count for it.
	duplicateSize     int
	lastCountedUpload uploadSample
	// busyUntil is the end of each node's Retry-After.
	busyUntil map[string]time.Duration
	// No early hedge starts before backoffUntil.
	backoffUntil    time.Duration
	nextFreeRetryAt time.Duration
	// unansweredCount is the number of calls that have ended since the last answer, except those with an error response.
	unansweredCount int
	throttle        throttle
	// countsTimeouts lets timeouts activate throttle. That of a write must not delay the call that resolves it.
	countsTimeouts bool
	// overloadReporters has the nodes that have reported an overload of the cluster since the last answer.
	overloadReporters []string
}

// NewReadClass returns a class that starts 16 attempts within 1.6 s. If 12% of the nodes fail, the 3 early attempts fail
// for 1 cold read in 580, and all 16 for less than 1 in 10^14.
func NewReadClass() Class {
	class := newClass(50*time.Millisecond, 280*time.Millisecond, 400*time.Millisecond, []int{1, 2, 3, 4, 8, 16})
	class.countsTimeouts = true
	return class
}

// NewWriteClass returns a class that starts 7 attempts within 4 s.
func NewWriteClass() Class {
	return newClass(250*time.Millisecond, 500*time.Millisecond, time.Second, []int{1, 2, 3, 3, 5, 7})
}

func newClass(minDelay, initialDelay, maxDelay time.Duration, attemptTotals []int) Class {
	return Class{
		latency:   Latency{Initial: initialDelay, Minimum: minDelay, Maximum: maxDelay, DeviationCount: 3},
		schedule:  Schedule{EarlyRoundCount: 1, Growth: 3, MaxDelay: maxDelay},
		hedges:    Limiter{PerCall: 0.25, PerSecond: 0.5, Capacity: 200, Balance: 32},
		retries:   Limiter{PerCall: 0.25, PerSecond: 0.25, Balance: retryCapacity},
		busyUntil: map[string]time.Duration{}, attemptTotals: attemptTotals, throttle: throttle{waiters: list.New()},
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
	// duplicateSize is the counted size of the pending attempts, except one.
	duplicateSize int
	// reserve is the part of a limiter's balance that this call may not spend.
	reserve float64

	createdAt, firstDelay, roundStartedAt time.Duration
	// wakeAt is the last result of GetWakeTime. extendedUntil, unless zero, is the earliest end of the current round.
	wakeAt, extendedUntil time.Duration
	// hasFreeAttempt lets one attempt bypass the limiter, which thus slows a call down but never starves it.
	hasFreeAttempt bool
	isAnswered     bool
	waiter         permitWaiter
}

type attempt struct {
	node      string
	kind      AttemptKind
	startedAt time.Duration
	// repeatAt is the time from which the call may ask node again. For a failed attempt, it is the time of the failure.
	repeatAt time.Duration
	isFailed bool
	// isScored is set once the attempt can no longer count against node.
	isScored bool
	// isExclusive is set once the other uploads were aborted. Before responsiveUntil, only a speculative attempt then starts.
	isExclusive, isSpeculative bool
	probedAt, responsiveUntil  time.Duration
	receivedSize               int
}

// NewCall counts a call that sends bodySize bytes with each attempt.
func NewCall(selector *Selector, class *Class, bodySize int, now time.Duration) Call {
	selector.recordCall(now, bodySize)
	class.retries.Capacity = float64(retryCapacity - 1 + selector.width)
	class.throttle.setNodeCount(now, selector.width)
	class.throttle.limitProbeWait(now)
	return Call{
		selector: selector, class: class, bodySize: bodySize, hasFreeAttempt: true,
		createdAt: now, firstDelay: class.latency.GetTimeout(), roundStartedAt: now, wakeAt: now,
	}
}

// SetWakeHandler sets the function that asks the owner for a StartAttempt before GetWakeTime, when another call has returned a
// permit of the throttle. wake runs inside a method of that call, so it must not block or call any.
func (c *Call) SetWakeHandler(wake func()) { c.waiter.wake = wake }

// StartAttempt returns the node of an attempt that is due.
func (c *Call) StartAttempt(now time.Duration) (node string, isDue bool) {
	exclusiveIndex := c.findExclusiveUpload(now)
	if exclusiveIndex >= 0 && !c.mayBeLost(&c.attempts[exclusiveIndex], now) {
		c.RestartRound(now)
		return "", false
	}
	if c.isDuplicatePostponed(now) {
		return "", false
	}
	if len(c.attempts) == 0 {
		// The throttle may have withheld the first attempt.
		c.RestartRound(now)
	} else if now >= c.getRoundEnd() {
		c.endRound(now)
	}
	limiter, kind := &c.class.retries, c.getNextKind()
	if kind == EarlyHedge {
		if limiter = &c.class.hedges; now < c.class.backoffUntil {
			return "", false
		}
	}
	if now < c.roundStartedAt || !c.hasFreeAttempt && (len(c.attempts) >= c.getDueCount() || !limiter.AllowsRepeat(now, c.reserve)) {
		return "", false
	}
	if c.isThrottled(now) {
		return "", false
	}
	if node, isDue = c.selectNode(now); !isDue {
		return "", false
	}
	c.class.throttle.removeWaiter(&c.waiter)
	c.class.throttle.recordAttempt(now, c.getPendingCount() > 0, c.selector.random)
	if !c.hasFreeAttempt {
		limiter.RecordRepeat()
	}
	c.hasFreeAttempt = false
	c.attempts = append(c.attempts, attempt{node: node, kind: kind, startedAt: now, repeatAt: now + c.class.schedule.MaxDelay, isSpeculative: exclusiveIndex >= 0})
	c.class.uploadSize += c.bodySize
	c.updateDuplicateSize(c.getPendingCount())
	return node, true
}

// GetKind returns the kind of an attempt.
func (c *Call) GetKind(index int) AttemptKind { return c.attempts[index].kind }

// GetWakeTime returns the time of the next StartAttempt. It may precede the end of the round, which other calls move.
func (c *Call) GetWakeTime(now time.Duration) time.Duration {
	c.wakeAt = c.findWakeTime(now)
	return c.wakeAt
}

func (c *Call) findWakeTime(now time.Duration) time.Duration {
	if now < c.roundStartedAt {
		return c.roundStartedAt
	}
	if c.isDuplicatePostponed(now) {
		return now + duplicatePollInterval
	}
	if c.isThrottled(now) {
		if c.getPendingCount() == 0 {
			c.class.throttle.addWaiter(&c.waiter)
		}
		// The newest call wakes first and takes the probe, because it has the most time left for an answer.
		return min(c.class.throttle.nextProbeAt+(now-c.createdAt)/probeAgeDivisor, now+c.class.schedule.MaxDelay)
	}
	if c.failureCount == 0 && len(c.attempts) < c.getDueCount() {
		// The answers of other calls may refill the limiter.
		return min(c.getRoundEnd(), now+c.firstDelay)
	}
	return min(c.getRoundEnd(), now+c.class.schedule.MaxDelay)
}

// RecordAnswer counts the attempt that ends the call. Losing attempts give no sample, or an attack would delay the hedges.
func (c *Call) RecordAnswer(index int, now time.Duration) {
	c.isAnswered, c.class.unansweredCount = true, 0
	c.class.hedges.RecordCall()
	c.class.retries.RecordCall()
	c.class.overloadReporters = nil
	c.class.throttle.recordAnswer(now, c.getPendingCount() == 1 && now-c.attempts[index].startedAt < slowAnswerLatency)
	c.class.latency.Observe(now - c.attempts[index].startedAt)
	sample := uploadSample{c.bodySize, now - c.attempts[index].startedAt, now}
	if c.bodySize >= minUploadSampleSize {
		c.class.lastUpload = sample
	}
	if c.bodySize >= minCountedSize {
		c.class.lastCountedUpload = sample
	}
	for earlierIndex := range c.attempts {
		if c.attempts[earlierIndex].isFailed {
			c.recordLoss(&c.attempts[earlierIndex])
		}
	}
	c.selector.recordAnswer(c.attempts[index].node, now)
}

// RecordDecline counts an early hedge that its node has declined. That is no failure, of the call or of the node.
func (c *Call) RecordDecline(index int, now time.Duration) {
	c.attempts[index].isScored = true
	c.startBackoff(now)
}

// RecordFailure counts a response that is no answer. The client leaves its node only once another
// node answers, because a lost shard, an overload or the client's own link makes every node fail.
func (c *Call) RecordFailure(index int, now, retryAfter time.Duration) {
	c.markFailed(index, now)
	if retryAfter > 0 {
		c.class.busyUntil[c.attempts[index].node] = now + retryAfter
		c.selector.recordRefusal(c.attempts[index].node, c.attempts[index].startedAt)
		if c.failureCount > 1 {
			c.startBackoff(now)
		}
	} else {
		c.reserve = errorReserve
	}
}

// RecordConnectionFailure is RecordFailure for an attempt that has had no response. The client leaves its node at once: it
// has no connection to keep, and with an empty retry budget it would never ask another node.
func (c *Call) RecordConnectionFailure(index int, now time.Duration) {
	c.markFailed(index, now)
	c.selector.removePreferred(c.attempts[index].node)
	// An outage of the client's own link may have emptied the limiter.
	if len(c.attempts) == 1 && now >= c.class.nextFreeRetryAt {
		c.hasFreeAttempt, c.class.nextFreeRetryAt = true, now+freeRetryInterval
	}
}

// RestartRound moves the start of the current round to at: to the latest part of a large response, with which a hedge would
// only share the link, or to a future time before which no attempt can succeed.
func (c *Call) RestartRound(at time.Duration) { c.roundStartedAt = max(c.roundStartedAt, at) }

// Finish ends the call. No method may be called afterwards.
func (c *Call) Finish(now time.Duration) {
	c.class.uploadSize -= c.bodySize * c.getPendingCount()
	c.updateDuplicateSize(0)
	c.class.throttle.removeWaiter(&c.waiter)
	switch {
	case c.isAnswered:
	case c.reserve > 0:
		c.class.throttle.recordErrorResponse(now)
	default:
		if c.class.unansweredCount++; c.class.countsTimeouts && c.hasOverdueAttempt(now) {
			c.class.throttle.recordTimeout(c.createdAt, now)
		}
	}
	// A timeout below the hedge delay ends no round, and would otherwise keep the client at an unresponsive node.
	for _, pending := range c.attempts {
		if !c.isAnswered && !pending.isFailed && !pending.isScored {
			c.selector.removePreferred(pending.node)
		}
	}
}

// hasOverdueAttempt includes a failed attempt, because a connection may time out just before its call.
func (c *Call) hasOverdueAttempt(now time.Duration) bool {
	return slices.ContainsFunc(c.attempts, func(sent attempt) bool {
		if sent.isFailed {
			return sent.repeatAt-sent.startedAt >= responseTimeout
		}
		return now-sent.startedAt >= responseTimeout
	})
}

func (c *Call) isThrottled(now time.Duration) bool {
	return !c.class.throttle.allowsAttempt(now, c.getPendingCount() > 0)
}

func (c *Call) markFailed(index int, now time.Duration) {
	c.failureCount++
	c.class.uploadSize -= c.bodySize
	c.updateDuplicateSize(c.getPendingCount())
	c.attempts[index].repeatAt, c.attempts[index].isFailed = now, true
}

func (c *Call) getNextKind() AttemptKind {
	switch {
	case len(c.attempts) == 0:
		return FirstAttempt
	case c.failureCount == 0 && c.round <= lastEarlyRound:
		return EarlyHedge
	default:
		return Retry
	}
}

func (c *Call) getRoundEnd() time.Duration {
	schedule := c.class.schedule
	delay := schedule.GetDelay(c.round, c.firstDelay)
	if c.round == lastEarlyRound {
		delay = 2*schedule.MaxDelay - c.firstDelay - schedule.GetDelay(1, c.firstDelay)
	}
	delay += c.limitUploadDelay(time.Duration(c.class.uploadSize)*uploadDelayPerByte, c.bodySize, c.class.lastUpload)
	return max(c.roundStartedAt+delay, c.extendedUntil)
}

// limitUploadDelay bounds delay by the time of size bytes at the rate of a recent upload, because delay also counts the attempts
// that wait at an unresponsive node.
func (c *Call) limitUploadDelay(delay time.Duration, size int, upload uploadSample) time.Duration {
	if len(c.attempts) == 0 || upload.answeredAt <= c.attempts[0].startedAt-c.class.schedule.MaxDelay || upload.size == 0 {
		return delay
	}
	// The first of several simultaneous uploads to end says less about the others than one that started later.
	if upload.answeredAt-upload.duration < c.attempts[0].startedAt+c.firstDelay {
		upload.duration *= uploadTimeFactor
	}
	return min(delay, upload.duration*time.Duration(max(size, upload.size))/time.Duration(upload.size))
}

func (c *Call) getDueCount() int {
	totals := c.class.attemptTotals
	return max(totals[min(c.round, len(totals)-1)], 1+min(c.failureCount, maxImmediateRetries))
}

// getFreeInterval gives a read a free attempt in each late round, one within 2 s after one sign of an overload, and none after both.
func (c *Call) getFreeInterval(now time.Duration) time.Duration {
	interval := float64(c.class.schedule.MaxDelay)
	if c.failureCount > 0 || now < c.class.backoffUntil {
		interval *= freeIntervalGrowth
	}
	if c.class.unansweredCount > 1 {
		interval *= freeIntervalGrowth
	}
	return time.Duration(interval)
}

func (c *Call) startBackoff(now time.Duration) {
	c.class.backoffUntil = now + backoffDuration/time.Duration(c.selector.width)
}

// endRound extends a round once if the owner has woken late. Its process is then short of processor time, and a response
// probably waits there too, so a hedge would add to that load and suspect a healthy node.
func (c *Call) endRound(now time.Duration) {
	if lateness := now - c.wakeAt; lateness >= minLateness && c.extendedUntil == 0 && c.getPendingCount() > 0 {
		c.extendedUntil = now + min(lateness, c.class.schedule.MaxDelay)
		return
	}
	c.round, c.roundStartedAt, c.extendedUntil = c.round+1, now, 0
	c.hasFreeAttempt = now-c.attempts[len(c.attempts)-1].startedAt >= c.getFreeInterval(now)
	for index := range c.attempts {
		if !c.attempts[index].isFailed && now-c.attempts[index].startedAt >= c.firstDelay {
			c.recordLoss(&c.attempts[index])
		}
	}
}

func (c *Call) recordLoss(lost *attempt) {
	if !lost.isScored {
		lost.isScored = true
		c.selector.RecordLoss(lost.node, lost.startedAt)
	}
}

// selectNode returns a node again only if the call has asked every node. Only a first attempt may go to a node within its
// Retry-After: the client then neither multiplies an overload nor leaves the cluster idle.
func (c *Call) selectNode(now time.Duration) (node string, isFound bool) {
	hasUntriedNode := len(c.attempts) < len(c.selector.nodes)
	// A single URL may be a load balancer, which sends each attempt to another node.
	mayRepeat := len(c.selector.nodes) == 1 && c.round >= firstWideRound && c.bodySize < MinUploadSize
	return c.selector.selectNode(now, func(node string) bool {
		return len(c.attempts) == 0 || now >= c.class.busyUntil[node] && !slices.ContainsFunc(c.attempts, func(earlier attempt) bool {
			return earlier.node == node && (hasUntriedNode || now < earlier.repeatAt && !mayRepeat)
		})
	})
}
