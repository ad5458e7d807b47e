package sim_test

import (
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// With one of five nodes down and two wrong clocks, a node that restarts cannot measure the cluster time, but can lead.
func TestChangeHasTheClusterTimeUnderALeaderWithAWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		config := newFeedConfig()
		config.NodeCount, config.Tuning.GroupSize = 5, 5
		f := startFixture(t, config)
		consumer, followers := f.startConsumer(), f.getFollowers()
		wrong, coordinator := f.getLeader(), followers[0]
		f.Crash(followers[1])
		f.GetMachine(wrong).ClockOffset, f.GetMachine(followers[2]).ClockOffset = offset, offset
		f.Restart(wrong)
		f.rotate(1)
		for rotationCount := 0; f.getLeader() != wrong; rotationCount++ {
			f.require(rotationCount < 50, "node %d led none of %d groups", wrong, rotationCount)
			f.rotate(1)
		}
		writtenAt := wire.NewTimestamp(f.GetWallTime())
		f.saveVia(coordinator, f.NewPut(0, inlineSize))
		err := consumer.CompareWithCluster(coordinator)
		f.require(err == nil, "the mirror differs: %v", err)
		timeError := consumer.ListChanges(0)[0].Time.ToTime().Sub(writtenAt.ToTime())
		f.require(timeError.Abs() < time.Second, "with a clock offset of %v, the time of the change is wrong by %v", offset, timeError)
	}
}
