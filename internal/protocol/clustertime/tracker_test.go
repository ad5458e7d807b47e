package clustertime

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const testTime = wire.Timestamp(1_800_000_000_000)

const testRoundTrip = 16 * time.Millisecond

// stoppedCluster is a cluster of 5 nodes in which no time passes. Node 0 is the local one.
type stoppedCluster struct {
	env.Clock
	// offsets has the difference of each reachable node's wall clock from testTime.
	offsets []time.Duration
	slew    time.Duration
}

func (c *stoppedCluster) GetSlew() time.Duration                 { return c.slew }
func (*stoppedCluster) Now() time.Duration                       { return time.Hour }
func (c *stoppedCluster) GetWallTime() time.Time                 { return testTime.Add(c.offsets[0]).ToTime() }
func (*stoppedCluster) RunAfter(time.Duration, func()) env.Timer { return nil }
func (*stoppedCluster) GetActiveNodes() []wire.NodeID            { return []wire.NodeID{0, 1, 2, 3, 4} }
func (*stoppedCluster) GetSystemMembers() []wire.NodeID          { return []wire.NodeID{0, 1, 2} }

func (c *stoppedCluster) ReadClocks(nodes []wire.NodeID, _ time.Duration, onReading func(wire.Timestamp, time.Duration, time.Duration) bool, onTimeout func()) {
	for _, node := range nodes {
		if int(node) < len(c.offsets) && onReading(testTime.Add(c.offsets[node]), c.Now(), testRoundTrip) {
			return
		}
	}
	onTimeout()
}

func startTracker(offsets ...time.Duration) (*Tracker, *stoppedCluster) {
	cluster := &stoppedCluster{offsets: offsets}
	tracker := NewTracker(env.Env{Clock: cluster, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)})
	tracker.StartClockMeasurements(cluster)
	return tracker, cluster
}

func measureTime(tracker *Tracker) (now wire.Timestamp, err error) {
	tracker.MeasureClusterTime(func(result wire.Timestamp, resultErr error) { now, err = result, resultErr })
	return now, err
}

func TestMeasurementNeedsAnAgreeingMajority(t *testing.T) {
	for name, test := range map[string]struct {
		offsets     []time.Duration
		expectedErr error
	}{
		"wrong local clock":                   {[]time.Duration{time.Hour, time.Hour, 0, 0, 0}, nil},
		"only system members answer":          {[]time.Duration{0, 0}, nil},
		"a majority answers, and disagrees":   {[]time.Duration{time.Hour, time.Hour, 0}, api.ErrNoClusterTime},
		"no majority of either group answers": {[]time.Duration{0}, api.ErrNoClusterTime},
	} {
		tracker, _ := startTracker(test.offsets...)
		if now, err := measureTime(tracker); !errors.Is(err, test.expectedErr) || err == nil && now != testTime {
			t.Errorf("%s: got %d and error %v, expected %d and error %v", name, now, err, testTime, test.expectedErr)
		}
	}
}

func TestSteadyTimestampFollowsOnlyBackwardSteps(t *testing.T) {
	tracker, cluster := startTracker(0, 0, 0)
	for _, step := range []struct{ offset, expectedSteadyOffset time.Duration }{{time.Hour, 0}, {-time.Minute, -time.Minute}, {0, -time.Minute}} {
		cluster.offsets = []time.Duration{step.offset, step.offset, step.offset}
		now, err := measureTime(tracker)
		if steady := tracker.GetSteadyTimestamp(); err != nil || now != testTime.Add(step.offset) || steady != testTime.Add(step.expectedSteadyOffset) {
			t.Errorf("%+v: got the time %d, the steady time %d and error %v, relative to %d", step, now, steady, err, testTime)
		}
	}
}

func TestSlotsFollowTheMedianClockBeyondTheErrorOfItsReading(t *testing.T) {
	const millisecond = time.Millisecond
	for ownOffset, expected := range map[time.Duration]time.Duration{
		0: 0, 7 * millisecond: 7 * millisecond, 300 * millisecond: 10 * millisecond, -40 * millisecond: -10 * millisecond,
	} {
		tracker, _ := startTracker(ownOffset, 0, 0, 0, 0)
		if actual := wire.Timestamp(tracker.GetSlotTimestamp()); actual != testTime.Add(expected) || tracker.GetUnverifiedTimestamp() != testTime.Add(ownOffset) {
			t.Errorf("with a clock offset of %v, the slot time has the offset %v, expected %v", ownOffset, actual.ToTime().Sub(testTime.ToTime()), expected)
		}
	}
}

// agingClock adds elapsed to both clocks of a stoppedCluster.
type agingClock struct {
	*stoppedCluster
	elapsed time.Duration
}

func (c agingClock) Now() time.Duration     { return c.stoppedCluster.Now() + c.elapsed }
func (c agingClock) GetWallTime() time.Time { return c.stoppedCluster.GetWallTime().Add(c.elapsed) }

func TestEarliestTimestampAllowsForDrift(t *testing.T) {
	const elapsed, gain = 3 * time.Minute, 90 * time.Millisecond
	tracker, cluster := startTracker(0, 0, 0)
	tracker.clock = agingClock{cluster, elapsed + gain}
	if earliest, now := tracker.GetEarliestTimestamp(), testTime.Add(elapsed); earliest > now || earliest < now.Add(-2*gain) {
		t.Errorf("GetEarliestTimestamp() = %d at %d, on a clock that has gained %v", earliest, now, gain)
	}
}

// By default, chrony corrects a large offset at up to a twelfth of the clock's rate.
func TestEarliestTimestampAllowsForAFastSlew(t *testing.T) {
	const elapsed = time.Minute
	for _, slew := range []time.Duration{elapsed / 12, elapsed / 200, -elapsed / 12} {
		tracker, cluster := startTracker(0, 0, 0)
		cluster.slew, tracker.clock = slew, agingClock{cluster, elapsed + slew}
		expected := testTime.Add(elapsed)
		if earliest := tracker.GetEarliestTimestamp(); earliest > expected || earliest < expected.Add(min(0, slew)-100*time.Millisecond) {
			t.Errorf("after a slew of %v, GetEarliestTimestamp() = %d at %d", slew, earliest, expected)
		}
		if now, _ := tracker.GetClusterTime(); !isWithin(now, expected, maxClockError) {
			t.Errorf("after a slew of %v, GetClusterTime() = %d at %d", slew, now, expected)
		}
	}
}

func TestSlewThatCorrectsTheHardwareClockKeepsAnOldMeasurementAccurate(t *testing.T) {
	const elapsed = 24 * time.Hour
	for _, slew := range []time.Duration{elapsed / 10_000, -elapsed / 10_000} {
		tracker, cluster := startTracker(0, 0, 0)
		cluster.slew, tracker.clock = slew, agingClock{cluster, elapsed}
		if clockError := tracker.GetClockError(); clockError != 0 {
			t.Errorf("after a slew of %v, a correct clock has the error %v", slew, clockError)
		}
	}
}
