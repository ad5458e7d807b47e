package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// After a backward step, the older placements have the later times. With the long epoch, no rotation separates them either.
func TestPeriodicRelocationCoversAllDataWithinAPeriodAfterAClockStep(t *testing.T) {
	const period, keyCount = 4 * time.Minute, 2400
	// Without scanDuration, all data has about the same age. With it, the ages are spread over the period.
	for _, test := range []struct{ epochDuration, scanDuration time.Duration }{{10 * time.Second, 0}, {1000 * time.Hour, 0}, {10 * time.Second, period * 3 / 2}} {
		for _, step := range []time.Duration{0, 10 * period, -period / 3, -period * 7 / 8, -10 * period} {
			t.Run(fmt.Sprintf("epoch %v scan %v step %v", test.epochDuration, test.scanDuration, step), func(t *testing.T) {
				t.Parallel()
				config := newConfig()
				config.NodeCount, config.Tuning.PageSize, config.Tuning.RecentBudget = 5, 1024, 1024
				config.Settings = wire.Settings{EpochDuration: test.epochDuration, RelocationPeriod: period}
				f := startFixture(t, config)
				f.RunFor(period / 2)
				f.putKeys(keyCount, 200)
				f.SetLayoutFrozen(false)
				f.RunFor(test.scanDuration)
				f.SetLayoutFrozen(true)
				before := f.listPlacementTimes(keyCount)
				f.SetLayoutFrozen(false)
				f.stepClocks(step, f.ListNodes()...)
				f.RunFor(period)
				f.SetLayoutFrozen(true)
				unmovedCount := 0
				for key, placedAt := range f.listPlacementTimes(keyCount) {
					if placedAt == before[key] {
						unmovedCount++
					}
				}
				f.require(unmovedCount == 0, "%d of %d values in %d pages have not moved", unmovedCount, keyCount, f.getStatus().PageCount)
			})
		}
	}
}

func (f *fixture) listPlacementTimes(keyCount history.KeyIndex) (times []wire.Timestamp) {
	for key := range keyCount {
		times = append(times, f.getEntry(key).PlacedAt)
	}
	return times
}
