package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestRaceWidensItsScheduleAndEndsAtTheDeadline(t *testing.T) {
	n := newTestNetwork(t)
	var roundTimes, timeoutTimes []int64
	race := &Race{
		Delay: 80 * time.Millisecond, Deadline: n.client.Clock.Now() + time.Second,
		RunRound:  func(int) { roundTimes = append(roundTimes, n.Now().Milliseconds()) },
		OnTimeout: func() { timeoutTimes = append(timeoutTimes, n.Now().Milliseconds()) },
	}
	n.runOn(0, func() { n.client.StartRace(race) })
	n.RunFor(time.Minute)
	if expected := []int64{0, 80, 160, 280, 460, 710, 960}; !slices.Equal(roundTimes, expected) || !slices.Equal(timeoutTimes, []int64{1000}) {
		t.Errorf("rounds at %v ms and timeouts at %v ms, expected %v and [1000]", roundTimes, timeoutTimes, expected)
	}
}

func TestRaceAcceptsReplyToEarlierRoundAndNoneAfterFinish(t *testing.T) {
	n := newTestNetwork(t)
	var answeredRounds []int
	race := &Race{Delay: 10 * time.Millisecond, Deadline: n.client.Clock.Now() + time.Second, OnTimeout: func() { t.Error("a finished race timed out") }}
	race.RunRound = func(round int) {
		race.Call(wire.NodeID(1+round%3), &wire.ProbeRequest{}, func(wire.Value) {
			answeredRounds = append(answeredRounds, round)
			race.Finish()
		})
	}
	n.runOn(0, func() { n.client.StartRace(race) })
	n.RunFor(20 * time.Millisecond)
	for _, caller := range n.callers {
		n.reply(caller)
	}
	n.RunFor(time.Minute)
	if len(n.callers) != 3 || !slices.Equal(answeredRounds, []int{0}) || len(n.client.calls) != 0 {
		t.Errorf("%d requests, answered rounds %v and %d open calls; expected 3, [0] and 0", len(n.callers), answeredRounds, len(n.client.calls))
	}
}

func TestRaceBoundsImmediateRetries(t *testing.T) {
	n, roundCount := newTestNetwork(t), 0
	race := &Race{Delay: time.Second, Deadline: n.client.Clock.Now() + time.Minute}
	race.RunRound = func(int) {
		roundCount++
		race.Retry()
	}
	n.runOn(0, func() { n.client.StartRace(race) })
	for _, expected := range []int{1 + maxImmediateRetries, 2 + maxImmediateRetries} {
		if roundCount != expected {
			t.Errorf("%d rounds had run at %v, expected %d", roundCount, n.Now(), expected)
		}
		n.RunFor(time.Second)
	}
}

func TestHandlerReceivesTheDeadlineOfTheRace(t *testing.T) {
	n := newTestNetwork(t)
	caller := n.callOnce(1, func(wire.Value) {})
	now := caller.endpoint.Clock.Now()
	if timeout := caller.GetDeadline(time.Hour) - now; timeout.Round(10*time.Millisecond) != 100*time.Millisecond || caller.GetDeadline(time.Millisecond) != now+time.Millisecond {
		t.Errorf("the handler has %v, expected the race's 100 ms or its own shorter timeout", timeout)
	}
	for _, expected := range []bool{false, true} {
		if n.RunFor(60 * time.Millisecond); caller.IsExpired() != expected {
			t.Errorf("IsExpired at %v is not %t", n.Now(), expected)
		}
	}
}

// startUnansweredRace asks 10 peers in each round for 1.5 s.
func (n *testNetwork) startUnansweredRace(breaker *Breaker) *Race {
	race := &Race{Latency: &n.client.RoundTrip.Excess, Breaker: breaker, Deadline: n.client.Clock.Now() + 1500*time.Millisecond}
	race.RunRound = func(int) {
		for range 10 {
			race.Call(1, &wire.ProbeRequest{}, func(wire.Value) {})
		}
	}
	n.runOn(0, func() { n.client.StartRace(race) })
	return race
}

func TestOpenBreakerLeavesTheRepeatBudgetToOtherRaces(t *testing.T) {
	for breaker, expected := range map[*Breaker]int{nil: 1, {}: 3} {
		n := newTestNetwork(t)
		for range 200 {
			n.startUnansweredRace(breaker)
			n.RunFor(50 * time.Millisecond)
		}
		race := &Race{Latency: &n.client.RoundTrip.Excess, Deadline: n.client.Clock.Now() + time.Second, RunRound: func(int) {}}
		n.runOn(0, func() {
			n.client.TryRepeat()
			n.client.TryRepeat()
			n.client.StartRace(race)
			race.Retry()
			race.Retry()
		})
		if race.roundCount != expected {
			t.Errorf("with breaker %v, two retries made %d rounds, expected %d", breaker, race.roundCount, expected)
		}
	}
}
