package hedging

import (
	"math"
	"time"
)

// Schedule spaces the rounds of a request. The early rounds follow each other closely, because they decide the tail
// latency. Later ones only have to meet the deadline, and would otherwise multiply the load of a cluster that is merely slow.
type Schedule struct {
	// EarlyRoundCount rounds last for the first delay. Each later one is Growth times as long, up to MaxDelay.
	EarlyRoundCount int
	Growth          float64
	MaxDelay        time.Duration
}

// GetDelay returns the time from the start of round, counted from 0, to the next one. It is at least firstDelay.
func (s Schedule) GetDelay(round int, firstDelay time.Duration) time.Duration {
	widened := float64(firstDelay) * math.Pow(s.Growth, float64(max(round+1-s.EarlyRoundCount, 0)))
	return max(firstDelay, time.Duration(min(widened, float64(s.MaxDelay))))
}
