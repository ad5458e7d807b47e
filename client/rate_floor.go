package client

import (
	"math"
	"time"
)

const (
	// The floor is the lesser of usualRateFactor times the answers a second before the congestion and
	// recentRateFactor times those of late, and at least minFloorRate.
	usualRateFactor, recentRateFactor = 1.2, 2
	minFloorRate                      = 10
	// minFloorAttempts may be in progress at any latency. That few cannot prolong an overload.
	minFloorAttempts = 256
	// The time constants of those two rates.
	usualRateWindow, recentRateWindow = 10 * time.Second, 3 * time.Second
)

// rateFloor is the rate of calls that may start although the window is full. A cluster can be slow for reasons of
// its own, and then a client that keeps its usual rate, and still gets answers, gains nothing by dropping calls.
type rateFloor struct {
	usual, recent decayingRate
	// credit counts calls, up to one second of the floor.
	credit     float64
	creditedAt time.Time
}

// decayingRate is a count over a duration, both of which decay, so it is unbiased from the first sample.
type decayingRate struct{ count, seconds float64 }

func (rate *decayingRate) addEvents(count float64, elapsed, window time.Duration) {
	decay := math.Exp(-float64(elapsed) / float64(window))
	rate.count, rate.seconds = rate.count*decay+count, rate.seconds*decay+elapsed.Seconds()
}

func (rate *decayingRate) getRate() float64 { return rate.count / max(rate.seconds, 1) }

// admitsCall reports whether a call may start beside pendingCount attempts. By Little's law, it refuses once
// attempts take maxLatency: the capacity is then below the floor, and a longer queue would only end in timeouts.
func (floor *rateFloor) admitsCall(pendingCount int, maxLatency time.Duration) bool {
	return floor.credit >= 1 && float64(pendingCount) < max(floor.recent.getRate()*maxLatency.Seconds(), minFloorAttempts)
}

// recordAnswers advances the time to now, and counts answerCount answered calls.
func (floor *rateFloor) recordAnswers(answerCount float64, isCongested bool, now time.Time) {
	if floor.creditedAt.IsZero() {
		floor.creditedAt = now
	}
	elapsed := now.Sub(floor.creditedAt)
	if floor.recent.addEvents(answerCount, elapsed, recentRateWindow); !isCongested {
		floor.usual.addEvents(answerCount, elapsed, usualRateWindow)
	}
	rate := max(min(usualRateFactor*floor.usual.getRate(), recentRateFactor*floor.recent.getRate()), minFloorRate)
	floor.credit, floor.creditedAt = min(floor.credit+rate*elapsed.Seconds(), rate), now
}
