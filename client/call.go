package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// maxPendingAttempts is the capacity of a call's reply channel, so a losing attempt never blocks.
	maxPendingAttempts = 24
	// maxAttemptDuration ends an attempt of a call with a distant deadline.
	maxAttemptDuration = 10 * time.Second
	// sparseAttemptCount is the number of attempts in a reference timeout once the cluster is overloaded or
	// the shard is down. The whole schedule would multiply an overload by ten.
	sparseAttemptCount = 4
	// promptReplyFactor times the first hedge delay is the longest latency that ends a suspicion. For
	// reads in a data center, that excludes a reply that needed TCP's retransmission timeout of 200 ms.
	promptReplyFactor = 4
)

// call starts the attempts of one operation on schedule, and hands their replies to its owner, who decides
// which of them is final. An attempt is never cancelled: it runs to its reply or its deadline, so the
// connection of a losing attempt stays reusable.
type call struct {
	client   *Client
	ctx      context.Context
	class    *trafficClass
	deadline time.Time
	timer    *time.Timer
	replies  chan *reply
	// pendingCount counts the attempts whose replies awaitReply has not returned yet. Each holds a slot of the window.
	pendingCount int
	waiter       slotWaiter
	answer       *reply
	lastFailure  *reply
	// unavailableCount counts the nodes that got no answer for the key. After two, others do no better.
	unavailableCount int
	// isLate is set once an attempt has started at its latest time.
	isLate bool

	// The remaining fields describe the current request, which is nil once no attempt may start.
	request           *request
	timeout           time.Duration
	attempts          []*reply
	earlyAt, latestAt time.Time
	// tryCount also counts the tries that found no endpoint or no budget, so that those back off too.
	tryCount int
}

func (client *Client) startCall(ctx context.Context, class *trafficClass, request *request) *call {
	class.recordCall()
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(class.schedule.defaultTimeout)
	}
	call := &call{client: client, ctx: ctx, class: class, deadline: deadline, replies: make(chan *reply, maxPendingAttempts)}
	call.replaceRequest(request)
	call.waiter.timeout = call.getScheduleTimeout()
	return call
}

// replaceRequest restarts the schedule for request. Replies to earlier requests still arrive.
func (call *call) replaceRequest(request *request) {
	now := time.Now()
	call.request, call.attempts, call.tryCount = request, nil, 0
	call.timeout, call.earlyAt, call.latestAt = call.deadline.Sub(now), now, now
}

// getScheduleTimeout returns the timeout to which delays are proportional. A longer one does not stretch them.
func (call *call) getScheduleTimeout() time.Duration {
	return min(call.timeout, call.class.schedule.referenceTimeout)
}

// stop frees the slots of the losing attempts, which a silent node would hold until their deadline.
func (call *call) stop() {
	call.releaseSlots(call.pendingCount)
	if call.timer != nil {
		call.timer.Stop()
	}
}

// awaitReply returns the next reply, or nil once until has passed or the context has ended.
func (call *call) awaitReply(until time.Time) *reply {
	for {
		now := time.Now()
		// A reply that has arrived goes first: after a pause of this process, every timer is overdue.
		if len(call.replies) > 0 {
			return call.acceptReply(<-call.replies)
		}
		if !now.Before(until) || call.ctx.Err() != nil || call.client.lifetime.Err() != nil {
			return nil
		}
		delay := until.Sub(now)
		if call.request != nil {
			if !now.Before(call.earlyAt) {
				call.tryAttempt(now)
			}
			delay = min(delay, call.earlyAt.Sub(now))
		}
		if call.timer == nil {
			call.timer = time.NewTimer(delay)
		} else {
			call.timer.Reset(delay)
		}
		select {
		case reply := <-call.replies:
			return call.acceptReply(reply)
		case <-call.waiter.wakeUps:
			if call.pendingCount == 0 {
				call.earlyAt = time.Time{}
			}
		case <-call.timer.C:
		case <-call.ctx.Done():
		}
	}
}

func (call *call) acceptReply(reply *reply) *reply {
	call.pendingCount--
	call.releaseSlots(1)
	reply.isAccepted = true
	return reply
}

