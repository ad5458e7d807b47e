package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

const maxAttemptDuration = 15 * time.Second

// call runs the attempts that its policy starts, and hands their replies to its owner, who decides which of them is
// final. A losing attempt that was sent runs to its reply or its deadline, so its connection stays reusable.
type call struct {
	client              *Client
	ctx                 context.Context
	class               *hedging.Class
	startedAt, deadline time.Time
	// trace is nil unless ctx has one. client.mutex guards it.
	trace   *calltrace.Trace
	timer   *time.Timer
	replies chan *reply
	// wakeups ends the wait for timer.
	wakeups chan struct{}
	// stopped is closed when the owner has its result.
	stopped chan struct{}
	// client.mutex guards downloads. downloadCount counts the responses that have arrived in several parts.
	downloads     hedging.Downloads
	downloadCount atomic.Int32
	// pendingCount counts the attempts whose replies awaitReply has not returned yet.
	pendingCount        int
	answer, lastFailure *reply
	// isWithheld is set while the policy allows no first attempt.
	isWithheld bool
	// newCallCounter is a field of client.counters until lockClient has counted the call, and then nil.
	newCallCounter *uint64

	// The remaining fields describe the current request, which is nil once no attempt may start.
	request  *request
	policy   hedging.Call
	attempts []*reply
}

