package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxImmediateRetries bounds the rounds that refusals can start without a delay.
	maxImmediateRetries = 6
	// The repeat budget is counted in requests. Under overload, hedges and retries add a quarter to the load and no more.
	repeatsPerCall   = 0.25
	repeatsPerSecond = 20
	maxRepeatBalance = 200
	// unbudgetedHedgeDelay separates the rounds of a race that the budget does not pay for.
	unbudgetedHedgeDelay = 400 * time.Millisecond
)

var schedule = hedging.Schedule{EarlyRoundCount: 2, Growth: 1.5, MaxDelay: 250 * time.Millisecond}

// Race runs rounds of requests on a widening schedule, until Finish or the deadline. Replies to earlier
// rounds still count. A round also waits for the distance of each node that it calls, so neither Latency nor Delay
// includes that. The caller fills the exported fields and calls Endpoint.StartRace.
type Race struct {
	Class wire.Class
	// Latency receives the samples, and gives the first hedge delay. If it is nil, Delay does, and a
	// missing reply raises no suspicion, and the node's repeat budget does not apply.
	Latency  *hedging.Latency
	Delay    time.Duration
	Deadline time.Duration
	// GetTransferTime, unless nil, is added to Delay while the round runs, so that a race does not hedge into a full link.
	GetTransferTime func() time.Duration
	// Breaker, unless nil, is shared by the races to one target. Finish then means that the target has answered.
	Breaker *Breaker
	// Trace, unless nil, receives the attempts, the replies, and the time by which this node was late for a timer.
	Trace *Trace
	// LocalRound, unless nil, was round 0, and is late.
	LocalRound *LocalRound
	// RunRound sends the requests of a round. The first round is 0.
	RunRound func(round int)
	// OnTimeout, unless nil, runs at the deadline, after the race has finished.
	OnTimeout func()
	// OnLoss, unless nil, receives the peer of each call with a Latency that counts as lost, also after the race has finished.
	// It must not start a call.
	OnLoss func(wire.NodeID)

	endpoint       *Endpoint
	timer          env.Timer
	timerAt        time.Duration
	calls          []*call
	startedAt      time.Duration
	roundStartedAt time.Duration
	// roundDelay is the duration of the current round without distances. With them it lasts until distantReplyAt.
	roundDelay, distantReplyAt time.Duration
	roundCount                 int
	retryCount                 int
	isFinished                 bool
	// queuedCount is the number of calls that wait for the bulk window. Their wait is accounted for until queuedAt.
	queuedCount int
	queuedAt    time.Duration
}

// StartRace runs the first round of race.
func (e *Endpoint) StartRace(race *Race) {
	race.endpoint, race.startedAt = e, e.Clock.Now()
	if race.Latency != nil {
		race.Delay = race.Latency.GetTimeout()
	}
	if race.LocalRound != nil {
		race.LocalRound.continueAs(race)
	}
	if race.Breaker != nil {
		race.Breaker.recordStart(race)
	}
	if race.LocalRound != nil {
		race.startHedge()
	} else {
		race.startRound()
	}
}

func (r *Race) startRound() {
	clock := r.endpoint.Clock
	remaining := r.Deadline - clock.Now()
	if remaining <= 0 {
		r.Cancel()
		if r.Breaker != nil {
			r.Breaker.recordTimeout(r)
		}
		if r.OnTimeout != nil {
			r.OnTimeout()
		}
		return
	}
	r.roundDelay, r.distantReplyAt = schedule.GetDelay(r.roundCount-r.retryCount, r.Delay)+r.endpoint.GetBackoff(), 0
	r.scheduleHedge(min(r.roundDelay, remaining))
	r.roundCount++
	r.roundStartedAt = clock.Now()
	r.RunRound(r.roundCount - 1)
}

func (r *Race) scheduleHedge(delay time.Duration) {
	clock := r.endpoint.Clock
	r.timer, r.timerAt = clock.RunAfter(delay, r.startHedge), clock.Now()+delay
}

// chargeLateTimer finds the time for which this node was paused or busy, which would otherwise be blamed on its peers.
func (r *Race) chargeLateTimer() {
	if r.Trace != nil && r.timerAt != 0 {
		r.Trace.addWait(wire.WaitQueue, r.endpoint.Clock.Now()-r.timerAt)
		r.timerAt = 0
	}
}

