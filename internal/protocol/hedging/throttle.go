package hedging

import (
	"slices"
	"time"
)

// journal/client-throttle.md has the measurements.
const (
	// A reachable node responds within responseTimeout, with an error if the key's copies are blocked.
	responseTimeout = 1600 * time.Millisecond
	// An answer within slowAnswerLatency is prompt, unless it needed a hedge.
	slowAnswerLatency = time.Second
	// A small client needs two timeouts, because one may be of a blocked key at a blocked node.
	permitsPerTimeout = 2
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
// Reports of several nodes activate it, and so do lasting timeouts while some packets pass. Timeouts without any contact are an
// outage, in which attempts reach no queue. While it is active, every attempt costs a permit and a prompt answer earns two, so
// the attempts stay within twice the answers, plus the probes.
type throttle struct {
	// spentCount is the number of permits that the balance lacks, from 0 to capacity.
	spentCount, capacity int
	// The throttle is active until the later of these times. An answer clears probingUntil.
	overloadedUntil, probingUntil time.Duration
	sign                          overloadSign
	// From nextProbeAt on, one attempt needs no permit.
	nextProbeAt time.Duration
	// firstTimeoutAt is the time of the last timeout that found the balance full, or was of an outage.
	firstTimeoutAt time.Duration
	// lastContactAt is the time of the last response, new connection or late timer.
	lastContactAt time.Duration
	// reporters has the nodes that have reported an overload of the cluster since the last answer.
	reporters []string
}

// setCapacity adds no permit to an active throttle, because capacity follows the rate of calls, not that of answers.
func (t *throttle) setCapacity(now time.Duration, capacity int) {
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

// needsProbe reports whether an attempt may start only from nextProbeAt on. Half of the balance is left to the calls without a
// pending attempt. Duplicates must get the rest, or the timeouts at blocked nodes would keep the throttle active.
func (t *throttle) needsProbe(now time.Duration, isDuplicate bool) bool {
	if isDuplicate {
		return t.isActive(now) && 2*t.spentCount >= t.capacity
	}
	return t.isActive(now) && t.spentCount >= t.capacity
}

func (t *throttle) recordAttempt(now time.Duration, isDuplicate bool, drawFraction func() float64) {
	if t.needsProbe(now, isDuplicate) {
		t.scheduleProbe(now, drawFraction)
	} else if t.isActive(now) {
		t.spentCount++
	}
}

// recordAnswer returns the permits that it has earned. An answer that is not prompt only returns its own, so that the queue
// and the losses do not grow.
func (t *throttle) recordAnswer(now time.Duration, isPrompt bool) (permitCount int) {
	if permitCount = 1; t.isActive(now) && isPrompt {
		permitCount = 2
	}
	t.spentCount, t.probingUntil, t.reporters = max(t.spentCount-permitCount, 0), 0, nil
	return permitCount
}

// recordError counts a call that a node has failed, so the client's process and link can deliver a response. Earlier
// timeouts were then probably of blocked keys too, whose errors come late.
func (t *throttle) recordError(now time.Duration) {
	if !t.isActive(now) {
		t.spentCount = 0
	}
	t.spentCount, t.probingUntil = max(t.spentCount-1, 0), 0
}

// recordTimeout counts a call without a result. isOverdue means that a node had the time to respond.
// Withheld calls prolong the throttling, or clients that get no answer would leave it and repeat their bursts.
//
// A call that began before firstTimeoutAt activates nothing, because one pause or outage ends all pending calls.
func (t *throttle) recordTimeout(createdAt, now time.Duration, isOverdue bool) {
	if t.isActive(now) && t.sign == timeoutSign {
		t.activateThrottle(now, timeoutSign)
	}
	isOutage := !t.isActive(now) && t.lastContactAt < createdAt
	if t.spentCount == 0 || isOutage {
		t.firstTimeoutAt = now
	}
	if isOutage || !isOverdue {
		return
	}
	t.spentCount = min(t.spentCount+permitsPerTimeout, t.capacity)
	if isLasting := createdAt >= t.firstTimeoutAt; t.isActive(now) || isLasting && t.spentCount == t.capacity {
		t.activateThrottle(now, timeoutSign)
	}
}

// recordReport counts a report of an overloaded cluster by node. Unless the throttle is active, the client believes only
// minReporterCount nodes, so that one faulty node cannot throttle it.
func (t *throttle) recordReport(now time.Duration, node string, minReporterCount int, drawFraction func() float64) (isBelieved bool) {
	wasActive := t.isActive(now)
	if !wasActive && !slices.Contains(t.reporters, node) {
		t.reporters = append(t.reporters, node)
	}
	if !wasActive && len(t.reporters) < minReporterCount {
		return false
	}
	t.reporters = nil
	if t.activateThrottle(now, refusalSign); !wasActive {
		t.scheduleProbe(now, drawFraction)
		t.limitProbeWait(now)
	}
	return true
}

// activateThrottle only prolongs a throttling in progress.
func (t *throttle) activateThrottle(now time.Duration, sign overloadSign) {
	if !t.isActive(now) {
		t.spentCount, t.nextProbeAt = t.capacity, now
	}
	t.overloadedUntil, t.sign = now+sign.throttleDuration, sign
}

func (t *throttle) scheduleProbe(now time.Duration, drawFraction func() float64) {
	t.nextProbeAt = now + time.Duration((0.5+drawFraction())*float64(t.sign.probeInterval))
	t.probingUntil = t.nextProbeAt + idleDuration
}
