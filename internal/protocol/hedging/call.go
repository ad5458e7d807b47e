package hedging

import (
	"slices"
	"time"
)

// MinAttemptDuration is how long an owner lets an attempt run, also after the end of its call. To cancel it closes its connection,
// whose replacement costs twice the packets of a read.
const MinAttemptDuration = 4 * time.Second

const (
	// maxImmediateRetries failures of a call are replaced before the next round.
	maxImmediateRetries = 3
	// lastEarlyRound ends at twice the maximum delay, however long the rounds before it were.
	lastEarlyRound = 2
	// firstWideRound is the first round with several attempts.
	firstWideRound = 4
	// From maxQueueScore on, a round has one attempt. Wide rounds are for silent nodes, and would only lengthen a queue. Each sign
	// of a queue scores by how rarely an attack on a few nodes causes it.
	maxQueueScore                                                                             = 3
	slowAnswersScore, lateRefusalScore, slowDeclineScore, slowConnectionScore, lateErrorScore = 1, 1, 2, 3, 3
	// A TCP handshake or a decline takes one round trip. After slowRoundTrip, the last wide round could bring no answer within 2 s.
	slowRoundTrip = 250 * time.Millisecond
	// freeIntervalGrowth lengthens the interval between free attempts after a sign of an overload.
	freeIntervalGrowth = 2.5
	// minLateness exceeds the error of timers in an idle process.
	minLateness = 20 * time.Millisecond
	// A withheld call wakes for a probe later than a new one, by its age over probeAgeDivisor.
	probeAgeDivisor = 32
)

// Call decides when the attempts of one request start, and where they go. Its owner calls StartAttempt until it returns
// false, at the start, after each response and at GetWakeTime, and finally calls Finish. Attempts have indexes from 0.
type Call struct {
	selector *Selector
	class    *Class
	bodySize int
	attempts []attempt
	round    int
	// attemptLimit lets the current round at most double the attempts that no node has declined. Without it, a round would make
	// up for all that earlier ones have omitted, just when the cluster is congested.
	attemptLimit int

	// endedCount includes the aborted attempts, and failureCount does not.
	endedCount, failureCount, declineCount, queueScore int
	// hasError is set once a node has failed the request, which was for shard.
	hasError bool
	shard    int
	hasRaced bool
	// hasOverloadReport is set once a node has reported an overload of the cluster to this call.
	hasOverloadReport bool
	// duplicateSize is the call's part of uplink.duplicateSize.
	duplicateSize int
	// comparisonCount is the number of hedges that slow downloads have caused. isComparing is its part of Class.isComparingDownloads.
	comparisonCount int
	isComparing     bool

	createdAt, firstDelay, roundStartedAt time.Duration
	// wakeAt is the last result of GetWakeTime. extendedUntil, unless zero, is the earliest end of the current round.
	wakeAt, extendedUntil time.Duration
	// hasFreeAttempt lets one attempt bypass the limiter, which thus slows a call down but never starves it.
	hasFreeAttempt bool
	isAnswered     bool
	waiter         waiter
	stallTicket    stallTicket
	restraints     Restraints
}

type attempt struct {
	node                string
	kind                AttemptKind
	startedAt, failedAt time.Duration
	isFailed            bool
	// isDeclined marks an early hedge whose node is reachable, and has done no work for it.
	isDeclined bool
	// isScored is set once the attempt can no longer count against node.
	isScored bool
	uploadProgress
}

// NewCall counts a call that sends bodySize bytes with each attempt.
func NewCall(selector *Selector, class *Class, bodySize int, now time.Duration) Call {
	selector.recordCall(now, bodySize)
	class.setNodeCount(now, selector.width)
	class.throttle.limitProbeWait(now)
	queueScore := 0
	if now < class.slowUntil {
		queueScore = slowAnswersScore
	}
	return Call{
		selector: selector, class: class, bodySize: bodySize, hasFreeAttempt: true, queueScore: queueScore,
		createdAt: now, firstDelay: class.getHedgeDelay(now), roundStartedAt: now, wakeAt: now,
	}
}

// SetWakeHandler sets the function that asks the owner for a StartAttempt before GetWakeTime, when the result of another call
// has released this one. wake runs inside a method of that call, so it must not block or call any.
func (c *Call) SetWakeHandler(wake func()) { c.waiter.wake = wake }

// StartAttempt returns the node of an attempt that is due.
func (c *Call) StartAttempt(now time.Duration) (node string, isDue bool) {
	if c.isUploadPostponed(now) {
		return "", false
	}
	c.advanceRound(now)
	if !c.hasFreeAttempt && !c.isBehindSchedule() {
		return "", false
	}
	kind := c.getNextKind()
	if restraint := c.findRestraint(now, kind); restraint != 0 {
		c.restraints |= restraint
		return "", false
	}
	if node, isDue = c.selectNode(now); !isDue {
		return "", false
	}
	if c.isStalled() {
		c.class.stall.nextProbeAt = now + c.class.schedule.MaxDelay
	}
	c.class.waiters.removeWaiter(&c.waiter)
	c.class.throttle.recordAttempt(now, c.getPendingCount() > 0, c.selector.random.Float64)
	if !c.hasFreeAttempt {
		c.getLimiter(kind).RecordRepeat()
	}
	c.hasFreeAttempt = false
	c.attempts = append(c.attempts, attempt{node: node, kind: kind, startedAt: now})
	c.countUploads(1)
	return node, true
}

