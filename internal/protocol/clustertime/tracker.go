// Package clustertime gives each node the cluster time: the time of a majority of the nodes' wall clocks, which a
// minority of wrong clocks cannot move. A majority can move it in either direction, so it must never order two events.
package clustertime

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxClockError is the largest difference from the measured cluster time at which a node uses its own wall clock.
	maxClockError = 500 * time.Millisecond
	// maxApproximateError is the largest error of a time that HasApproximateTime accepts.
	maxApproximateError = 2 * time.Minute
)

// Tracker is one process's estimate of the cluster time.
//
// It stores each measurement as an origin, the cluster time at monotonic time zero, so a step of the local wall clock
// has no effect on the estimate. After a failed measurement, the last successful one stays in effect.
type Tracker struct {
	clock  env.Clock
	random *rand.Rand
	logger *slog.Logger
	peers  Peers

	isMeasured bool
	// origin is the result of the last measurement, and leastOrigin the least result of any.
	origin, leastOrigin wire.Timestamp
	// approximateOrigin is the last result that was too wide for a measurement, but confirmed the wall clock.
	approximateOrigin interval
	// originLowerBound is the greatest lower bound of any sample, also of one that was too wide for a measurement.
	originLowerBound wire.Timestamp
	// slotCorrection is that of GetSlotTimestamp.
	slotCorrection time.Duration
	// hasLoggedClockError is set from the warning about a wrong wall clock until the clock is correct.
	hasLoggedClockError bool
}

// NewTracker returns a tracker that has no cluster time. StartClockMeasurements starts it.
func NewTracker(environment env.Env) *Tracker {
	return &Tracker{clock: environment.Clock, random: environment.Random, logger: environment.Logger}
}

// HasClusterTime reports whether this process has measured the cluster time.
func (t *Tracker) HasClusterTime() bool { return t.isMeasured }

// HasApproximateTime reports whether GetTimestamp is within maxApproximateError of the cluster time.
func (t *Tracker) HasApproximateTime() bool {
	return t.isMeasured || t.approximateOrigin != interval{} && t.isWallClockNear(t.approximateOrigin)
}

func (t *Tracker) isWallClockNear(origins interval) bool {
	origin := t.GetLocalTimestamp().Add(-t.clock.Now())
	return origin <= origins.lower.Add(maxApproximateError) && origins.upper <= origin.Add(maxApproximateError)
}

// GetLocalTimestamp returns this node's wall clock. Use it only as one input to a majority of clocks.
func (t *Tracker) GetLocalTimestamp() wire.Timestamp { return wire.NewTimestamp(t.clock.GetWallTime()) }

// GetTimestamp returns the cluster time, or the wall clock while HasClusterTime is false.
func (t *Tracker) GetTimestamp() wire.Timestamp {
	local := t.GetLocalTimestamp()
	if t.exceedsClockError(local) {
		return t.origin.Add(t.clock.Now())
	}
	return local
}

// GetEarliestTimestamp is GetTimestamp without the lead that the wall clock may have over the measured cluster time.
func (t *Tracker) GetEarliestTimestamp() wire.Timestamp {
	if !t.isMeasured {
		return t.GetTimestamp()
	}
	return min(t.GetTimestamp(), t.origin.Add(t.clock.Now()))
}

// SubtractClockError returns the earliest cluster time at which GetTimestamp of another node can have returned timestamp.
func SubtractClockError(timestamp wire.Timestamp) wire.Timestamp {
	return timestamp.Add(-maxClockError)
}

// GetTimeLowerBound returns the cluster time. While HasClusterTime is false, it returns a time that a majority of
// the clocks has reached, or one that precedes every real time if no majority has answered.
func (t *Tracker) GetTimeLowerBound() wire.Timestamp {
	if t.isMeasured {
		return t.GetTimestamp()
	}
	return t.originLowerBound.Add(t.clock.Now())
}

// GetSteadyTimestamp returns the cluster time without the forward steps that this process has measured.
// While HasClusterTime is false, it precedes every real time.
func (t *Tracker) GetSteadyTimestamp() wire.Timestamp { return t.leastOrigin.Add(t.clock.Now()) }

// HasPassed reports whether the cluster time is known to be after timestamp.
func (t *Tracker) HasPassed(timestamp wire.Timestamp) bool {
	return t.isMeasured && timestamp < t.GetTimestamp()
}

// GetPlacementTime returns the time to record for a placement that is drawn now, and after the time notBefore.
// A time that is too late would delay the placement's relocation, so an unverified wall clock cannot raise it.
func (t *Tracker) GetPlacementTime(notBefore wire.Timestamp) wire.Timestamp {
	if !t.isMeasured {
		return min(notBefore, t.GetLocalTimestamp())
	}
	return t.GetTimestamp()
}

// GetClockError returns how far the wall clock is ahead of the cluster time, or zero while HasClusterTime is false.
func (t *Tracker) GetClockError() time.Duration { return t.computeClockError(t.GetLocalTimestamp()) }

func (t *Tracker) exceedsClockError(local wire.Timestamp) bool {
	return t.computeClockError(local).Abs() > maxClockError
}

func (t *Tracker) computeClockError(local wire.Timestamp) time.Duration {
	if !t.isMeasured {
		return 0
	}
	return local.ToTime().Sub(t.origin.Add(t.clock.Now()).ToTime())
}

func (t *Tracker) setOrigin(origin wire.Timestamp) {
	t.isMeasured, t.origin, t.leastOrigin = true, origin, min(origin, cmp.Or(t.leastOrigin, origin))
	clockError := t.GetClockError()
	isSkewed := clockError.Abs() > wire.MaxClockSkew
	if isSkewed && !t.hasLoggedClockError {
		t.logger.Warn("the wall clock differs from the majority's, so this node uses the majority's time", "clock_error", clockError)
	}
	t.hasLoggedClockError = isSkewed
}
