package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxImmediateRetries bounds the rounds that refusals can start without a delay.
	maxImmediateRetries = 6
	// maxHedgeDelay caps the widening of the hedge delay, unless the first delay is longer.
	maxHedgeDelay = 250 * time.Millisecond
)

// Race runs rounds of requests on a widening schedule, until Finish or the deadline. Replies to earlier
// rounds still count. The caller fills the exported fields and calls Endpoint.StartRace.
type Race struct {
	Class wire.Class
	// Latency receives the samples, and gives the first hedge delay. If it is nil, Delay does, and a
	// missing reply raises no suspicion, and the node's hedge budget does not apply.
	Latency  *Latency
	Delay    time.Duration
	Deadline time.Duration
	// RunRound sends the requests of a round. The first round is 0.
	RunRound func(round int)
	// OnTimeout, unless nil, runs at the deadline, after the race has finished.
	OnTimeout func()

	endpoint       *Endpoint
	timer          env.Timer
	calls          []*call
	roundStartedAt time.Duration
	roundCount     int
	retryCount     int
	isFinished     bool
}

// StartRace runs the first round of race.
func (e *Endpoint) StartRace(race *Race) {
	race.endpoint = e
	if race.Latency != nil {
		race.Delay = race.Latency.GetTimeout()
	}
	race.startRound()
}

func (r *Race) startRound() {
	clock := r.endpoint.Clock
	remaining := r.Deadline - clock.Now()
	if remaining <= 0 {
		r.Finish()
		if r.OnTimeout != nil {
			r.OnTimeout()
		}
		return
	}
	r.timer = clock.RunAfter(min(r.Delay, remaining), r.startHedge)
	r.roundCount++
	r.roundStartedAt = clock.Now()
	r.RunRound(r.roundCount - 1)
}

func (r *Race) startHedge() {
	if clock := r.endpoint.Clock; r.Latency != nil {
		now := clock.Now()
		wait := min(r.roundStartedAt+unbudgetedHedgeDelay, r.Deadline) - now
		if wait > 0 && !r.endpoint.hedgeBudget.allowsHedge(now, r.roundCount == 1) {
			r.timer = clock.RunAfter(min(wait, 2*r.Delay), r.startHedge)
			return
		}
		r.endpoint.Counters.Hedges++
	}
	if r.roundCount-r.retryCount > 1 {
		r.Delay = max(r.Delay, min(r.Delay*3/2, maxHedgeDelay))
	}
	r.startRound()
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
	if request.latency != nil {
		r.endpoint.hedgeBudget.recordCall(r.roundCount > 1)
	}
	r.calls = append(r.calls, request)
	r.endpoint.startCall(request, r.Class, body)
}

// Retry starts the next round now, unless the race has retried too often. Then the schedule starts it.
func (r *Race) Retry() {
	if !r.isFinished && r.retryCount < maxImmediateRetries {
		r.retryCount++
		r.timer.Stop()
		r.startRound()
	}
}

// Finish ends the race. It may be called more than once, and on a nil race.
func (r *Race) Finish() {
	if !r.IsRunning() {
		return
	}
	r.isFinished = true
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
