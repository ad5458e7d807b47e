package client

import (
	"cmp"
	"container/list"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minWindow, initialWindow = 4, 32
	// A window is at most twice what was lately in use, plus windowHeadroom, so a burst starts slowly too.
	windowHeadroom = 16
	// The window is adjusted once it has minWindowSamples, and at most once each windowInterval.
	minWindowSamples, maxWindowSamples = 12, 256
	windowInterval                     = 100 * time.Millisecond
	maxSampleAge                       = time.Second
	// maxRefusedShare is twice what a flood of a tenth of the nodes can cause.
	maxRefusedShare = 0.2
	maxRefusalAge   = 5 * time.Second
	// A backlog is over backlogFactor waiting calls for each attempt in progress.
	backlogFactor = 2
	// The factors by which one adjustment multiplies the window.
	windowIncrease, windowDecrease, maxWindowDecrease = 1.125, 0.85, 0.4
	// slowStartDelay is the time after a decrease, or after queue delay in an overload, from which a full window
	// doubles in each round trip again.
	slowStartDelay = 2 * time.Second
	// The base latency rises by at most 1 ms in baseDriftDivisor ms, so that it follows a change of route.
	baseDriftDivisor = 200
)

// window is the congestion control of a traffic class: a limit on its attempts in progress. Without it, slow
// replies make a busy client open ever more connections, whose packets keep the cluster slow. It follows the
// median latency, which silent nodes do not raise while they are a minority. See journal/overload.md.
type window struct {
	schedule *schedule

	mutex        sync.Mutex
	limit        float64
	pendingCount int
	// waiters holds a *slotWaiter for each call that has no attempt in progress, oldest first.
	waiters list.List
	floor   rateFloor

	// sampledLatency is the median of the last samples, and baseLatency the least recent one. Both are zero at first.
	sampledLatency                                  atomic.Int64
	baseLatency                                     time.Duration
	adjustedAt, decreasedAt, refusedAt, slowStartAt time.Time
	// isCongested describes the last samples. One such set may come from a pause of this process, so it takes two.
	isCongested bool
	// peakCount is the greatest pendingCount since adjustedAt.
	peakCount int
	// The samples are from the attempts that started after decreasedAt and ended after adjustedAt.
	latencies    []time.Duration
	refusedCount int
	// failedCount counts the latencies of failures. Those may be far below any answer's, so baseLatency skips them.
	failedCount int
}

// slotWaiter is a call's entry in window.waiters. Only that call's goroutine assigns wakeUps.
type slotWaiter struct {
	element  *list.Element
	wakeUps  chan struct{}
	queuedAt time.Time
	// timeout is the call's, up to the reference timeout.
	timeout time.Duration
	// hasSlot is set from when the window passes a slot to the call until the call uses or returns it.
	hasSlot bool
}

// acquireSlot takes a slot, which the caller must release. If none is free, waiter, unless it is nil, is woken once
// it has one. An attempt that is due takes a slot regardless, but a waiter's only within the rate floor.
func (window *window) acquireSlot(isFirst, isDue bool, waiter *slotWaiter) bool {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if waiter != nil && waiter.hasSlot {
		waiter.hasSlot = false
		return true
	}
	isFull := window.pendingCount >= int(window.limit)
	if isFull && isDue && waiter != nil {
		window.updateFloor(0)
		maxLatency := window.baseLatency + window.schedule.referenceTimeout/2
		if window.isOverloaded(time.Now()) {
			maxLatency = min(maxLatency, 2*window.getTargetLatency())
		}
		isDue = window.floor.admitsCall(window.pendingCount, maxLatency)
	}
	// While most attempts wait in queues, a slow one is no sign of a silent node, and its hedge only adds load.
	isUselessHedge := waiter == nil && window.hasQueueDelay()
	if isDue || !isFull && !isUselessHedge {
		window.occupySlot(isFirst || isFull && waiter != nil, waiter)
		return true
	}
	if waiter != nil && waiter.element == nil {
		waiter.element, waiter.wakeUps = window.waiters.PushBack(waiter), make(chan struct{}, 1)
		waiter.queuedAt = time.Now()
		// A retry has already waited for its turn.
		if !isFirst {
			window.waiters.MoveToFront(waiter.element)
		}
	}
	return false
}

func (window *window) occupySlot(spendsCredit bool, waiter *slotWaiter) {
	if spendsCredit {
		window.floor.credit = max(window.floor.credit-1, 0)
	}
	window.pendingCount++
	window.peakCount = max(window.peakCount, window.pendingCount)
	window.removeWaiter(waiter)
}

// releaseSlots frees count slots, and one that waiter has not used, and ends its wait.
func (window *window) releaseSlots(count int, waiter *slotWaiter) {
	// A wake-up can take a system call, for which the mutex must not be held.
	for _, wakeUps := range window.reassignSlots(count, waiter) {
		wakeUps <- struct{}{}
	}
}

// reassignSlots passes the free slots to waiters. If those had to compete with new calls, most would wake in vain.
func (window *window) reassignSlots(count int, waiter *slotWaiter) (wakeUps []chan struct{}) {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if waiter != nil && waiter.hasSlot {
		waiter.hasSlot = false
		count++
	}
	window.pendingCount -= count
	window.removeWaiter(waiter)
	for range min(int(window.limit)-window.pendingCount, window.waiters.Len()) {
		// After a short burst every waiter is served in time. In an overload some cannot be, and the newest
		// is the least likely to time out.
		next := window.waiters.Front().Value.(*slotWaiter)
		if time.Since(next.queuedAt) > min(next.timeout/2, next.timeout-2*window.getCurrentLatency()) {
			next = window.waiters.Back().Value.(*slotWaiter)
		}
		window.occupySlot(true, next)
		next.hasSlot, wakeUps = true, append(wakeUps, next.wakeUps)
	}
	return wakeUps
}

