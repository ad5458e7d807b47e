package report

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
)

func TestOnlyFiguresBeyondTheLimitsForecastAnInvalidRun(t *testing.T) {
	const machineCount = 4
	stolenBefore := MachineFigures{Speed: &machinespeed.Speed{StolenShare: 0.11}}
	stolenDuring := MachineFigures{AttackDuration: minForecastDuration, AttackStolenShare: 0.11}
	stolenBriefly := MachineFigures{AttackDuration: minForecastDuration - time.Second, AttackStolenShare: 0.5}
	lagging := &machinespeed.Speed{LagP99: 51 * time.Millisecond}
	for name, test := range map[string]struct {
		figures        []MachineFigures
		expectedReason string
	}{
		"no figures":             {nil, ""},
		"steal on half":          {[]MachineFigures{stolenBefore, stolenBefore, stolenDuring, stolenDuring}, ""},
		"steal before":           {[]MachineFigures{stolenBefore, stolenBefore, stolenBefore}, "3 of 4 machines before the run"},
		"steal during":           {[]MachineFigures{stolenDuring, stolenDuring, stolenDuring}, "3 of 4 machines in the attack phase"},
		"brief steal":            {[]MachineFigures{stolenBriefly, stolenBriefly, stolenBriefly}, ""},
		"lagging nodes":          {[]MachineFigures{{Speed: lagging}}, ""},
		"lagging generator":      {[]MachineFigures{{Machine: 3, HasFixedLoad: true, Speed: lagging}}, "machine 3 is too slow"},
		"late share at limit":    {[]MachineFigures{{LateCount: 100, ExpectedCount: 100_000}}, ""},
		"late share above limit": {[]MachineFigures{{LateCount: 101, ExpectedCount: 100_000}}, "101 operations over 50ms late"},
	} {
		if reason := ForecastInvalidRun(test.figures, machineCount); (reason == "") != (test.expectedReason == "") || !strings.Contains(reason, test.expectedReason) {
			t.Errorf("%s: the reason is %q, expected %q", name, reason, test.expectedReason)
		}
	}
}
