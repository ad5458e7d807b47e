package hedging

import "time"

// Restraints is the set of rules that have delayed a due attempt of a call. It affects no decision.
type Restraints uint8

// The elements of Restraints, the most severe one first.
const (
	restraintThrottle Restraints = 1 << iota
	restraintStall
	restraintRetryAfter
	restraintBudget
	restraintDecline
	restraintSlowAnswers
)

var restraintNames = [...]string{"throttle", "stall", "retry_after", "budget", "decline", "slow_answers"}

// ListNames returns the most severe element first.
func (r Restraints) ListNames() (names []string) {
	for index, name := range restraintNames {
		if r&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// GetRestraints returns the rules that have delayed an attempt so far.
func (c *Call) GetRestraints() Restraints { return c.restraints }

// findRestraint returns the rule that delays the due attempt of the given kind, or zero.
func (c *Call) findRestraint(now time.Duration, kind AttemptKind) Restraints {
	switch {
	case now < c.roundStartedAt:
		return restraintRetryAfter
	case kind == EarlyHedge && c.declineCount > 0:
		return restraintDecline
	case kind == EarlyHedge && now < c.class.slowUntil && c.comparisonCount == 0:
		return restraintSlowAnswers
	case now < c.getProbeTime(now) && c.isStalled():
		return restraintStall
	case now < c.getProbeTime(now):
		return restraintThrottle
	case !c.hasFreeAttempt && !c.getLimiter(kind).AllowsRepeat(now, 0):
		return restraintBudget
	default:
		return 0
	}
}
