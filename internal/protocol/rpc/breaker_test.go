package rpc

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestOnlyABacklogOfUnansweredReadsOpensTheBreakerBeforeATimeout(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		class                      wire.Class
		raceCount                  int
		interval, hedgeDelay       time.Duration
		hasAnswers, expectsProbing bool
	}{
		"backlog":           {wire.ClassRead, 12, 50 * millisecond, 30 * millisecond, false, true},
		"simultaneous":      {wire.ClassRead, 100, millisecond, 30 * millisecond, false, false},
		"few reads":         {wire.ClassRead, 6, 200 * millisecond, 30 * millisecond, false, false},
		"high latency":      {wire.ClassRead, 18, 50 * millisecond, 300 * millisecond, false, false},
		"some keys blocked": {wire.ClassRead, 28, 50 * millisecond, 30 * millisecond, true, false},
		"writes":            {wire.ClassWrite, 28, 50 * millisecond, 30 * millisecond, false, false},
	} {
		n, breaker, wasProbing := newTestNetwork(t), new(Breaker), false
		for index := range test.raceCount {
			n.runOn(0, func() {
				race := &Race{Class: test.class, Delay: test.hedgeDelay, Deadline: n.client.Clock.Now() + 1500*millisecond, Breaker: breaker, RunRound: func(int) {}}
				if n.client.StartRace(race); test.hasAnswers && index%4 == 3 {
					race.Finish()
				}
				wasProbing = wasProbing || breaker.IsProbing()
			})
			n.RunFor(test.interval)
		}
		if wasProbing != test.expectsProbing {
			t.Errorf("%s: IsProbing was %v, expected %v", name, wasProbing, test.expectsProbing)
		}
	}
}
