package hedging

import "time"

const (
	// A first attempt without a response is replaced outside the limiter at most once in freeRetryInterval.
	freeRetryInterval = time.Second
	// backoffDuration, divided by the number of nodes in use, follows a declined hedge, or a refusal after a failure.
	backoffDuration = 5 * time.Second
	// A client believes in an overload of the cluster once this many nodes have reported it with no answer in between.
	// A TLS alert needs more nodes, because it is not authenticated.
	minHeaderReporterCount, minAlertReporterCount = 2, 4
	// alertRetryAfter is the Retry-After of an overloaded node, which an alert cannot carry.
	alertRetryAfter = time.Second
	// promptFactor excludes, in a data center, an answer that needed TCP's retransmission timeout of 200 ms.
	promptFactor = 4
)

// RecordAnswer counts the attempt that ends the call. Losing attempts give no sample, or an attack would delay the hedges.
func (c *Call) RecordAnswer(index int, now time.Duration) {
	class, latency := c.class, now-c.attempts[index].startedAt
	c.isAnswered, class.throttle.lastContactAt = true, now
	class.hedges.RecordCall()
	class.retries.RecordCall()
	if c.hasError {
		// The shard is available, so the errors were those of nodes.
		delete(class.shardRetries, c.shard)
	}
	class.stall.recordResult(now)
	class.waiters.removeWaiter(&c.waiter)
	class.wakeWaiters(now, class.throttle.recordAnswer(now, c.getPendingCount() == 1 && latency < slowAnswerLatency))
	class.recordLatency(latency, now)
	class.uplink.recordUpload(uploadSample{c.bodySize, latency, now})
	for earlierIndex := range c.attempts {
		if c.attempts[earlierIndex].isFailed {
			c.recordLoss(&c.attempts[earlierIndex])
		}
	}
	answer := c.attempts[index]
	if !answer.isScored || !c.selector.cancelLoss(answer.node, class, latency, now) {
		c.selector.recordAnswer(answer.node, now)
	}
	if len(c.attempts) > 1 {
		c.selector.preferWinner(answer.node, now)
	}
}

// cancelLoss applies to an answer within promptFactor hedge delays, which shows that the read was slow, and not the node.
func (s *Selector) cancelLoss(node string, class *Class, latency, now time.Duration) (isPrompt bool) {
	if isPrompt = latency < promptFactor*class.latency.GetTimeout(); isPrompt {
		for range repliesPerLoss {
			s.recordAnswer(node, now)
		}
	}
	return isPrompt
}

// RecordLateAnswer counts an answer that arrives after its call has ended.
func (s *Selector) RecordLateAnswer(node string, class *Class, sentAt, now time.Duration) {
	s.cancelLoss(node, class, now-sentAt, now)
	s.RecordLateContact(node, class, now)
}

// RecordLateContact counts any other response, or a new connection, after the end of its call. The client keeps node as a spare,
// or it would add a handshake to every attempt in a congestion. It leaves a node that is late again and again, if others answer.
func (s *Selector) RecordLateContact(node string, class *Class, now time.Duration) {
	if class.throttle.lastContactAt = now; class.hasUnansweredCall || !s.suspicion.IsConfirmed(node, now) {
		s.RecordSpare(node)
	}
}

// RecordDecline counts an early hedge that its node has declined. That is no failure, of the call or of the node.
func (c *Call) RecordDecline(index int, now time.Duration) {
	c.attempts[index].isScored, c.attempts[index].isDeclined, c.class.throttle.lastContactAt = true, true, now
	if c.declineCount++; now-c.attempts[index].startedAt >= slowRoundTrip {
		c.queueScore += slowDeclineScore
	}
	c.selector.RecordSpare(c.attempts[index].node)
	c.startBackoff(now)
}

