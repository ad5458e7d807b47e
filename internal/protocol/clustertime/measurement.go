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

// RequestMeasurement reports evidence that the cluster time has changed. The next measurement starts within checkInterval,
// but at least wrongClockInterval after the last.
func (t *Tracker) RequestMeasurement() { t.isMeasurementRequested = true }

func (t *Tracker) measurePeriodically() {
	t.isMeasurementRequested = false
	t.measureActiveNodes(backgroundTimeout, func(_, _ bool) {
		finishedAt, delay := t.clock.Now(), measurementInterval/2+time.Duration(t.random.Int64N(int64(measurementInterval)+1))
		var measureIfDue func()
		measureIfDue = func() {
			age := t.clock.Now() - finishedAt
			mayHaveStepped := age >= wrongClockInterval && (t.isMeasurementRequested || t.exceedsClockError(t.GetLocalTimestamp()))
			if !t.isMeasured || age >= delay || mayHaveStepped {
				t.measurePeriodically()
			} else {
				t.probePeerClock()
				t.clock.RunAfter(checkInterval, measureIfDue)
			}
		}
		t.clock.RunAfter(checkInterval, measureIfDue)
	})
}

// MeasureClusterTime implements api.Operations, after StartClockMeasurements. Only if most nodes do not answer, it falls back
// to the system shard's members, so that lost nodes can still be removed. Most of those members may be a minority with
// wrong clocks, so they can give this node its first time, but cannot move it.
func (t *Tracker) MeasureClusterTime(done func(wire.Timestamp, error)) {
	finish := func(isMeasured bool) {
		if isMeasured {
			done(t.GetUnverifiedTimestamp(), nil)
		} else {
			done(0, api.ErrNoClusterTime)
		}
	}
	t.measureActiveNodes(requestedTimeout, func(isMeasured, hasMajorityReplied bool) {
		if hasMajorityReplied {
			finish(isMeasured)
			return
		}
		members := t.peers.GetSystemMembers()
		s := &sample{nodes: members, quorum: placement.GetMajority(len(members))}
		t.readSample(s, requestedTimeout, func(origin wire.Timestamp, hasResult bool) {
			if hasResult && !t.isMeasured {
				t.setOrigin(origin, s)
			}
			finish(hasResult && isWithin(origin, t.getOrigin(), maxSpread))
		})
	})
}

// RequireApproximateTime returns a time within maxApproximateError of the cluster time. It measures only if this node has none.
func (t *Tracker) RequireApproximateTime(done func(wire.Timestamp, error)) {
	finish := func(wire.Timestamp, error) {
		if t.HasApproximateTime() {
			done(t.GetUnverifiedTimestamp(), nil)
		} else {
			done(0, api.ErrNoClusterTime)
		}
	}
	if t.RecordTimeUse(); t.HasApproximateTime() {
		finish(0, nil)
	} else {
		t.MeasureClusterTime(finish)
	}
}

// measureActiveNodes asks at most sampleSize nodes. A minority of all nodes can be a majority of those, so their result
// can only follow the drift from the last confirmed one. A first result and a step need confirmTime.
func (t *Tracker) measureActiveNodes(timeout time.Duration, done func(isMeasured, hasMajorityReplied bool)) {
	nodes := slices.Clone(t.peers.GetActiveNodes())
	s := &sample{nodes: nodes[:min(len(nodes), sampleSize)], isConclusive: len(nodes) <= sampleSize}
	if s.quorum = placement.GetMajority(len(s.nodes)); !s.isConclusive {
		t.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	}
	t.readSample(s, timeout, func(origin wire.Timestamp, hasResult bool) {
		if hasResult && s.isConclusive {
			t.confirmedOrigin = origin
		}
		switch {
		case hasResult && isWithin(origin, t.confirmedOrigin, maxClockError):
			t.setOrigin(origin, s)
			done(true, true)
		case hasResult || !s.isConclusive && !t.isMeasured && s.hasMajorityReplied():
			t.confirmTime(nodes, func(isMeasured bool) { done(isMeasured, true) })
		default:
			done(false, s.hasMajorityReplied())
		}
	})
}

func isWithin(first, second wire.Timestamp, distance time.Duration) bool {
	return first.ToTime().Sub(second.ToTime()).Abs() <= distance
}

// sample holds the replies of nodes.
type sample struct {
	nodes  []wire.NodeID
	quorum int
	// isConclusive means that each quorum of nodes represents a majority of all active nodes.
	isConclusive bool
	// origins has the origin of each reply, and readings the range that its round trip allows.
	origins  []wire.Timestamp
	readings []interval
	// startedAt and startSlew are the results of Now and GetSlew before the first request.
	startedAt, startSlew time.Duration
}

func (s *sample) hasMajorityReplied() bool {
	return len(s.origins) >= placement.GetMajority(len(s.nodes))
}

// readSample returns the origin that the wall clocks of s determine before the timeout.
func (t *Tracker) readSample(s *sample, timeout time.Duration, done func(origin wire.Timestamp, hasResult bool)) {
	s.startedAt, s.startSlew = t.clock.Now(), t.clock.GetSlew()
	t.peers.ReadClocks(s.nodes, timeout, func(wallTime wire.Timestamp, readAt, roundTrip time.Duration) bool {
		origin := wallTime.Add(-readAt)
		position, _ := slices.BinarySearch(s.origins, origin)
		s.origins, s.readings = slices.Insert(s.origins, position, origin), append(s.readings, getPossibleOrigins(origin, roundTrip))
		bounds, exists := findQuorumBounds(s.origins, s.quorum)
		if exists && s.isConclusive {
			t.narrowOriginBounds(bounds)
		}
		if exists && bounds.isNarrow() {
			done(bounds.getMidpoint(), true)
			return true
		}
		return false
	}, func() { done(0, false) })
}

// interval is a closed range of times.
type interval struct{ lower, upper wire.Timestamp }

func (i interval) isNarrow() bool { return i.upper <= i.lower.Add(maxSpread) }

func (i interval) getMidpoint() wire.Timestamp { return i.lower + (i.upper-i.lower)/2 }

// findQuorumBounds takes the ascending clocks of the nodes that replied. Every quorum includes a correct clock, so the
// true time is at least the latest time that a quorum has reached, and at most the earliest that a quorum has not passed.
func findQuorumBounds(clocks []wire.Timestamp, quorum int) (_ interval, exists bool) {
	if len(clocks) < quorum {
		return interval{}, false
	}
	return interval{lower: clocks[len(clocks)-quorum], upper: clocks[quorum-1]}, true
}