// tryAttempt starts an attempt if the window, an endpoint and the budget allow it, and sets the time of the next try.
func (call *call) tryAttempt(now time.Time) {
	isDue := !now.Before(call.latestAt)
	if end := call.getBackoffEnd(); now.Before(end) && call.needsBackoff(isDue) {
		call.scheduleTry(end, now)
		return
	}
	hasSlot := call.acquireSlot(now, isDue)
	if hasSlot {
		if endpoint := call.selectEndpoint(now, isDue); endpoint != nil && (isDue || len(call.attempts) == 0 || call.class.spendRetryBudget()) {
			call.advanceLatestTime(now, isDue)
			call.startAttempt(endpoint, now)
		} else {
			call.releaseSlots(1)
		}
	}
	earlyDelay := call.class.getEarlyDelay(call.tryCount) + call.request.getUploadDelay()
	if !hasSlot && len(call.attempts) == 0 {
		// A free slot wakes this call. Thousands of waiters that polled often would starve the attempts in progress.
		earlyDelay = max(earlyDelay, call.getScheduleTimeout()/2)
	}
	call.tryCount++
	call.scheduleTry(now.Add(addJitter(earlyDelay)), now)
}

func (call *call) scheduleTry(earlyAt, now time.Time) {
	if call.earlyAt = earlyAt; call.latestAt.After(now) && call.latestAt.Before(earlyAt) {
		call.earlyAt = call.latestAt
	}
}

// acquireSlot never refuses a hedge that is due, so a full window does not starve a call that has started.
func (call *call) acquireSlot(now time.Time, isDue bool) bool {
	window := &call.class.window
	switch {
	case call.pendingCount == maxPendingAttempts:
		return false
	case call.client.config.DisableCongestionControl:
		return window.acquireSlot(false, true, nil)
	case call.pendingCount > 0:
		return window.acquireSlot(false, isDue, nil)
	case len(call.attempts) > 0:
		return window.acquireSlot(false, isDue, &call.waiter)
	case call.tryCount == 0:
		// This is the latest time of the first attempt, unless that starts now.
		call.latestAt = now.Add(call.class.schedule.getLatestDelay(0, call.timeout) / 2)
		return window.acquireSlot(true, false, &call.waiter)
	case call.deadline.Sub(now) < min(2*call.class.getEarlyDelay(0), call.timeout/2):
		// An attempt that would probably time out wastes its work and closes its connection.
		call.releaseSlots(0)
		return false
	default:
		return window.acquireSlot(true, isDue, &call.waiter)
	}
}

// releaseSlots does nothing for a bulk call, which has no traffic class, or without a slot or a wait to end.
func (call *call) releaseSlots(count int) {
	if call.class != nil && (count > 0 || call.waiter.wakeUps != nil) {
		call.class.window.releaseSlots(count, &call.waiter)
	}
}

// advanceLatestTime sets the latest time of the attempt after the one that starts now.
func (call *call) advanceLatestTime(now time.Time, isDue bool) {
	schedule, attemptIndex := call.class.schedule, len(call.attempts)
	latestDelay := schedule.getLatestDelay(attemptIndex, call.timeout)
	if attemptIndex == 0 {
		call.latestAt, call.tryCount = now, 0
		latestDelay = call.class.window.extendHedgeDelay(latestDelay)
	} else if isDue && !call.isLate {
		// A call that is still unanswered counts now, so the client notices an overload before any timeout.
		call.isLate = true
		call.class.recordLatency(call.timeout)
	}
	// A short timeout must not start attempts faster than the cluster answers them.
	unscaledDelay := schedule.getLatestDelay(attemptIndex, schedule.referenceTimeout)
	latestDelay = max(latestDelay, min(unscaledDelay, 2*time.Duration(call.class.window.sampledLatency.Load())))
	if call.class.isClusterOverloaded() {
		latestDelay = max(latestDelay, call.getScheduleTimeout()/sparseAttemptCount)
	}
	latestDelay = addJitter(latestDelay)
	if attemptIndex >= len(schedule.latestDelays)-1 || now.Sub(call.latestAt) >= latestDelay {
		call.latestAt = now
	}
	call.latestAt = call.latestAt.Add(latestDelay)
}

