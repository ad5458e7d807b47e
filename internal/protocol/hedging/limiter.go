package hedging

import "time"

// Limiter is a token bucket of repeated attempts. It keeps slow nodes from receiving duplicates that make them slower.
type Limiter struct {
	// Each first attempt earns PerCall, and each second PerSecond, up to Capacity.
	PerCall, PerSecond, Capacity float64
	Balance                      float64
	updatedAt                    time.Duration
}

// RecordCall counts a first attempt.
func (l *Limiter) RecordCall() { l.Balance = min(l.Balance+l.PerCall, l.Capacity) }

// AllowsRepeat reports whether the balance pays for one attempt without falling below reserve.
func (l *Limiter) AllowsRepeat(now time.Duration, reserve float64) bool {
	l.Balance, l.updatedAt = min(l.Balance+l.PerSecond*(now-l.updatedAt).Seconds(), l.Capacity), now
	return l.Balance >= reserve+1
}

// RecordRepeat counts a hedge or a retry. One that the balance does not cover leaves no debt.
func (l *Limiter) RecordRepeat() {
	if l.Balance >= 1 {
		l.Balance--
	}
}
