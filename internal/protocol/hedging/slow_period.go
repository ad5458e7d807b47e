package hedging

import (
	"slices"
	"time"
)

// journal/bug-clients-fill-shared-link.md has the measurements.
const (
	// A slow period ends slowPeriodLifetime after its last response.
	slowPeriodLifetime = 10 * time.Second
	// From minQueuedNodeCount nodes on, a slow period counts as a queue. If 12% of the nodes are flooded, that is wrong for 1 read
	// in 4,800, so a read's last round raises their number to searchedNodeCount. Those are all flooded for 1 read in 190 million.
	minQueuedNodeCount, searchedNodeCount = 4, 9
)

// slowPeriod begins with a slow response, and ends with a prompt one. It tells a queue from a block: a queue makes all nodes
// respond late, whereas a blocked node never responds, and an attack on a few nodes leaves the others prompt.
type slowPeriod struct {
	// hasResponded is true for the nodes that have been slow, and false for those that have only been silent.
	hasResponded map[string]bool
	until        time.Duration
	// hasTimeout is set once a read has ended without a result.
	hasTimeout bool
}

func (p *slowPeriod) addSilentNode(node string) {
	if !p.hasResponded[node] && len(p.hasResponded) < searchedNodeCount {
		p.hasResponded[node] = false
	}
}

// recordResponseTime counts an answer, a decline, a refusal or a TCP handshake. An error may be late because its key is blocked.
func (c *Class) recordResponseTime(node string, duration, now time.Duration) (isSlow bool) {
	if duration < max(slowRoundTrip, c.latency.GetTimeout()) {
		c.slowPeriod = slowPeriod{}
		return false
	}
	if now >= c.slowPeriod.until {
		c.slowPeriod = slowPeriod{hasResponded: map[string]bool{}}
	}
	c.slowPeriod.hasResponded[node], c.slowPeriod.until = true, now+slowPeriodLifetime
	return true
}

func (c *Call) recordResponseTime(index int, now time.Duration) {
	if sent := c.attempts[index]; c.class.recordResponseTime(sent.node, now-sent.getSendTime(), now) {
		c.addSilentNodes(now)
	}
}

// addSilentNodes adds the call's nodes that have had the time for a prompt response.
func (c *Call) addSilentNodes(now time.Duration) {
	for _, sent := range c.attempts {
		if now-sent.startedAt >= slowRoundTrip {
			c.class.slowPeriod.addSilentNode(sent.node)
		}
	}
	for _, racer := range c.racers {
		if now-c.racedAt >= slowRoundTrip {
			c.class.slowPeriod.addSilentNode(racer)
		}
	}
}

// suspectsQueue is false for a client that uses several nodes, whose limiters and stall detector bound its duplicates.
func (c *Call) suspectsQueue(now time.Duration) bool {
	period := &c.class.slowPeriod
	isExempt := !c.class.withholdsFirstAttempts || c.selector.width > 1 || c.comparisonCount > 0
	return !isExempt && now < period.until && len(period.hasResponded) >= minQueuedNodeCount
}

// needsSearch reports whether a read in its last round must try another node, because the slow ones may all be flooded.
func (c *Call) needsSearch(now time.Duration) bool {
	if c.round != lastWideRound || !c.suspectsQueue(now) {
		return false
	}
	nodeCount := len(c.class.slowPeriod.hasResponded)
	for _, sent := range c.attempts {
		if _, isCounted := c.class.slowPeriod.hasResponded[sent.node]; !isCounted {
			nodeCount++
		}
	}
	return nodeCount < min(searchedNodeCount, len(c.selector.nodes))
}

// isQueued reports whether a read's attempts are waiting in a queue, which a duplicate would only lengthen. There is no early
// hedge then. A node that has not responded may be blocked, so each late round has one attempt until the read waits for one that
// has. Since a block may also begin during a queue, that read gets one duplicate, unless the queue has caused a timeout.
func (c *Call) isQueued(now time.Duration) bool {
	if !c.suspectsQueue(now) || c.needsSearch(now) {
		return false
	}
	period, awaitedCount, awaitsResponder := &c.class.slowPeriod, 0, false
	for _, sent := range c.attempts {
		if sent.isAwaited(now) {
			awaitedCount, awaitsResponder = awaitedCount+1, awaitsResponder || period.hasResponded[sent.node]
		}
	}
	switch {
	case awaitedCount == 0 || c.round <= lastEarlyRound:
		return awaitedCount > 0
	case awaitsResponder:
		return awaitedCount > 1 || period.hasTimeout
	default:
		return c.getLastStart() >= c.roundStartedAt
	}
}

// isDuplicateConnection reports whether a read's connection has opened slowly, and before the answer on another new one could arrive.
func (c *Call) isDuplicateConnection(handshakeDuration, now time.Duration) bool {
	return handshakeDuration >= slowRoundTrip && c.class.withholdsFirstAttempts && slices.ContainsFunc(c.attempts, func(sent attempt) bool {
		return sent.isAwaited(now) && sent.connectedAt > 0 && now-sent.connectedAt < handshakeDuration
	})
}

func (a attempt) getSendTime() time.Duration { return max(a.startedAt, a.connectedAt) }

func (a attempt) isAwaited(now time.Duration) bool {
	return !a.isFailed && !a.isDeclined && now-a.getSendTime() < targetReadDuration
}