// RecordError counts a response that is no answer and has no Retry-After. shard is the one that it names, or zero. The client
// leaves the node only once another node answers, because a lost shard makes every node fail.
func (c *Call) RecordError(index int, now time.Duration, shard int) {
	c.markFailed(index, now)
	// The node has waited for the shard or the copies, and so will the 8 that the call has asked by now.
	if c.round >= firstWideRound && now-c.attempts[index].startedAt >= slowAnswerLatency {
		c.queueScore += lateErrorScore
	}
	c.hasError, c.shard, c.class.throttle.lastContactAt = true, shard, now
	c.class.stall.recordResult(now)
	c.class.wakeWaiters(now, 0)
}

// RecordRefusal counts a response with a Retry-After for its node.
func (c *Call) RecordRefusal(index int, now, retryAfter time.Duration) {
	c.recordRefusal(index, now, retryAfter, false)
}

func (c *Call) recordRefusal(index int, now, retryAfter time.Duration, isClusterOverloaded bool) {
	c.markFailed(index, now)
	refused := c.attempts[index]
	c.class.busyUntil[refused.node], c.class.throttle.lastContactAt = now+retryAfter, now
	c.selector.recordRefusal(refused.node, refused.startedAt, isClusterOverloaded)
	if now-refused.startedAt >= c.firstDelay {
		c.queueScore += lateRefusalScore
	}
	if c.failureCount > 1 {
		c.startBackoff(now)
	}
}

// RecordClusterOverload is RecordRefusal for a response which states that retryAfter applies to every node.
func (c *Call) RecordClusterOverload(index int, now, retryAfter time.Duration) {
	c.recordRefusal(index, now, retryAfter, true)
	// One report slows this call a little, and leaves the client enough retries to evade a faulty node.
	c.class.retries.Balance = min(c.class.retries.Balance, c.class.retries.Capacity/2)
	c.startBackoff(now)
	c.RestartRound(now + min(retryAfter, c.class.schedule.MaxDelay))
	c.recordOverloadReport(index, now, retryAfter, minHeaderReporterCount)
}

// RecordConnectionFailure counts an attempt that has ended without a response. The client leaves its node at once: it has no
// connection to keep, and with an empty retry budget it would never ask another node.
func (c *Call) RecordConnectionFailure(index int, now time.Duration) {
	c.markFailed(index, now)
	c.selector.removePreferred(c.attempts[index].node)
	// An outage of the client's own link may have emptied the limiter.
	if len(c.attempts) == 1 && now >= c.class.nextFreeRetryAt {
		c.hasFreeAttempt, c.class.nextFreeRetryAt = true, now+freeRetryInterval
	}
}

// RecordAbort counts a download that Downloads has ended. Unlike a failure, it is not replaced.
func (c *Call) RecordAbort(index int, now time.Duration) {
	c.endAttempt(index, now)
	c.recordLoss(&c.attempts[index])
}

// RecordOverloadAlert is RecordConnectionFailure for a TLS handshake that a node has refused for an overload of the cluster.
func (c *Call) RecordOverloadAlert(index int, now time.Duration) {
	c.RecordConnectionFailure(index, now)
	c.recordOverloadReport(index, now, alertRetryAfter, minAlertReporterCount)
}

func (c *Call) recordOverloadReport(index int, now, retryAfter time.Duration, minReporterCount int) {
	if c.hasOverloadReport = true; c.class.throttle.recordReport(now, c.attempts[index].node, minReporterCount, c.selector.random.Float64) {
		c.RestartRound(now + retryAfter)
	}
}

func (c *Call) markFailed(index int, now time.Duration) {
	c.failureCount++
	c.endAttempt(index, now)
}

func (c *Call) endAttempt(index int, now time.Duration) {
	c.endedCount++
	c.attempts[index].failedAt, c.attempts[index].isFailed = now, true
	c.countUploads(-1)
}

func (c *Call) startBackoff(now time.Duration) {
	c.class.backoffUntil = now + backoffDuration/time.Duration(c.selector.width)
}
