package hedging

import (
	"slices"
	"time"
)

// A SYN-ACK comes from a node's kernel, so waiting for it needs no allowance for the server, and a further SYN costs a node
// almost nothing. journal/connection-race.md has the measurements.
const (
	// ConnectionRaceDelay exceeds most round trips.
	ConnectionRaceDelay = 150 * time.Millisecond
	// RacersPerCall limits the further nodes. If 12% are blocked, an attempt and its racers all fail for 1 read in 4,800.
	RacersPerCall = 3
	// MaxAbandonedDialDuration limits a dial whose call has ended, to just below TCP's first timeout for a SYN. The retransmissions
	// would fill a link that is full already, and all arrive together at the end of an outage.
	MaxAbandonedDialDuration = 950 * time.Millisecond
)

// StartConnectionRace returns further nodes to connect to, once for each call. The owner calls it ConnectionRaceDelay after dialedAt,
// if it has no connection yet and no sign that the attempt's node accepts any. It sends the request only on the first TCP connection
// that opens, and closes the others. After a late timer, that connection probably waits in the owner's own process.
func (c *Call) StartConnectionRace(dialedAt, now time.Duration) (nodes []string) {
	if isLate := now-dialedAt >= ConnectionRaceDelay+minLateness; isLate || c.hasRaced || c.round > lastEarlyRound || c.suspectsOverload(now) {
		return nil
	}
	c.hasRaced = true
	triedNodes := c.listTriedNodes()
	for range RacersPerCall {
		if node, isFound := c.drawUntriedNode(triedNodes, now); isFound {
			nodes, triedNodes = append(nodes, node), append(triedNodes, node)
		}
	}
	return nodes
}

// suspectsOverload reports a sign that more than this attempt's node is in trouble. A saturated node drops SYNs too, once its
// accept queue is full, and racers would keep it full.
func (c *Call) suspectsOverload(now time.Duration) bool {
	class := c.class
	return c.failureCount > 1 || class.hasUnansweredCall || now < class.backoffUntil || class.throttle.isActive(now)
}

// RecordConnection counts a new connection for an attempt. If node is a racer, the attempt moves there, and counts as started
// with the race. The first round starts again, so distance and full links delay the first hedge of a client that knows neither.
func (c *Call) RecordConnection(index int, node string, now time.Duration) {
	c.class.throttle.lastContactAt = now
	if moved := &c.attempts[index]; node != moved.node {
		c.recordLoss(moved)
		moved.node, moved.isScored, moved.startedAt = node, false, moved.startedAt+ConnectionRaceDelay
		c.selector.RecordSpare(node)
	}
	if now-c.attempts[index].startedAt >= slowRoundTrip {
		c.queueScore += slowConnectionScore
	}
	if c.round == 0 {
		c.RestartRound(now)
	}
}

// OpenSpare replaces StartConnectionRace for an owner that cannot see connections, as in a browser. It returns a node once for
// each client, if that has had no answer yet. The owner probes the node, and passes it to Selector.RecordSpare if it responds, so
// the first hedge has an open connection. A probe costs a whole handshake, so more spares would overload a busy cluster.
func (c *Call) OpenSpare(now time.Duration) (node string, isFound bool) {
	if c.selector.hasOpenedSpare || c.selector.answerCount > 0 || len(c.attempts) != 1 || c.failureCount > 0 {
		return "", false
	}
	c.selector.hasOpenedSpare = true
	return c.drawUntriedNode(c.listTriedNodes(), now)
}

func (c *Call) drawUntriedNode(triedNodes []string, now time.Duration) (node string, isFound bool) {
	return c.selector.drawNextNode(now, triedNodes, func(node string) bool {
		return !slices.Contains(triedNodes, node) && now >= c.class.busyUntil[node]
	})
}
