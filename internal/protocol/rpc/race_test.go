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
