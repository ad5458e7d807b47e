package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestFlushesDoNotStarveASlowRelocation(t *testing.T) {
	t.Parallel()
	config := newConfig()
	config.Tuning.PageSize = 64 << 10
	f := startFixture(t, config)
	writes, worker := f.putKeys(120, 32<<10), f.getNonMembers()[0]
	f.flush()
	f.require(f.getView().End == "", "the keys need more than one page")
	f.GetMachine(worker).Capacity.BytesPerSecond = 250_000
	f.RunFor(10 * time.Second)
	startedAt := wire.NewTimestamp(f.GetWallTime())
	for flushCount := 0; f.getView().Pages[0].OldestPlacedAt < startedAt; flushCount++ {
		f.require(flushCount < 200, "the page has not moved after %d flushes", flushCount)
		f.startRewrite(worker, relocateAll)
		// A leader keeps flushes off the page for 32 s.
		f.RunFor(33 * time.Second)
		f.flush()
	}
	f.requireValues(writes)
}
