package hedging

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestLateWakePostponesAHedgeOnce(t *testing.T) {
	for lateness, expectedDelay := range map[time.Duration]time.Duration{5 * millisecond: 0, 100 * millisecond: 100 * millisecond, 3 * time.Second: 400 * millisecond} {
		selector, class := NewSelector(strings.Split("abcdefgh", ""), rand.New(rand.NewPCG(1, 1))), NewReadClass()
		call := NewCall(selector, &class, 0, 0)
		firstNode, _ := call.StartAttempt(0)
		now := call.GetWakeTime(0) + lateness
		if expectedDelay > 0 {
			if _, isDue := call.StartAttempt(now); isDue || selector.suspicion.IsSuspected(firstNode, now) || call.GetWakeTime(now) != now+expectedDelay {
				t.Errorf("%v late: the call hedged, suspected its node, or does not wait for %v", lateness, expectedDelay)
			}
			now += expectedDelay + lateness
		}
		if _, isDue := call.StartAttempt(now); !isDue {
			t.Errorf("%v late: no hedge is due at %v", lateness, now)
		}
	}
}

func TestLateTimerStartsNoConnectionRace(t *testing.T) {
	for lateness, expectedCount := range map[time.Duration]int{0: RacersPerCall, minLateness: 0} {
		class := NewReadClass()
		call := NewCall(NewSelector(strings.Split("abcdefgh", ""), rand.New(rand.NewPCG(1, 1))), &class, 0, 0)
		call.StartAttempt(0)
		if racers := call.StartConnectionRace(0, ConnectionRaceDelay+lateness); len(racers) != expectedCount {
			t.Errorf("a timer that was %v late started the racers %v, expected %d", lateness, racers, expectedCount)
		}
	}
}
