package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func (f *fixture) requireResolution(via wire.NodeID, write *sim.Write, expected api.Outcome) {
	f.t.Helper()
	result, err := f.Resolve(via, write)
	f.require(err == nil && result.Outcome == expected, "at %v, Resolve returned %+v and %v, expected %q", f.Now(), result, err, expected)
}

// With the default retention and epoch, a result lasts 15 minutes even if every clock jumps ahead. It then
// expires, and a retry has no second effect.
func TestResultLastsFifteenMinutesAndThenExpires(t *testing.T) {
	for name, step := range map[string]time.Duration{"right clocks": 0, "every clock a day ahead": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			config := newConfig()
			config.NodeCount, config.Tuning.GroupSize, config.Settings.EpochDuration = 4, 3, time.Minute
			f := startFixture(t, config)
			f.SetLayoutFrozen(false)
			f.RunFor(2 * time.Minute)
			write, epoch := f.putKeys(1, inlineSize)[0], f.getEpoch()
			for _, node := range f.ListNodes() {
				f.StepClock(node, step)
			}
			f.RunFor(15 * time.Minute)
			f.requireResolution(0, write, api.OutcomeSaved)
			f.require(f.getEpoch() > epoch+10, "the shard rotated %d times", f.getEpoch()-epoch)
			overwrite := f.putKeys(1, inlineSize)

			f.RunFor(5 * time.Minute)
			f.requireResolution(0, write, api.OutcomeExpired)
			result, _ := f.Attempt(0, write)
			f.require(result.Outcome == api.OutcomeExpired && f.getStatus().ResultCount == 1, "a retry returned %+v, with status %+v", result, f.getStatus())
			f.requireValues(overwrite)
		})
	}
}

// The leader's clock is 1,000 hours ahead for ten retention periods. If the floor followed that clock, it
// would overtake the true time after four, and refuse every new write ID.
func TestOneWrongClockCannotExpireWriteIDs(t *testing.T) {
	const retention = 20 * time.Second
	config := newConfig()
	config.Tuning.ResultRetention = retention
	f := startFixture(t, config)
	leader, via := f.getLeader(), f.getFollowers()[0]
	f.StepClock(leader, 1000*time.Hour)
	for range 10 {
		write := f.saveVia(via, f.NewPut(0, inlineSize))
		f.RunFor(retention - time.Second)
		f.requireResolution(via, write, api.OutcomeSaved)
		f.RunFor(4 * time.Second)
		f.requireResolution(via, write, api.OutcomeExpired)
	}
	f.require(f.getLeader() == leader, "the node with the wrong clock did not stay leader")
}