func (client *Client) newCall(ctx context.Context) *call {
	return &call{client: client, ctx: ctx, timer: time.NewTimer(time.Hour), replies: make(chan *reply, 1), wakeups: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// startCall leaves the start of the policy to lockClient.
func (client *Client) startCall(ctx context.Context, request *request) *call {
	call, timeout := client.newCall(ctx), defaultReadTimeout
	if call.class, call.newCallCounter = &client.reads, &client.counters.Reads; request.needsToken {
		call.class, call.newCallCounter, timeout = &client.writes, &client.counters.Writes, defaultWriteTimeout
	}
	call.request, call.startedAt, call.trace = request, time.Now(), calltrace.GetTrace(ctx)
	var hasDeadline bool
	if call.deadline, hasDeadline = ctx.Deadline(); !hasDeadline {
		call.deadline = call.startedAt.Add(timeout)
	}
	return call
}

// lockClient locks client.mutex for the owner, and counts a new call and starts its policy. An answered call thus locks
// that mutex, which all calls share, only twice.
func (call *call) lockClient() (now time.Duration) {
	client := call.client
	client.mutex.Lock()
	if now = client.getTime(); call.newCallCounter != nil {
		*call.newCallCounter++
		call.newCallCounter = nil
		client.scheduleRefresh(now)
		call.startPolicy(call.request, now)
	}
	return now
}

func (call *call) startPolicy(request *request, now time.Duration) {
	call.request, call.policy = request, hedging.NewCall(call.client.selector, call.class, len(request.body), now)
	call.policy.SetWakeHandler(call.sendWakeup)
}

func (call *call) sendWakeup() {
	select {
	case call.wakeups <- struct{}{}:
	default:
	}
}

// replaceRequest restarts the schedule for request. Replies to earlier requests still arrive.
func (call *call) replaceRequest(request *request) {
	if call.request == nil && request == nil {
		return
	}
	now := call.lockClient()
	defer call.client.mutex.Unlock()
	if call.finishRequest(now); request != nil {
		call.startPolicy(request, now)
	}
}

// finishRequest needs client.mutex.
func (call *call) finishRequest(now time.Duration) {
	if call.request != nil {
		call.traceAttempts()
		call.policy.Finish(now)
	}
	call.request, call.attempts = nil, nil
}

func (call *call) stop() {
	call.replaceRequest(nil)
	call.timer.Stop()
	close(call.stopped)
}

// awaitReply returns the next reply, or nil once until has passed or the context has ended.
func (call *call) awaitReply(until time.Time) *reply {
	for {
		// A reply that has arrived goes first: after a pause of this process, every timer is overdue.
		if len(call.replies) > 0 {
			return call.acceptReply(<-call.replies)
		}
		delay := time.Until(until)
		if delay <= 0 || call.ctx.Err() != nil || call.client.lifetime.Err() != nil {
			return nil
		}
		if call.request != nil {
			delay = min(delay, call.startDueAttempts())
		}
		call.timer.Reset(delay)
		select {
		case reply := <-call.replies:
			return call.acceptReply(reply)
		case <-call.timer.C:
			// A busy scheduler runs timers before the goroutines whose responses have arrived. This waits behind those.
			runtime.Gosched()
		case <-call.wakeups:
		case <-call.ctx.Done():
		}
	}
}

func (call *call) acceptReply(reply *reply) *reply {
	call.pendingCount--
	reply.isAccepted, reply.endedAt = true, time.Now()
	return reply
}

// startDueAttempts returns the time until it must run again.
func (call *call) startDueAttempts() time.Duration {
	client, firstIndex := call.client, len(call.attempts)
	now := call.lockClient()
	call.policy.ReviewDownloads(&call.downloads, call.deadline.Sub(client.createdAt), now)
	for url, isDue := call.policy.StartAttempt(now); isDue; url, isDue = call.policy.StartAttempt(now) {
		if client.counters.Attempts++; call.pendingCount > 0 {
			client.counters.Hedges++
		} else if len(call.attempts) > 0 {
			client.counters.Retries++
		}
		attempt := call.addAttempt(client.getEndpoint(url), call.request)
		attempt.kind, attempt.startedAt = call.policy.GetKind(attempt.index), client.createdAt.Add(now)
		attempt.enableAbort()
	}
	call.isWithheld = len(call.attempts) == 0
	call.reviewUploads(now)
	delay := call.policy.GetWakeTime(now) - now
	client.mutex.Unlock()
	for _, attempt := range call.attempts[firstIndex:] {
		go call.runAttempt(attempt, min(max(time.Until(call.deadline), hedging.MinAttemptDuration), maxAttemptDuration))
	}
	return delay
}

func (call *call) addAttempt(endpoint *endpoint, request *request) *reply {
	attempt := &reply{request: request, endpoint: endpoint, index: len(call.attempts)}
	call.attempts = append(call.attempts, attempt)
	call.pendingCount++
	return attempt
}

func (call *call) runAttempt(attempt *reply, timeout time.Duration) {
	client := call.client
	sentAt := client.getTime()
	if err := client.awaitClusterID(); err != nil {
		attempt.networkError, attempt.isUnsent = err, true
	} else {
		attempt.endpoint.send(call, attempt, timeout)
	}
	if !call.isStopped() {
		select {
		case call.replies <- attempt:
		case <-call.stopped:
		}
	} else if call.class != nil {
		call.recordLateAttempt(attempt, sentAt)
	}
}

func (call *call) recordLateAttempt(attempt *reply, sentAt time.Duration) {
	client := call.client
	client.mutex.Lock()
	defer client.mutex.Unlock()
	switch {
	case attempt.status/100 == 2 || attempt.version != 0 || attempt.isRejection():
		client.selector.RecordLateAnswer(attempt.endpoint.url, call.class, sentAt, client.getTime())
	case attempt.status != 0 || attempt.isUnsent && attempt.hasConnection.Load():
		client.selector.RecordLateContact(attempt.endpoint.url, call.class, client.getTime())
	}
}

func (call *call) isStopped() bool {
	select {
	case <-call.stopped:
		return true
	default:
		return false
	}
}

func (call *call) isCurrentAttempt(attempt *reply) bool {
	return call.class != nil && attempt.index < len(call.attempts) && call.attempts[attempt.index] == attempt
}

// updatePolicy does nothing for an attempt from before replaceRequest.
func (call *call) updatePolicy(attempt *reply, update func(now time.Duration)) {
	if call.isCurrentAttempt(attempt) {
		call.client.mutex.Lock()
		defer call.client.mutex.Unlock()
		update(call.client.getTime())
	}
}

// recordAnswer also finishes the current request.
func (call *call) recordAnswer(answer *reply) {
	client, now := call.client, call.lockClient()
	defer client.mutex.Unlock()
	if call.answer = answer; call.isCurrentAttempt(answer) {
		call.policy.RecordAnswer(answer.index, now)
		if url, isDue := client.selector.StartZoneProbe(call.class, now); isDue {
			go client.measureRoundTrip(client.getEndpoint(url))
		}
	}
	call.finishRequest(now)
}

func (call *call) recordFailure(failure *reply) {
	if failure.isAborted() {
		return
	}
	// An explanation from a node is more useful to the caller than a later network error.
	if call.lastFailure == nil || call.lastFailure.problem == nil || failure.problem != nil {
		call.lastFailure = failure
	}
	call.updatePolicy(failure, func(now time.Duration) {
		switch {
		case errors.Is(failure.networkError, errDuplicateDownload):
			call.policy.RecordAbort(failure.index, now)
		case failure.isDeclined():
			call.policy.RecordDecline(failure.index, now)
		case failure.isShardFull():
			// This Retry-After applies to the write, and not to the node.
			call.policy.RecordError(failure.index, now, failure.getShard())
			call.policy.RestartRound(now + failure.retryAfter)
		case failure.isClusterOverloaded:
			call.policy.RecordClusterOverload(failure.index, now, failure.retryAfter)
		case isOverloadAlert(failure.networkError) && !failure.request.needsToken:
			call.policy.RecordOverloadAlert(failure.index, now)
		case failure.status == 0:
			call.policy.RecordConnectionFailure(failure.index, now)
		case failure.retryAfter > 0:
			call.policy.RecordRefusal(failure.index, now, failure.retryAfter)
		default:
			call.policy.RecordError(failure.index, now, failure.getShard())
		}
	})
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
	if call.isWithheld {
		return fmt.Errorf("%w; the client withholds reads after timeouts or an overload of the cluster", err)
	}
	if call.lastFailure == nil {
		return err
	}
	return fmt.Errorf("%w; last failure, from %s: %w", err, call.lastFailure.endpoint.url, call.lastFailure.getError())
}
