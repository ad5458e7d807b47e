package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const scanTestPeriod, scanTestKeyCount = 4 * time.Minute, 2400

// startScanFixture returns a frozen layout with scanTestKeyCount new values in small pages.
func startScanFixture(t *testing.T, epochDuration time.Duration) *fixture {
	config := newConfig()
	config.NodeCount, config.Tuning.PageSize, config.Tuning.RecentBudget = 5, 1024, 1024
	config.Settings = wire.Settings{EpochDuration: epochDuration, RelocationPeriod: scanTestPeriod}
	f := startFixture(t, config)
	f.RunFor(scanTestPeriod / 2)
	f.putKeys(scanTestKeyCount, 200)
	return f
}

// checkAllMoved freezes the layout, and fails if a key still has its placement time in before.
func (f *fixture) checkAllMoved(before []wire.Timestamp) error {
	f.SetLayoutFrozen(true)
	unmovedCount := 0
	for key, placedAt := range f.listPlacementTimes(history.KeyIndex(len(before))) {
		if placedAt == before[key] {
			unmovedCount++
		}
	}
	if unmovedCount > 0 {
		return fmt.Errorf("%d of %d values in %d pages have not moved", unmovedCount, len(before), f.getStatus().PageCount)
	}
	return nil
}

// After a backward step, the older placements have the later times. With the long epoch, no rotation separates them either.
func TestPeriodicRelocationCoversAllDataWithinAPeriodAfterAClockStep(t *testing.T) {
	const period = scanTestPeriod
	// Without scanDuration, all data has about the same age. With it, the ages are spread over the period.
	for _, test := range []struct{ epochDuration, scanDuration time.Duration }{{10 * time.Second, 0}, {1000 * time.Hour, 0}, {10 * time.Second, period * 3 / 2}} {
		for _, step := range []time.Duration{0, 10 * period, -period / 3, -period * 7 / 8, -10 * period} {
			t.Run(fmt.Sprintf("epoch %v scan %v step %v", test.epochDuration, test.scanDuration, step), func(t *testing.T) {
				t.Parallel()
				f := startScanFixture(t, test.epochDuration)
				f.SetLayoutFrozen(false)
				f.RunFor(test.scanDuration)
				f.SetLayoutFrozen(true)
				before := f.listPlacementTimes(scanTestKeyCount)
				f.SetLayoutFrozen(false)
				f.stepClocks(step, f.ListNodes()...)
				f.RunFor(period)
				err := f.checkAllMoved(before)
				f.require(err == nil, "%v", err)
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
