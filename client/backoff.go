package client

import "time"

// needsBackoff reports that a hedge would displace a waiting call, or that the last attempt's node has just completed
// a handshake. The latter is the only congestion control of a client with one call at a time. See journal/overload.md.
func (call *call) needsBackoff(isDue bool) bool {
	window := &call.class.window
	window.mutex.Lock()
	defer window.mutex.Unlock()
	isSaturated := window.waiters.Len() > 0 && window.hasQueueDelay()
	return window.hasBacklog() || call.attempts[len(call.attempts)-1].isPendingAfterHandshake() && (!isDue || isSaturated)
}

// getBackoffEnd returns the time until which a backoff postpones a read's hedge. Each unanswered attempt that has
// completed a handshake makes a slow cluster more likely than an attacked node.
func (call *call) getBackoffEnd() time.Time {
	schedule := call.class.schedule
	if schedule.maxBackoffShare == 0 || call.pendingCount == 0 {
		return time.Time{}
	}
	handshakeCount := 0.0
	for _, attempt := range call.attempts {
		if attempt.isPendingAfterHandshake() {
			handshakeCount++
		}
	}
	timeout := float64(call.getScheduleTimeout())
	// The first two backoffs are equal, so that p99.9 stays low if a tenth of the nodes accept connections and hang.
	factor := max(handshakeCount-1, 1)
	backoff := factor * factor * max(schedule.minBackoffShare*timeout, 2*float64(call.class.getEarlyDelay(0)))
	startedAt := call.attempts[len(call.attempts)-1].startedAt
	// The second half of the timeout is left to further attempts.
	return startedAt.Add(time.Duration(min(backoff, schedule.maxBackoffShare*timeout, float64(call.deadline.Sub(startedAt))-timeout/2)))
}

func (reply *reply) isPendingAfterHandshake() bool {
	return !reply.isAccepted && reply.hasHandshake.Load()
}
