package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

// No link of these tests has a rate limit, so a refusal shortens no delay.

// checkSteadyWrites writes 100 values a second for duration, and returns an error if over 1% of those are not saved.
func checkSteadyWrites(f *fixture, duration time.Duration) error {
	const interval = 10 * time.Millisecond
	vias, writeCount, savedCount := f.ListNodes(), int(duration/interval), 0
	for key := range writeCount {
		f.StartAttempt(vias[key%len(vias)], f.NewPut(history.KeyIndex(key), 3*freshValueSize), func(_ api.WriteResult, err error) {
			if err == nil {
				savedCount++
			}
		})
		f.RunFor(interval)
	}
	if f.RunFor(5 * time.Second); 100*savedCount < 99*writeCount {
		return fmt.Errorf("%d of %d writes were saved, expected at least 99%%", savedCount, writeCount)
	}
	return nil
}

func TestLeaderAdmitsValuesAfterRoutesBetweenSitesBecomeLonger(t *testing.T) {
	t.Parallel()
	for name, hasNoZones := range map[string]bool{"zones": false, "no zones": true} {
		t.Run(name, func(t *testing.T) {
			config := newAppendTreeConfig()
			readProfile{siteRoundTrips: []time.Duration{30 * time.Millisecond}, hasNoZones: hasNoZones}.applySites(&config)
			runOnSeeds(t, config, 2, func(f *fixture) {
				f.Network.RoundTrips = sim.NewRoundTripMatrix(profileSiteCount, 100*time.Millisecond, 140*time.Millisecond, 180*time.Millisecond)
				err := checkSteadyWrites(f, 10*time.Second)
				f.require(err == nil, "%v", err)
			})
		})
	}
}

func TestLeaderAdmitsValuesAfterAllRoutesBecomeLonger(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newAppendTreeConfig())
	f.Network.Conditions.Latency = simenv.Latency{Min: 110 * time.Millisecond, Max: 150 * time.Millisecond}
	onsetErr := checkSteadyWrites(f, 5*time.Second)
	err := checkSteadyWrites(f, 10*time.Second)
	f.require(err == nil, "10 s after the rise, %v", err)
	t.Run("at once", func(t *testing.T) { knownbug.ExpectFailure(t, "bug-rise-of-all-routes-refuses-writes", onsetErr) })
}
