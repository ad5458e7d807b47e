package rpc

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestCommonDelayRisesOnlyWhileMostPeersAreSlow(t *testing.T) {
	const fast, slow, sampleCount = time.Millisecond, time.Second, 30
	for name, test := range map[string]struct {
		slowPeerCount          int
		sendInterval, expected time.Duration
	}{
		"congestion":              {sampleCount, minSampleInterval, slow},
		"five flooded peers":      {5, minSampleInterval, fast},
		"a stall of this process": {sampleCount, 0, fast},
	} {
		var estimator commonDelayEstimator
		for index := range sampleCount {
			estimator.addSample(wire.NodeID(index), time.Duration(index)*time.Second, fast)
		}
		for index := range sampleCount {
			estimator.addSample(wire.NodeID(index%test.slowPeerCount), time.Minute+time.Duration(index)*test.sendInterval, slow)
		}
		if estimator.roundTrip != test.expected {
			t.Errorf("%s: roundTrip = %v, expected %v", name, estimator.roundTrip, test.expected)
		}
		if estimator.addSample(0, time.Hour, fast); estimator.roundTrip != fast {
			t.Errorf("%s: roundTrip = %v after a sample of %v", name, estimator.roundTrip, fast)
		}
	}
}
