package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// LocalRound is the first round of a race, if this node does the work itself. It costs no message, and the Race is
// created only if the round is late. The caller fills the exported fields, which are those of that Race, and calls
// Endpoint.TryStartLocalRound.
type LocalRound struct {
	Latency *hedging.Latency
	Breaker *Breaker
	Trace   *Trace

	endpoint           *Endpoint
	timer              env.Timer
	startedAt, hedgeAt time.Duration
	race               *Race
}

// TryStartLocalRound fails while the breaker is open, because only a Race can be its probe. Unless the round ends in
// time, onLate runs, and must start a Race with that LocalRound.
func (e *Endpoint) TryStartLocalRound(round *LocalRound, deadline time.Duration, onLate func()) bool {
	now := e.Clock.Now()
	if round.Breaker.isOpen || now >= deadline {
		return false
	}
	delay := min(round.Latency.GetTimeout()+e.GetBackoff(), deadline-now)
	round.endpoint, round.startedAt, round.hedgeAt, round.timer = e, now, now+delay, e.Clock.RunAfter(delay, onLate)
	e.repeats.RecordCall()
	round.Trace.recordAttempt()
	return true
}

// HasRace reports whether the round was late.
func (r *LocalRound) HasRace() bool { return r.race != nil }

// Finish ends the round and its race with the answer of this node.
func (r *LocalRound) Finish() {
	now := r.endpoint.Clock.Now()
	r.Latency.Observe(now - r.startedAt)
	r.Breaker.RecordAnswer(now)
	r.Cancel()
}

// Cancel is Finish without an answer.
func (r *LocalRound) Cancel() {
	if r.race != nil {
		r.race.Cancel()
		return
	}
	r.timer.Stop()
}

// ChargeRemainder is that of Trace. It first charges the time by which the timer is overdue, like a Race that ends.
func (r *LocalRound) ChargeRemainder(cause wire.WaitCause) {
	if now := r.endpoint.Clock.Now(); r.race != nil {
		r.race.chargeLateTimer()
	} else if now > r.hedgeAt {
		r.Trace.addWait(wire.WaitQueue, now-r.hedgeAt)
		r.hedgeAt = now
	}
	r.Trace.ChargeRemainder(cause)
}

// continueAs gives race the state that it would have after running this round itself.
func (r *LocalRound) continueAs(race *Race) {
	r.race, race.startedAt, race.roundStartedAt, race.timerAt, race.roundCount = race, r.startedAt, r.startedAt, r.hedgeAt, 1
	if r.Trace != nil {
		// What this node waits for explains more than the silence of the others will.
		r.Trace.reportedCause, r.Trace.hasReport = r.Trace.currentCause, true
	}
}