// selectEndpoint prefers an endpoint that the call has not tried. Only a first attempt may go to one that
// is within its Retry-After: the client then neither multiplies the load on an overloaded cluster nor leaves it idle.
func (call *call) selectEndpoint(now time.Time, isDue bool) *endpoint {
	endpoints := *call.client.endpoints.Load()
	if len(call.attempts) == 0 {
		return pickEndpoint(endpoints, call.request, now, func(*endpoint) bool { return true })
	}
	selected := pickEndpoint(endpoints, call.request, now, func(candidate *endpoint) bool {
		return !candidate.isBusy(call.request, now) && !slices.ContainsFunc(call.attempts, func(attempt *reply) bool { return attempt.endpoint == candidate })
	})
	if selected != nil {
		return selected
	}
	// A second connection to a node that has not replied helps only if the first one is broken.
	return pickEndpoint(endpoints, call.request, now, func(candidate *endpoint) bool {
		return !candidate.isBusy(call.request, now) && (isDue || !slices.ContainsFunc(call.attempts, func(attempt *reply) bool {
			return attempt.endpoint == candidate && !attempt.isAccepted
		}))
	})
}

func (call *call) startAttempt(endpoint *endpoint, now time.Time) {
	call.client.attemptCount.Add(1)
	if call.pendingCount > 0 {
		call.client.hedgeCount.Add(1)
	} else if len(call.attempts) > 0 {
		call.client.retryCount.Add(1)
	}
	reply := &reply{request: call.request, endpoint: endpoint, startedAt: now}
	call.attempts = append(call.attempts, reply)
	call.pendingCount++
	timeout := min(max(call.deadline.Sub(now), call.class.schedule.minAttemptTimeout), maxAttemptDuration)
	promptLatency := promptReplyFactor * call.class.getEarlyDelay(0)
	go func() {
		endpoint.send(reply, timeout)
		repliedAt := time.Now()
		reply.updateHealth(repliedAt, promptLatency)
		call.class.window.recordReply(reply, repliedAt)
		call.replies <- reply
	}()
}

// recordAnswer suspects the endpoints that were asked before the one that gave the final reply.
func (call *call) recordAnswer(answer *reply) {
	call.answer = answer
	call.class.recordLatency(answer.latency)
	call.class.window.recordAnswer()
	for _, attempt := range call.attempts {
		if !attempt.isAccepted && attempt.startedAt.Before(answer.startedAt) && !attempt.isComplete.Load() {
			attempt.endpoint.recordFailure(time.Now())
		}
	}
}

// recordFailure makes the next attempt start at once, unless another endpoint cannot do better.
func (call *call) recordFailure(failure *reply) {
	// An explanation from a node is more useful to the caller than a later network error.
	if call.lastFailure == nil || call.lastFailure.problem == nil || failure.problem != nil {
		call.lastFailure = failure
	}
	if failure.isShardUnavailable() {
		call.unavailableCount++
	}
	if failure.isShardFull() {
		call.earlyAt = time.Now().Add(failure.retryAfter)
	} else if failure.isShardUnavailable() && call.unavailableCount > 1 {
		call.earlyAt = time.Now().Add(addJitter(call.getScheduleTimeout() / sparseAttemptCount))
		call.latestAt = call.earlyAt
	} else if len(call.attempts) < min(len(*call.client.endpoints.Load()), len(call.class.schedule.latestDelays)) {
		call.earlyAt = time.Time{}
	}
}

// getTimeoutError explains why awaitReply returned nil.
func (call *call) getTimeoutError() error {
	if call.client.lifetime.Err() != nil {
		return ErrClosed
	}
	cause := call.ctx.Err()
	if cause == nil {
		cause = context.DeadlineExceeded
	}
	err := fmt.Errorf("%w in %d attempts: %w", ErrUnavailable, len(call.attempts), cause)
	if call.lastFailure == nil {
		return err
	}
	return fmt.Errorf("%w; last failure, from %s: %w", err, call.lastFailure.endpoint.url, call.lastFailure.getError())
}
