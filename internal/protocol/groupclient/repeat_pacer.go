package groupclient

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

const (
	repeatsPerAnswer = 4
	repeatsPerSecond = 0.25
	maxRepeatBalance = 48
	// lateRepeatReserve keeps a shard that is down from spending what the first hedges to other shards need.
	lateRepeatReserve = maxRepeatBalance / 3
	// minUnpaidInterval precedes the first repeat that the budget does not pay for. Each further interval is twice as long.
	minUnpaidInterval = time.Second
)

func newRepeatBudget() hedging.Limiter {
	return hedging.Limiter{PerCall: repeatsPerAnswer, PerSecond: repeatsPerSecond, Capacity: maxRepeatBalance, Balance: maxRepeatBalance}
}

// repeatPacer selects the rounds in which a call that is no read sends an attempt. Reads have a budget and breakers of their own.
//
// Answers refill the node's budget. So a node that no shard answers backs off, and its first answer ends that.
type repeatPacer struct {
	attemptedAt, unpaidInterval time.Duration
}

// takeAttempt reports whether to send an attempt now, and whether it is within budget. The first one to a group or a leader always is.
func (p *repeatPacer) takeAttempt(budget *hedging.Limiter, now time.Duration, isNewTarget, isLate bool) (isDue, isPaid bool) {
	reserve := 0.0
	if isLate {
		reserve = lateRepeatReserve
	}
	switch {
	case isNewTarget:
		p.unpaidInterval, isPaid = minUnpaidInterval, true
	case budget.AllowsRepeat(now, reserve):
		budget.RecordRepeat()
		isPaid = true
	case now >= p.attemptedAt+p.unpaidInterval:
		p.unpaidInterval *= 2
	default:
		return false, false
	}
	p.attemptedAt = now
	return true, isPaid
}
