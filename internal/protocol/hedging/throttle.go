package hedging

import (
	"container/list"
	"math/rand/v2"
	"time"
)

// journal/client-throttle.md has the measurements.
const (
	// A reachable node responds within responseTimeout, with an error if the key's copies are blocked.
	responseTimeout = 1600 * time.Millisecond
	// An answer within slowAnswerLatency is prompt, unless it needed a hedge.
	slowAnswerLatency = time.Second
	// The full balance has permitsPerNode for each node in use. So a small client needs two timeouts, because one may be of a
	// blocked key at a blocked node.
	permitsPerNode, permitsPerTimeout = 3, 2
	// The next probe is due at most maxProbeWait after the start of a read, which leaves the time for an answer within 2 s.
	maxProbeWait = 1600 * time.Millisecond
	// After an unanswered probe, the throttling lasts until the next one has been due for idleDuration.
	idleDuration = 3 * time.Second
)

// overloadSign has the limits that follow one sign of an overload. The jitter of probeInterval is half of it either way.
type overloadSign struct{ probeInterval, throttleDuration time.Duration }

// A timeout costs a connection and up to 16 attempts, and a refusal little. Both throttle for less than a recovery may take.
var (
	refusalSign = overloadSign{probeInterval: 1600 * time.Millisecond, throttleDuration: 3 * time.Second}
	timeoutSign = overloadSign{probeInterval: 3 * time.Second, throttleDuration: 9 * time.Second}
)

// throttle withholds attempts, first ones too, while they would only wait in a queue: of the cluster, or of the client's own
// process or link. A Limiter cannot end such an overload, because it admits every first attempt.
//
// A timeout costs permits and an answer returns one, and lasting timeouts with an empty balance activate the throttle.
// While it is active, every attempt costs a permit and a prompt answer earns two, so the attempts stay within twice the answers,
// plus the probes.
type throttle struct {
	// spentCount is the number of permits that the balance lacks, from 0 to capacity.
	spentCount, capacity int
	// The throttle is active until the later of these times. An answer clears probingUntil.
	overloadedUntil, probingUntil time.Duration
	// From nextProbeAt on, one attempt needs no permit.
	nextProbeAt, probeInterval time.Duration
	// firstTimeoutAt is the time of the last timeout that found the balance full.
	firstTimeoutAt time.Duration
	// waiters has each *permitWaiter, the newest last. If they only polled, most of the permits that answers earn would exceed capacity.
	waiters *list.List
}

// permitWaiter is the entry in throttle.waiters of a call that has no pending attempt.
type permitWaiter struct {
	wake    func()
	element *list.Element
}

func (t *throttle) addWaiter(waiter *permitWaiter) {
	if waiter.element == nil && waiter.wake != nil {
		waiter.element = t.waiters.PushBack(waiter)
	}
}

func (t *throttle) removeWaiter(waiter *permitWaiter) {
	if waiter.element != nil {
		t.waiters.Remove(waiter.element)
		waiter.element = nil
	}
}

// returnPermits wakes the newest waiters, because they have the most time left for an answer, and all once the throttling has ended.
func (t *throttle) returnPermits(now time.Duration, count int) {
	if t.spentCount, t.probingUntil = max(t.spentCount-count, 0), 0; !t.isActive(now) {
		count = t.waiters.Len()
	}
	for range min(count, t.waiters.Len()) {
		waiter := t.waiters.Back().Value.(*permitWaiter)
		t.removeWaiter(waiter)
		waiter.wake()
	}
}

// setNodeCount adds no permit to an active throttle, because the count follows the rate of calls, not that of answers.
func (t *throttle) setNodeCount(now time.Duration, count int) {
	capacity := permitsPerNode * count
	if t.isActive(now) {
		t.spentCount += capacity - t.capacity
	}
	t.spentCount, t.capacity = min(max(t.spentCount, 0), capacity), capacity
}

// limitProbeWait follows the start of a call, and the refusal that makes a call wait.
func (t *throttle) limitProbeWait(now time.Duration) {
	t.nextProbeAt = min(t.nextProbeAt, now+maxProbeWait)
}

func (t *throttle) isActive(now time.Duration) bool {
	return now < max(t.overloadedUntil, t.probingUntil)
}

// hasPermit leaves half of the balance to the calls without a pending attempt. Duplicates must get the rest, or the timeouts
// at blocked nodes would keep the throttle active.
func (t *throttle) hasPermit(isDuplicate bool) bool {
	if isDuplicate {
		return 2*t.spentCount < t.capacity
	}
	return t.spentCount < t.capacity
}

func (t *throttle) allowsAttempt(now time.Duration, isDuplicate bool) bool {
	return !t.isActive(now) || t.hasPermit(isDuplicate) || now >= t.nextProbeAt
}

func (t *throttle) recordAttempt(now time.Duration, isDuplicate bool, random *rand.Rand) {
	switch {
	case !t.isActive(now):
	case t.hasPermit(isDuplicate):
		t.spentCount++
	default:
		t.scheduleProbe(now, random)
	}
}

// recordAnswer only returns the permit of an answer that is not prompt, so that the queue and the losses do not grow.
func (t *throttle) recordAnswer(now time.Duration, isPrompt bool) {
	earnedCount := 1
	if t.isActive(now) && isPrompt {
		earnedCount = 2
	}
	t.returnPermits(now, earnedCount)
}

// recordErrorResponse counts a call that a node has failed, so the client's process and link can deliver a response. Earlier
// timeouts were then probably of blocked keys too, whose errors come late.
func (t *throttle) recordErrorResponse(now time.Duration) {
	if !t.isActive(now) {
		t.spentCount = 0
	}
	t.returnPermits(now, 1)
}

// recordTimeout leaves the first probe due, because the client's link may be back after an outage.
//
// A call that began before firstTimeoutAt activates nothing, because one pause or short outage ends all pending calls.
func (t *throttle) recordTimeout(createdAt, now time.Duration) {
	if t.spentCount == 0 {
		t.firstTimeoutAt = now
	}
	t.spentCount = min(t.spentCount+permitsPerTimeout, t.capacity)
	if isLasting := createdAt >= t.firstTimeoutAt; t.isActive(now) || isLasting && t.spentCount == t.capacity {
		t.activateThrottle(now, timeoutSign)
	}
}

func (t *throttle) recordClusterOverload(now time.Duration, random *rand.Rand) {
	wasActive := t.isActive(now)
	if t.activateThrottle(now, refusalSign); !wasActive {
		t.scheduleProbe(now, random)
		t.limitProbeWait(now)
	}
}

// activateThrottle only prolongs a throttling in progress.
func (t *throttle) activateThrottle(now time.Duration, sign overloadSign) {
	if !t.isActive(now) {
		t.spentCount, t.nextProbeAt = t.capacity, now
	}
	t.overloadedUntil, t.probeInterval = now+sign.throttleDuration, sign.probeInterval
}

func (t *throttle) scheduleProbe(now time.Duration, random *rand.Rand) {
	t.nextProbeAt = now + t.probeInterval/2 + time.Duration(random.Int64N(int64(t.probeInterval)))
	t.probingUntil = t.nextProbeAt + idleDuration
}