// GetKind returns the kind of an attempt.
func (c *Call) GetKind(index int) AttemptKind { return c.attempts[index].kind }

// GetWakeTime returns the time of the next StartAttempt. It may precede the end of the round, which other calls move.
func (c *Call) GetWakeTime(now time.Duration) time.Duration {
	switch probeAt, latest := c.getProbeTime(now), now+c.class.schedule.MaxDelay; {
	case now < c.roundStartedAt:
		c.wakeAt = c.roundStartedAt
	case c.isUploadPostponed(now):
		c.wakeAt = now + uploadPollInterval
	case now < probeAt:
		if c.getPendingCount() == 0 || c.isStalled() {
			c.class.waiters.addWaiter(&c.waiter)
		}
		// The newest call wakes first and takes the probe, because it has the most time left for an answer.
		c.wakeAt = min(probeAt+(now-c.createdAt)/probeAgeDivisor, latest)
	case c.failureCount == 0 && c.isBehindSchedule():
		// The answers of other calls may refill the limiter.
		c.wakeAt = min(c.getRoundEnd(), now+c.firstDelay)
	default:
		c.wakeAt = min(c.getRoundEnd(), latest)
	}
	return c.wakeAt
}

// RestartRound moves the start of the current round to at, which may be a future time before which no attempt can succeed.
func (c *Call) RestartRound(at time.Duration) { c.roundStartedAt = max(c.roundStartedAt, at) }

// Finish ends the call. No method may be called afterwards.
func (c *Call) Finish(now time.Duration) {
	class := c.class
	// The stall detector hides timeouts from the throttle, by withholding their attempts.
	isOverdue := c.hasOverdueAttempt(now) || c.isStalled() && !class.throttle.isActive(now)
	class.waiters.removeWaiter(&c.waiter)
	class.stall.removeCall(c.stallTicket)
	class.uplink.pendingSize -= c.bodySize * c.getPendingCount()
	class.uplink.duplicateSize -= c.duplicateSize
	class.isComparingDownloads = class.isComparingDownloads && !c.isComparing
	if class.hasUnansweredCall = !c.isAnswered && !c.hasError; c.isAnswered {
		return
	}
	if c.hasError {
		class.throttle.recordError(now)
		class.wakeWaiters(now, 1)
	} else if class.withholdsFirstAttempts {
		class.throttle.recordTimeout(c.createdAt, now, isOverdue)
	}
	// A timeout below the hedge delay ends no round, and would otherwise keep the client at an unresponsive node.
	for _, pending := range c.attempts {
		if !pending.isFailed && !pending.isScored {
			c.selector.removePreferred(pending.node)
		}
	}
}

// hasOverdueAttempt includes a failed attempt, because a connection may time out just before its call.
func (c *Call) hasOverdueAttempt(now time.Duration) bool {
	return slices.ContainsFunc(c.attempts, func(sent attempt) bool {
		if sent.isFailed {
			return sent.failedAt-sent.startedAt >= responseTimeout
		}
		return now-sent.startedAt >= responseTimeout
	})
}

func (c *Call) getPendingCount() int { return len(c.attempts) - c.endedCount }

// getLastStart ignores declined hedges, which must not postpone the attempt that replaces them.
func (c *Call) getLastStart() (startedAt time.Duration) {
	for _, sent := range c.attempts {
		if !sent.isDeclined {
			startedAt = sent.startedAt
		}
	}
	return startedAt
}

// isStalled exempts the first attempt of a write, and the first hedge of a read, whose first attempt may have been late already.
func (c *Call) isStalled() bool {
	isExempt := len(c.attempts) == 0
	if c.class.withholdsFirstAttempts {
		isExempt = len(c.attempts) == 1 && c.failureCount == 0
	}
	return !isExempt && c.class.stall.needsProbe(c.stallTicket, c.failureCount)
}

// getProbeTime returns the time until which the stall detector or the throttle withholds the call, or zero.
func (c *Call) getProbeTime(now time.Duration) (probeAt time.Duration) {
	if c.class.throttle.needsProbe(now, c.getPendingCount() > 0) {
		probeAt = c.class.throttle.nextProbeAt
	}
	if c.isStalled() {
		probeAt = max(probeAt, c.class.stall.nextProbeAt)
	}
	return probeAt
}

func (c *Call) getNextKind() AttemptKind {
	switch {
	case len(c.attempts) == 0:
		return FirstAttempt
	case c.failureCount == 0 && c.round <= lastEarlyRound:
		return EarlyHedge
	default:
		return Retry
	}
}

func (c *Call) getLimiter(kind AttemptKind) *Limiter {
	switch {
	case kind == EarlyHedge:
		return &c.class.hedges
	case c.hasError:
		return c.class.getShardLimiter(c.shard)
	default:
		return &c.class.retries
	}
}

