package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

func TestRequestIsSentOnlyOnTheFirstConnectionOfARace(t *testing.T) {
	const roundTrip = 10 * millisecond
	for name, test := range map[string]struct {
		dialDelays      []time.Duration
		expectedLatency time.Duration
	}{
		"prompt node":        {[]time.Duration{roundTrip}, roundTrip},
		"blocked node":       {[]time.Duration{blockedDialDelay, roundTrip, roundTrip, roundTrip}, hedging.ConnectionRaceDelay + roundTrip},
		"two blocked racers": {[]time.Duration{blockedDialDelay, blockedDialDelay, roundTrip, blockedDialDelay}, hedging.ConnectionRaceDelay + roundTrip},
		"distant nodes":      {[]time.Duration{200 * millisecond, 200 * millisecond, 200 * millisecond, 200 * millisecond}, 200 * millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return sendValue })
			var dialCount atomic.Int32
			network.getDialDelay = func(int) time.Duration { return test.dialDelays[dialCount.Add(1)-1] }
			latencies := network.runReads(1, 0)
			if len(latencies) != 1 || latencies[0] != test.expectedLatency {
				t.Errorf("%s: got the latencies %v, expected %v", name, latencies, test.expectedLatency)
			}
			// The next read uses the winner's connection.
			network.runReads(1, time.Second)
			if requests := network.getRequests(); len(requests) != 2 || requests[0].node != requests[1].node || int(dialCount.Load()) != len(test.dialDelays) {
				t.Errorf("%s: two reads made %d dials and the requests %+v", name, dialCount.Load(), requests)
			}
		})
	}
}

func TestWriteWhoseRaceOpensNoConnectionHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return sendOutcome(publicapi.OutcomeSaved) })
		network.getDialDelay, network.dialError = func(int) time.Duration { return 200 * millisecond }, errRefused
		if result, err := network.client.Put(t.Context(), "key", nil); result.Outcome != OutcomeFailed {
			t.Errorf("got the outcome %q and %v, expected %q", result.Outcome, err, OutcomeFailed)
		}
	})
}

// A node whose accept queue is full drops SYNs.
func TestClientRacesNoConnectionAfterAReadWithoutAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return sendValue })
		var dialCount atomic.Uint64
		network.getDialDelay = func(int) time.Duration {
			dialCount.Add(1)
			return blockedDialDelay
		}
		network.runReads(5, 3*time.Second)
		if racerCount := dialCount.Load() - network.client.GetCounters().Attempts; racerCount != hedging.RacersPerCall {
			t.Errorf("5 reads dialed %d racers, expected only the %d of the first", racerCount, hedging.RacersPerCall)
		}
	})
}

// The second of two overlapping reads needs another connection to the node of the first.
func TestClientRacesNoConnectionToANodeThatHasOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startFakeNetwork(t, 100, func(receivedRequest) behaviour { return respondAfter(50*millisecond, sendValue) })
		var dialCount atomic.Int32
		network.getDialDelay = func(int) time.Duration {
			return time.Duration(min(dialCount.Add(1)-1, 1)) * 200 * millisecond
		}
		if latencies := network.runReads(2, 10*millisecond); len(latencies) != 2 || dialCount.Load() != 2 {
			t.Errorf("the reads took %v and %d dials, expected two answers and two dials", latencies, dialCount.Load())
		}
	})
}