func (r *Race) startHedge() {
	r.chargeLateTimer()
	clock, minDuration := r.endpoint.Clock, r.getMinRoundDuration()
	if r.isAwaitingWindow() {
		r.scheduleHedge(MaxBulkQueueDelay)
		return
	}
	if wait := min(r.distantReplyAt, r.Deadline) - clock.Now(); wait > 0 {
		r.scheduleHedge(wait)
		return
	}
	if wait := min(r.roundStartedAt+minDuration, r.Deadline) - clock.Now(); wait > 0 {
		r.scheduleHedge(min(wait, 2*r.Delay))
		return
	}
	if r.Latency != nil {
		r.endpoint.Counters.Hedges++
	}
	r.startRound()
}

// getMinRoundDuration keeps a hedge from joining the queues that delay the attempt before it.
func (r *Race) getMinRoundDuration() (duration time.Duration) {
	switch e := r.endpoint; {
	case r.GetTransferTime != nil:
		return r.Delay + r.GetTransferTime()
	case r.Latency == &e.RoundTrip.Excess:
		duration = queueDelaysPerRoundTrip * max(0, e.GetQueueDelay())
	case r.Latency != nil:
		duration = e.GetQueueAllowance()
	}
	if !r.allowsRepeat() {
		return duration + unbudgetedHedgeDelay
	}
	return duration
}

func (r *Race) isBreakerOpen() bool { return r.Breaker != nil && r.Breaker.isOpen }

// allowsRepeat reserves half of the budget for the first repeat of each race.
func (r *Race) allowsRepeat() bool {
	reserve := 0.0
	if r.roundCount > 1 {
		reserve = maxRepeatBalance / 2
	}
	return r.Latency == nil || !r.isBreakerOpen() && r.endpoint.repeats.AllowsRepeat(r.endpoint.Clock.Now(), reserve)
}

// TryRepeat charges the repeat budget for the restart of a whole operation, if its balance allows that.
func (e *Endpoint) TryRepeat() bool {
	isAllowed := e.repeats.AllowsRepeat(e.Clock.Now(), 0)
	e.repeats.RecordRepeat()
	return isAllowed
}

// Call sends body to a node. onReply runs at most once, and not after the race has finished.
func (r *Race) Call(to wire.NodeID, body wire.Value, onReply func(wire.Value)) {
	r.startCall(&call{to: to, latency: r.Latency, onReply: onReply}, body)
}

// Poll is Call for a request that the node may hold. It gives no latency sample and raises no suspicion.
func (r *Race) Poll(to wire.NodeID, body wire.Value, onReply func(wire.Value)) {
	r.startCall(&call{to: to, onReply: onReply}, body)
}

func (r *Race) startCall(request *call, body wire.Value) {
	if r.isFinished {
		return
	}
	switch {
	case request.latency == nil || r.isBreakerOpen():
	case r.roundCount == 1:
		r.endpoint.repeats.RecordCall()
	default:
		r.endpoint.repeats.RecordRepeat()
	}
	r.calls, request.trace, request.race = append(r.calls, request), r.Trace, r
	r.Trace.recordAttempt()
	if r.endpoint.startCall(request, r.Class, r.Deadline, body); request.distance > 0 {
		r.distantReplyAt = max(r.distantReplyAt, request.sentAt+request.distance+r.roundDelay)
	}
}

// RestartRound counts the transfer time of the current round from now.
func (r *Race) RestartRound() { r.roundStartedAt = r.endpoint.Clock.Now() }

// Retry starts the next round now if the repeat budget pays for it. Otherwise the schedule starts it.
func (r *Race) Retry() {
	if r.allowsRepeat() {
		r.FollowRedirect()
	}
}

// FollowRedirect is Retry for a reply that has named a better target, so it does not wait for the budget.
func (r *Race) FollowRedirect() {
	if !r.isFinished && r.retryCount < maxImmediateRetries {
		r.retryCount++
		r.timer.Stop()
		r.startRound()
	}
}

// Finish ends the race. It may be called more than once, and on a nil race.
func (r *Race) Finish() {
	if r.IsRunning() && r.Breaker != nil {
		r.Breaker.RecordAnswer(r.endpoint.Clock.Now())
	}
	r.Cancel()
}

// Cancel is Finish for a race whose target has not answered.
func (r *Race) Cancel() {
	if !r.IsRunning() {
		return
	}
	r.isFinished = true
	r.chargeLateTimer()
	if r.timer != nil {
		r.timer.Stop()
	}
	for _, request := range r.calls {
		r.endpoint.abandonCall(request)
	}
	r.calls = nil
}

// IsRunning reports whether the race exists and has not finished.
func (r *Race) IsRunning() bool { return r != nil && !r.isFinished }
