package clustertime

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// sampleSize is the number of nodes in one measurement: a group at full scale.
	sampleSize = 37
	// MaxRoundTrip and maxSpread each add up to half their value to the error of a measurement.
	MaxRoundTrip = time.Second
	maxSpread    = time.Second
	// A node measures about once each measurementInterval, and each wrongClockInterval while its wall clock is wrong.
	measurementInterval = 2 * time.Minute
	wrongClockInterval  = 5 * time.Second
	checkInterval       = time.Second
	backgroundTimeout   = 10 * time.Second
	requestedTimeout    = 2 * time.Second
)

// Peers connects a Tracker to the other nodes. The Tracker does not modify the lists.
type Peers interface {
	GetActiveNodes() []wire.NodeID
	GetSystemMembers() []wire.NodeID
	// ReadClocks asks each of nodes for its wall clock until it replies within MaxRoundTrip. onReading receives that
	// clock, the local monotonic time at the middle of the round trip, and its duration, at most once for each node.
	// ReadClocks ends when onReading returns true, or else calls onTimeout after timeout.
	ReadClocks(nodes []wire.NodeID, timeout time.Duration, onReading func(wallTime wire.Timestamp, readAt, roundTrip time.Duration) (isDone bool), onTimeout func())
}

// StartClockMeasurements keeps the cluster time current from now on.
func (t *Tracker) StartClockMeasurements(peers Peers) {
	t.peers = peers
	t.measurePeriodically()
}

func (t *Tracker) measurePeriodically() {
	t.measureSample(t.drawSample(), backgroundTimeout, func(bool, int) {
		finishedAt, delay := t.clock.Now(), measurementInterval/2+time.Duration(t.random.Int64N(int64(measurementInterval)+1))
		var measureIfDue func()
		measureIfDue = func() {
			age := t.clock.Now() - finishedAt
			mayHaveStepped := age >= wrongClockInterval && t.exceedsClockError(t.GetLocalTimestamp())
			if !t.isMeasured || age >= delay || mayHaveStepped {
				t.measurePeriodically()
			} else {
				t.clock.RunAfter(checkInterval, measureIfDue)
			}
		}
		t.clock.RunAfter(checkInterval, measureIfDue)
	})
}

// MeasureClusterTime implements api.Operations, after StartClockMeasurements. Only if most nodes do not answer, it falls back
// to the system shard's members, so that lost nodes can still be removed. Most of those members may be a minority with wrong clocks.
func (t *Tracker) MeasureClusterTime(done func(wire.Timestamp, error)) {
	finish := func(isMeasured bool, _ int) {
		if isMeasured {
			done(t.GetTimestamp(), nil)
		} else {
			done(0, api.ErrNoClusterTime)
		}
	}
	sample := t.drawSample()
	t.measureSample(sample, requestedTimeout, func(isMeasured bool, replyCount int) {
		if replyCount >= placement.GetMajority(len(sample)) {
			finish(isMeasured, replyCount)
		} else {
			t.measureSample(t.peers.GetSystemMembers(), requestedTimeout, finish)
		}
	})
}

func (t *Tracker) drawSample() []wire.NodeID {
	nodes := slices.Clone(t.peers.GetActiveNodes())
	if len(nodes) <= sampleSize {
		return nodes
	}
	t.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes[:sampleSize]
}

// measureSample sets the cluster time, if the wall clocks of nodes determine it before the timeout.
func (t *Tracker) measureSample(nodes []wire.NodeID, timeout time.Duration, done func(isMeasured bool, replyCount int)) {
	var origins []wire.Timestamp
	var readings []interval
	t.peers.ReadClocks(nodes, timeout, func(wallTime wire.Timestamp, readAt, roundTrip time.Duration) bool {
		origins = append(origins, wallTime.Add(-readAt))
		readings = append(readings, getPossibleOrigins(wallTime.Add(-readAt), roundTrip))
		bounds, exists := findMajorityBounds(origins, len(nodes))
		t.originLowerBound = max(t.originLowerBound, bounds.lower)
		switch {
		case !exists:
		case bounds.isNarrow():
			t.setOrigin(bounds.getMidpoint())
			t.alignSlots(readings)
			done(true, len(origins))
			return true
		case t.isWallClockNear(bounds):
			t.approximateOrigin = bounds
		}
		return false
	}, func() { done(false, len(origins)) })
}

// interval is a closed range of times.
type interval struct{ lower, upper wire.Timestamp }

func (i interval) isNarrow() bool { return i.upper <= i.lower.Add(maxSpread) }

func (i interval) getMidpoint() wire.Timestamp { return i.lower + (i.upper-i.lower)/2 }

// findMajorityBounds sorts the clocks of those among nodeCount nodes that replied. Every majority includes a
// correct clock, so the true time is at least the latest time that a majority has reached, and at most the earliest
// that a majority has not passed.
func findMajorityBounds(clocks []wire.Timestamp, nodeCount int) (_ interval, exists bool) {
	majority := placement.GetMajority(nodeCount)
	if len(clocks) < majority {
		return interval{}, false
	}
	slices.Sort(clocks)
	return interval{lower: clocks[len(clocks)-majority], upper: clocks[majority-1]}, true
}
