package hedging

import (
	"testing"
	"time"
)

func TestBaseLatencyFollowsDistanceAndNotCongestion(t *testing.T) {
	const distance = 80 * time.Millisecond
	latency := Latency{Maximum: time.Second}
	for _, sample := range []time.Duration{distance, 3 * distance} {
		for range 100 {
			latency.Observe(sample)
		}
		if (latency.GetBase()-distance).Abs() > distance/20 || (latency.GetMean()-sample).Abs() > sample/20 {
			t.Errorf("after samples of %v, the base is %v and the mean %v", sample, latency.GetBase(), latency.GetMean())
		}
	}
}