// hasBacklog reports that more calls wait than the rate floor explains, so the demand far exceeds what is served.
func (window *window) hasBacklog() bool {
	return window.waiters.Len() > backlogFactor*window.pendingCount
}

func (window *window) removeWaiter(waiter *slotWaiter) {
	if waiter != nil && waiter.element != nil {
		window.waiters.Remove(waiter.element)
		waiter.element = nil
	}
}

func (window *window) recordAnswer() {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.updateFloor(1)
}

func (window *window) updateFloor(answerCount float64) {
	now := time.Now()
	window.floor.recordAnswers(answerCount, window.waiters.Len() > 0 || now.Sub(window.decreasedAt) < slowStartDelay, now)
}

// isExceeded reports that attempts have started although the window was full, and that calls are waiting.
func (window *window) isExceeded() bool {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.pendingCount > int(window.limit) && window.waiters.Len() > 0
}

// extendHedgeDelay lengthens the delay of a first hedge for a distant or congested cluster, which would otherwise
// receive a duplicate of most calls.
func (window *window) extendHedgeDelay(delay time.Duration) time.Duration {
	// The usual case avoids the mutex, which limits the rate of a busy client.
	if 2*time.Duration(window.sampledLatency.Load()) <= delay {
		return delay
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	latency := window.getCurrentLatency()
	return max(delay, min(2*latency, 2*delay), (latency-window.baseLatency)*7/4)
}

func (window *window) getTargetLatency() time.Duration {
	return min(window.baseLatency*5/4+window.schedule.maxQueueDelay, window.schedule.referenceTimeout/2)
}

// getCurrentLatency returns sampledLatency, or baseLatency once the samples are too old to describe the cluster.
func (window *window) getCurrentLatency() time.Duration {
	if time.Since(window.adjustedAt) > maxSampleAge {
		return window.baseLatency
	}
	return time.Duration(window.sampledLatency.Load())
}

// hasQueueDelay reports that attempts have over half of the tolerated queue delay. A window that grew up to the
// target would overshoot it, because the samples lag by a round trip.
func (window *window) hasQueueDelay() bool {
	return window.getCurrentLatency() > window.baseLatency*3/2+window.schedule.maxQueueDelay/2
}

// isOverloaded reports a backlog that a refusal has lately confirmed. Added latency alone causes no refusal.
func (window *window) isOverloaded(now time.Time) bool {
	return now.Sub(window.refusedAt) < maxRefusalAge && window.hasBacklog()
}

func (window *window) countSamples() int { return len(window.latencies) + window.refusedCount }

func (window *window) recordReply(reply *reply, now time.Time) {
	latency := max(reply.latency-reply.request.getUploadDelay(), 1)
	isRefused := reply.isOverloaded() || reply.isOutOfSockets()
	// An attempt that failed quickly and unsent passed no queue. Many such samples would hide an overload.
	if reply.isUnsent && !isRefused && latency < window.schedule.maxQueueDelay {
		return
	}
	window.mutex.Lock()
	defer window.mutex.Unlock()
	if isRefused {
		window.refusedAt = now
	}
	isPrompt := !isRefused && (latency <= window.getTargetLatency() && !window.hasQueueDelay() || window.baseLatency == 0)
	isInUse := window.waiters.Len() > 0 || 2*window.pendingCount >= int(window.limit)
	if isPrompt && isInUse && !now.Before(window.slowStartAt) {
		window.limit++
	}
	switch {
	case reply.startedAt.Before(window.decreasedAt) || window.countSamples() == maxWindowSamples:
	case isRefused:
		window.refusedCount++
	default:
		window.latencies = append(window.latencies, latency)
		if reply.networkError != nil || reply.status >= http.StatusInternalServerError {
			window.failedCount++
		}
	}
	if window.countSamples() >= minWindowSamples && now.Sub(window.adjustedAt) >= windowInterval {
		window.adjustLimit(now)
		window.latencies, window.refusedCount, window.failedCount = window.latencies[:0], 0, 0
		window.peakCount = window.pendingCount
	}
}

// adjustLimit keeps the median latency below the target, and the refusals below maxRefusedShare.
func (window *window) adjustLimit(now time.Time) {
	factor, elapsed := windowIncrease, now.Sub(window.adjustedAt)
	window.adjustedAt = now
	if float64(window.refusedCount) > maxRefusedShare*float64(window.countSamples()) {
		factor = windowDecrease
	}
	if len(window.latencies) > 0 {
		slices.Sort(window.latencies)
		median := window.latencies[len(window.latencies)/2]
		window.sampledLatency.Store(int64(median))
		if answers := window.latencies[window.failedCount:]; len(answers) > 0 {
			base := answers[len(answers)/2]
			window.baseLatency = min(base, cmp.Or(window.baseLatency, base)+elapsed/baseDriftDivisor)
		}
		if target := window.getTargetLatency(); median > target {
			factor = max(windowDecrease*float64(target)/float64(median), maxWindowDecrease)
		} else if window.hasQueueDelay() {
			if factor = min(factor, 1); window.isOverloaded(now) {
				window.slowStartAt = now.Add(slowStartDelay)
			}
		}
	}
	wasCongested := window.isCongested
	if window.isCongested = factor < 1; !window.isCongested {
		window.limit = min(window.limit*factor, float64(2*window.peakCount+windowHeadroom))
	} else if wasCongested && float64(window.pendingCount) <= 2*window.limit {
		// While most attempts bypass the window, a further decrease has no effect but to slow the recovery.
		window.limit, window.decreasedAt = max(min(window.limit, float64(window.peakCount))*factor, minWindow), now
		window.slowStartAt = now.Add(slowStartDelay)
	}
}
