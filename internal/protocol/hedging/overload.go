package hedging

import (
	"slices"
	"time"
)

const (
	// A client believes in an overload of the cluster once this many nodes have reported it with no answer in between, so that one
	// faulty node cannot throttle it. A TLS alert needs more nodes, because it is not authenticated.
	minHeaderReporterCount, minAlertReporterCount = 2, 4
	// alertRetryAfter is the Retry-After of an overloaded node, which an alert cannot carry.
	alertRetryAfter = time.Second
)

// RecordClusterOverload is RecordFailure for a refusal which states that retryAfter applies to every node.
func (c *Call) RecordClusterOverload(index int, now, retryAfter time.Duration) {
	c.RecordFailure(index, now, retryAfter)
	// One report slows this call a little, and leaves the client enough retries to evade a faulty node.
	c.class.retries.Balance = min(c.class.retries.Balance, c.class.retries.Capacity/2)
	c.startBackoff(now)
	c.RestartRound(now + min(retryAfter, c.class.schedule.MaxDelay))
	c.recordOverloadReport(index, now, retryAfter, minHeaderReporterCount)
}

// RecordOverloadAlert is RecordConnectionFailure for a TLS handshake that a node has refused for an overload of the cluster.
func (c *Call) RecordOverloadAlert(index int, now time.Duration) {
	c.RecordConnectionFailure(index, now)
	c.recordOverloadReport(index, now, alertRetryAfter, minAlertReporterCount)
}

func (c *Call) recordOverloadReport(index int, now, retryAfter time.Duration, minReporterCount int) {
	class, node := c.class, c.attempts[index].node
	if class.throttle.isActive(now) || class.confirmOverload(node, minReporterCount) {
		class.throttle.recordClusterOverload(now, c.selector.random)
		c.RestartRound(now + retryAfter)
	}
}

// confirmOverload adds a report of node, and forgets all reports if they suffice.
func (c *Class) confirmOverload(node string, minReporterCount int) bool {
	if !slices.Contains(c.overloadReporters, node) {
		c.overloadReporters = append(c.overloadReporters, node)
	}
	if len(c.overloadReporters) < minReporterCount {
		return false
	}
	c.overloadReporters = nil
	return true
}
