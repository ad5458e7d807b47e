package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/sim"
)

// No zone names the site of the distant member.
func TestDistantMemberIsActive(t *testing.T) {
	const roundTrip, checkCount = 140 * time.Millisecond, 5
	for name, movesLater := range map[string]bool{"from the start": false, "after a change of route": true} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.Tuning.GroupSize, config.RoundTrips = config.NodeCount, sim.NewRoundTripMatrix(2, roundTrip)
			config.SiteIndexes = make([]int, config.NodeCount)
			const distant = 1
			if !movesLater {
				config.SiteIndexes[distant] = 1
			}
			f := startFixture(t, config)
			if movesLater {
				f.GetMachine(distant).Site = 1
				f.RunFor(time.Minute)
			}
			for range checkCount {
				f.RunFor(8 * time.Second)
				active := f.getStatus().ActiveMembers
				f.require(slices.Contains(active, distant), "the active members are %v, without node %d", active, distant)
			}
		})
	}
}