func (c *Call) isBehindSchedule() bool {
	if c.queueScore >= maxQueueScore && c.getLastStart() >= c.roundStartedAt {
		return false
	}
	totals := c.class.attemptTotals
	return len(c.attempts) < max(min(totals[min(c.round, len(totals)-1)], c.attemptLimit), 1+min(c.failureCount, maxImmediateRetries))
}

func (c *Call) getRoundEnd() time.Duration {
	schedule := c.class.schedule
	delay := schedule.GetDelay(c.round, c.firstDelay)
	if c.round == lastEarlyRound {
		delay = 2*schedule.MaxDelay - c.firstDelay - schedule.GetDelay(1, c.firstDelay)
	}
	return max(c.roundStartedAt+delay+c.getUploadDelay(), c.extendedUntil)
}

// advanceRound also counts the call as overdue. A download in progress keeps it in its first round, and so does not count.
func (c *Call) advanceRound(now time.Duration) {
	if len(c.attempts) == 0 {
		// The first round begins with the first attempt, which may have been withheld.
		c.RestartRound(now)
	} else if now >= c.getRoundEnd() {
		c.endRound(now)
	}
	if isWaiting := c.round > 0 || len(c.attempts) == 0; isWaiting && now >= max(c.createdAt, c.class.stall.lastResultAt)+c.firstDelay {
		c.class.stall.addCall(&c.stallTicket)
	}
}

// endRound extends a round once if the owner has woken late. Its process is then short of processor time, and a response
// probably waits there too, so a hedge would add to that load and suspect a healthy node.
func (c *Call) endRound(now time.Duration) {
	if lateness := now - c.wakeAt; lateness >= minLateness && c.extendedUntil == 0 && c.getPendingCount() > 0 {
		c.extendedUntil, c.class.throttle.lastContactAt = now+min(lateness, c.class.schedule.MaxDelay), now
		return
	}
	c.round, c.roundStartedAt, c.extendedUntil = c.round+1, now, 0
	c.attemptLimit = 2*len(c.attempts) - c.declineCount
	c.hasFreeAttempt = now-c.getLastStart() >= c.getFreeInterval(now)
	for index := range c.attempts {
		if !c.attempts[index].isFailed && now-c.attempts[index].startedAt >= c.firstDelay {
			c.recordLoss(&c.attempts[index])
		}
	}
}

// getFreeInterval gives a read a free attempt in each late round, or one within 2 s in an overload. A refusal or a decline alone
// does not show one to a read, because the onset of an attack causes them too, and may have emptied the limiter.
func (c *Call) getFreeInterval(now time.Duration) time.Duration {
	class := c.class
	isRefused := c.failureCount > 0 && !c.hasError || now < class.backoffUntil
	if isLasting := c.hasOverloadReport || class.hasUnansweredCall || class.throttle.isActive(now); isRefused && (isLasting || !class.withholdsFirstAttempts) {
		return time.Duration(freeIntervalGrowth * float64(c.class.schedule.MaxDelay))
	}
	return c.class.schedule.MaxDelay
}

func (c *Call) recordLoss(lost *attempt) {
	if !lost.isScored {
		lost.isScored = true
		c.selector.RecordLoss(lost.node, lost.startedAt)
	}
}

// findDecliningNode returns a node that has declined a hedge of the call, and has had no attempt since. Unlike an untried
// node, it is known to be reachable and has an open connection.
func (c *Call) findDecliningNode(now time.Duration) (node string, isFound bool) {
	for index, hedge := range c.attempts {
		isAskedAgain := slices.ContainsFunc(c.attempts[index+1:], func(later attempt) bool { return later.node == hedge.node })
		if hedge.isDeclined && !isAskedAgain && now >= c.class.busyUntil[hedge.node] {
			return hedge.node, true
		}
	}
	return "", false
}

// selectNode returns a node again only for a retry after its decline, or if the call has asked every node. Only a first attempt
// may go to a node within its Retry-After: the client then neither multiplies an overload nor leaves the cluster idle.
func (c *Call) selectNode(now time.Duration) (node string, isFound bool) {
	if len(c.attempts) == 0 {
		return c.selector.selectFirstNode(now), true
	}
	if node, isFound = c.findDecliningNode(now); isFound && c.getNextKind() == Retry {
		return node, true
	}
	hasUntriedNode := len(c.attempts) < len(c.selector.nodes)
	// A single URL may be a load balancer, which sends each attempt to another node.
	mayRepeat := len(c.selector.nodes) == 1 && c.round >= firstWideRound && c.bodySize < MinUploadSize
	return c.selector.selectNextNode(now, c.listTriedNodes(), func(node string) bool {
		return now >= c.class.busyUntil[node] && !slices.ContainsFunc(c.attempts, func(earlier attempt) bool {
			isRecent := !earlier.isFailed && now < earlier.startedAt+c.class.schedule.MaxDelay
			return earlier.node == node && (hasUntriedNode || isRecent && !mayRepeat)
		})
	})
}

func (c *Call) listTriedNodes() (nodes []string) {
	for _, earlier := range c.attempts {
		nodes = append(nodes, earlier.node)
	}
	return nodes
}
