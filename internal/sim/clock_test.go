package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

// startClockFixture returns 5 nodes that flush, and that rotate and relocate only on request.
func startClockFixture(t *testing.T) *fixture {
	config := newConfig()
	config.NodeCount, config.Settings.EpochDuration = 5, 1000*time.Hour
	config.Tuning.PageSize, config.Tuning.RecentBudget = 1024, 1024
	f := startFixture(t, config)
	f.SetLayoutFrozen(false)
	return f
}

func (f *fixture) stepClocks(step time.Duration, nodes ...wire.NodeID) {
	for _, node := range nodes {
		f.StepClock(node, step)
	}
}

func (f *fixture) requireCorrectClusterTime(via wire.NodeID) wire.Timestamp {
	f.t.Helper()
	now, err := runCall(f, via, api.Operations.MeasureClusterTime)
	f.require(err == nil && f.GetWallTime().Sub(now.ToTime()).Abs() < time.Second,
		"node %d measured %v with error %v, expected %v", via, now.ToTime(), err, f.GetWallTime())
	return now
}

// requireRelayout takes a cutoff through node via, and expects that everything has moved once the status says so.
func (f *fixture) requireRelayout(via wire.NodeID, writes []*sim.Write) {
	f.t.Helper()
	exposed, epoch := f.listCopies(), f.getEpoch()
	cutoff := f.requireCorrectClusterTime(via).Add(wire.MaxClockSkew)
	f.require(f.getStatus().OldestPlacementAt < cutoff, "the shard is hidden before anything has moved")
	f.requestRelayout(cutoff)
	for deadline := f.Now() + time.Minute; f.getStatus().OldestPlacementAt < cutoff; f.RunFor(time.Second) {
		f.require(f.Now() < deadline, "status = %+v, expected no placement before %d", f.getStatus(), cutoff)
	}
	f.require(f.getEpoch() > epoch, "the group of epoch %d has not rotated", epoch)
	// Garbage may remain on the disks, but no read may need a copy from before the cutoff.
	for key, holders := range f.listCopies() {
		for _, holder := range holders {
			if exposed[key] != nil {
				f.FlipBit(holder, key)
			}
		}
	}
	f.requireValues(writes)
}

// The leader and another node have wrong clocks while they place values and draw a group.
func TestMinorityOfWrongClocksDoesNotAffectCutoffs(t *testing.T) {
	for name, scenario := range map[string]struct {
		step        time.Duration
		isRestarted bool
	}{
		"ahead": {time.Hour, false}, "slightly ahead": {20 * time.Second, false}, "behind": {-time.Hour, false},
		"ahead at start": {time.Hour, true}, "behind at start": {-time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startClockFixture(t)
			wrong := []wire.NodeID{f.getLeader(), f.getFollowers()[0]}
			f.stepClocks(scenario.step, wrong...)
			if scenario.isRestarted {
				f.Crash(wrong...)
				f.Restart(wrong...)
				f.RunFor(10 * time.Second)
			}
			var writes []*sim.Write
			for key := range history.KeyIndex(40) {
				writes = append(writes, f.saveVia(wrong[key%2], f.NewPut(key, objectSize)))
			}
			placedAt := f.getEntry(39).PlacedAt.ToTime()
			f.require(f.GetWallTime().Sub(placedAt).Abs() < time.Second, "placement time = %v, expected %v", placedAt, f.GetWallTime())
			f.requireRelayout(wrong[0], writes)
			f.stepClocks(-scenario.step, wrong...)
			f.requireRelayout(wrong[1], writes)
		})
	}
}

// Every clock is ahead while values are placed and a group is drawn, which stores times in the future.
func TestFuturePlacementTimesAreBeforeEveryCutoff(t *testing.T) {
	f := startClockFixture(t)
	f.stepClocks(time.Hour, f.ListNodes()...)
	f.restartAll()
	f.SetLayoutFrozen(false)
	writes := f.putKeys(40, objectSize)
	f.require(f.getEntry(0).PlacedAt.ToTime().After(f.GetWallTime().Add(time.Minute)), "the placement time is not in the future")
	f.stepClocks(-time.Hour, f.ListNodes()...)
	f.RunFor(10 * time.Second)
	f.requireRelayout(0, writes)
}

// One of 5 nodes starts with a wrong clock and reaches only two other clocks, so no majority agrees.
func TestNodeWithoutClusterTimeDoesNotTrustItsClock(t *testing.T) {
	f := startClockFixture(t)
	f.Crash(2)
	f.StepClock(2, time.Hour)
	dropped := dropMessages(f, func(sent message, _ *wire.ClockRequest) bool { return sent.from == 2 && sent.to > 2 })
	f.Restart(2)
	f.RunFor(20 * time.Second)
	_, err := runCall(f, 2, api.Operations.MeasureClusterTime)
	f.require(errors.Is(err, api.ErrNoClusterTime) && len(dropped.messages) > 0, "MeasureClusterTime returned %v, expected ErrNoClusterTime", err)
	f.saveVia(2, f.NewPut(0, objectSize))
	f.require(!f.getEntry(0).PlacedAt.ToTime().After(f.GetWallTime()), "the placement time is in the future")

	// The readings before and after the step together bound the time, so only a new process lacks it.
	f.StepClock(2, -2*time.Hour)
	f.saveVia(2, f.NewPut(2, objectSize))
	f.Crash(2)
	f.Restart(2)
	f.RunFor(20 * time.Second)
	_, err = f.Attempt(2, f.NewPut(1, objectSize))
	f.require(errors.Is(err, api.ErrUnavailable), "the write returned %v, expected an error that clients retry", err)
	f.StepClock(2, time.Hour)
	f.requireCorrectClusterTime(2)
}
