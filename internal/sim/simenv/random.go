package simenv

import (
	"math/rand/v2"
	"time"
)

// NewRandom returns a deterministic generator. The streams of one seed are independent.
func NewRandom(seed, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, stream)) //nolint:gosec // A simulation must be reproducible.
}

// DrawDuration returns a uniform duration from minimum to maximum, inclusive.
func DrawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	if maximum <= minimum {
		return minimum
	}
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}

// DrawBool returns true with the given probability.
func DrawBool(random *rand.Rand, probability float64) bool {
	return probability > 0 && random.Float64() < probability
}

// Latency is a uniform distribution from Min to Max. With probability TailRate it extends to TailMax.
type Latency struct {
	Min, Max time.Duration
	TailRate float64
	TailMax  time.Duration
}

// Draw returns one sample.
func (l Latency) Draw(random *rand.Rand) time.Duration {
	if DrawBool(random, l.TailRate) {
		return DrawDuration(random, l.Min, l.TailMax)
	}
	return DrawDuration(random, l.Min, l.Max)
}
