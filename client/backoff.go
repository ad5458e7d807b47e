package client

import "time"

// The bounds of the backoff after a handshake, as shares of the timeout: 100 and 750 ms of 2 s.
const minBackoffShare, maxBackoffShare = 0.05, 0.375

// getBackoffEnd returns the time until which a read's last attempt needs no hedge, because its node has just
// completed a handshake. Each such attempt that is unanswered makes a slow cluster more likely than an
// attacked node. This is the only congestion control of a client with one call at a time. See journal/overload.md.
func (call *call) getBackoffEnd() time.Time {
	if call.class != &call.client.reads || len(call.attempts) == 0 || !call.attempts[len(call.attempts)-1].isPendingAfterHandshake() {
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
	backoff := factor * factor * max(minBackoffShare*timeout, 2*float64(call.class.getEarlyDelay(0)))
	startedAt := call.attempts[len(call.attempts)-1].startedAt
	// The second half of the timeout is left to further attempts.
	return startedAt.Add(time.Duration(min(backoff, maxBackoffShare*timeout, float64(call.deadline.Sub(startedAt))-timeout/2)))
}

func (reply *reply) isPendingAfterHandshake() bool {
	return !reply.isAccepted && reply.hasHandshake.Load()
}
