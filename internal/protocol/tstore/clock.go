package tstore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// clockSampleSize is the number of nodes in one measurement of the cluster time: a group at full scale.
	clockSampleSize = 37
	// maxClockRoundTrip and maxClockSpread each add up to half their value to the error of a measurement.
	maxClockRoundTrip = time.Second
	maxClockSpread    = time.Second
	// A node measures about once each clockInterval, and each wrongClockInterval while its wall clock is wrong.
	clockInterval      = 2 * time.Minute
	wrongClockInterval = 5 * time.Second
	clockCheckInterval = time.Second
	// A measurement repeats its unanswered requests in up to clockRoundCount rounds before its timeout.
	clockRoundCount        = 10
	backgroundClockTimeout = 10 * time.Second
	requestedClockTimeout  = 2 * time.Second
)

// StartClockMeasurements keeps the endpoint's cluster time current. After a failed measurement, the last
// successful one stays in effect.
func (s *Store) StartClockMeasurements() {
	clock := s.endpoint.Clock
	s.measureClocks(s.drawClockSample(), backgroundClockTimeout, func(bool, int) {
		finishedAt, interval := clock.Now(), clockInterval/2+s.endpoint.DrawDuration(clockInterval)
		var measureIfDue func()
		measureIfDue = func() {
			age := clock.Now() - finishedAt
			if !s.endpoint.HasClusterTime() || age >= interval || s.directory.HasMissedClockStep() || age >= wrongClockInterval && s.endpoint.IsClockWrong() {
				s.StartClockMeasurements()
			} else {
				clock.RunAfter(clockCheckInterval, measureIfDue)
			}
		}
		clock.RunAfter(clockCheckInterval, measureIfDue)
	})
}

// MeasureClusterTime implements api.Operations. Only if most nodes do not answer, it falls back to the system shard's
// members, so that lost nodes can still be removed. Most of those members may be a minority with wrong clocks.
func (s *Store) MeasureClusterTime(done func(wire.Timestamp, error)) {
	finish := func(isMeasured bool, _ int) {
		if isMeasured {
			done(s.endpoint.GetTimestamp(), nil)
		} else {
			done(0, api.ErrNoClusterTime)
		}
	}
	sample := s.drawClockSample()
	s.measureClocks(sample, requestedClockTimeout, func(isMeasured bool, replyCount int) {
		if replyCount >= placement.GetMajority(len(sample)) {
			finish(isMeasured, replyCount)
		} else {
			s.measureClocks(s.directory.GetMembers(wire.SystemShard), requestedClockTimeout, finish)
		}
	})
}

func (s *Store) drawClockSample() []wire.NodeID {
	nodes := slices.Clone(s.directory.Catalog.Roster.Order)
	if len(nodes) <= clockSampleSize {
		return nodes
	}
	s.endpoint.Random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	return nodes[:clockSampleSize]
}

// measureClocks sets the endpoint's cluster time, if the wall clocks of nodes determine it before the timeout.
func (s *Store) measureClocks(nodes []wire.NodeID, timeout time.Duration, done func(isMeasured bool, replyCount int)) {
	clock := s.endpoint.Clock
	stepVersion := s.directory.Catalog.Settings.ClockStepVersion
	// origins holds each node's wall clock at this process's monotonic time zero.
	origins := map[wire.NodeID]wire.Timestamp{}
	race := &rpc.Race{Class: wire.ClassBackground, Delay: timeout / clockRoundCount, Deadline: clock.Now() + timeout}
	race.OnTimeout = func() { done(false, len(origins)) }
	race.RunRound = func(int) {
		sentAt := clock.Now()
		for _, node := range nodes {
			if _, hasReplied := origins[node]; hasReplied {
				continue
			}
			race.Call(node, &wire.ClockRequest{}, func(body wire.Value) {
				reply, isValid := body.(*wire.ClockReply)
				if !isValid || clock.Now()-sentAt > maxClockRoundTrip {
					return
				}
				s.inheritClockBaseline(reply.Baseline)
				origins[node] = reply.WallTime.Add(-(sentAt + clock.Now()) / 2)
				clocks := slices.Collect(maps.Values(origins))
				if origin, exists := findMajorityTime(clocks, len(nodes)); exists {
					race.Finish()
					s.directory.MeasuredStepVersion = stepVersion
					s.setClusterTime(origin)
					done(true, len(origins))
				} else if lower, upper, exists := findMajorityBounds(clocks, len(nodes)); exists {
					s.endpoint.RecordClockBounds(lower, upper)
				}
			})
		}
	}
	s.endpoint.StartRace(race)
}

func (s *Store) handleClock(caller rpc.Caller, _ *wire.ClockRequest) {
	caller.Reply(&wire.ClockReply{WallTime: s.endpoint.GetLocalTimestamp(), Baseline: s.getClockBaseline()})
}

func (s *Store) setClusterTime(origin wire.Timestamp) {
	hasStepped := s.detectClockStep(origin)
	s.endpoint.SetClockOrigin(origin)
	s.minClockOrigin = min(origin, cmp.Or(s.minClockOrigin, origin))
	if hasStepped {
		s.OnClockStep()
	}
	clockError := s.endpoint.GetClockError()
	isSkewed := clockError.Abs() > wire.MaxClockSkew
	if isSkewed && !s.hasLoggedClockError {
		s.endpoint.Logger.Warn("the wall clock differs from the majority's, so this node uses the majority's time", "clock_error", clockError)
	}
	s.hasLoggedClockError = isSkewed
}

// findMajorityTime has a result if the bounds of findMajorityBounds are within maxClockSpread.
func findMajorityTime(clocks []wire.Timestamp, nodeCount int) (_ wire.Timestamp, exists bool) {
	lower, upper, exists := findMajorityBounds(clocks, nodeCount)
	return lower + (upper-lower)/2, exists && upper <= lower.Add(maxClockSpread)
}

// findMajorityBounds takes the clocks of those among nodeCount nodes that replied. Every majority includes a
// correct clock, so the true time is at least the latest time that a majority has reached, and at most the earliest
// that a majority has not passed.
func findMajorityBounds(clocks []wire.Timestamp, nodeCount int) (lower, upper wire.Timestamp, exists bool) {
	majority := placement.GetMajority(nodeCount)
	if len(clocks) < majority {
		return 0, 0, false
	}
	slices.Sort(clocks)
	return clocks[len(clocks)-majority], clocks[majority-1], true
}
