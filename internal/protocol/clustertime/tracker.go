// Package clustertime gives each node the cluster time: the time of a majority of the nodes' wall clocks, which a
// minority of wrong clocks cannot move. A majority can move it in either direction, so it must never order two events.
//
// A node may not know that time, so no accessor hides the case. Code that decides by the time uses GetClusterTime or
// GetTimeBounds, code that stores it GetRecordedTime, and code that takes turns GetSlotTimestamp.
package clustertime

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxClockError is the largest difference from the measured cluster time at which a node uses its own wall clock.
	maxClockError = 500 * time.Millisecond
	// maxApproximateError is the largest error of a time that HasApproximateTime accepts.
	maxApproximateError = 2 * time.Minute
	// A hardware clock's rate is wrong by at most 1/hardwareDriftDivisor, which is the 500 ppm that NTP assumes.
	hardwareDriftDivisor = 2000
	// maxUnreportedStep is the greatest difference between two correct clocks.
	maxUnreportedStep = 2 * wire.MaxClockSkew
	// unmeasuredMillisecond marks a result of GetChangeTime within its second, so that no format has to change.
	unmeasuredMillisecond = 999
)

// Tracker is one process's estimate of the cluster time.
//
// It stores each measurement as an origin, the cluster time at monotonic time zero, so a step of the local wall clock
// has no effect on the estimate. Neither has a slew, which getOrigin subtracts. After a failed measurement, the last successful one stays in effect.
type Tracker struct {
	clock  env.Clock
	random *rand.Rand
	logger *slog.Logger
	peers  Peers

	isMeasured bool
	// origin is the result of the last measurement, and leastOrigin the least result of any.
	origin, leastOrigin wire.Timestamp
	// earliestOrigin is the lower bound of the last measurement, including the error of its round trips.
	earliestOrigin wire.Timestamp
	// measuredAt and measuredSlew are the results of Now and GetSlew at the start of that measurement.
	measuredAt, measuredSlew time.Duration
	// steppedBackAt is the monotonic time of the first measurement, or of the last one that found a backward step.
	steppedBackAt time.Duration
	// largeStepAt is the monotonic time of the last measurement that found a backward step of over maxUnreportedStep, or zero.
	largeStepAt time.Duration
	// confirmedOrigin is the last result of a conclusive sample.
	confirmedOrigin wire.Timestamp
	// originBounds is the range that the conclusive samples allow, also those too wide for a measurement. It starts as zero.
	originBounds interval
	// confirmationWaiters is empty unless a confirmation is running. None starts before nextConfirmationAt.
	confirmationWaiters []func(isMeasured bool)
	nextConfirmationAt  time.Duration
	// peerLeads has the leads of the peers' clocks that a measurement has refuted, and isCheckingLead is set during one.
	peerLeads      map[wire.NodeID]time.Duration
	isCheckingLead bool
	// isTimeInUse is set from RecordTimeUse until the next probe.
	isTimeInUse bool
	// isMeasurementRequested is set from RequestMeasurement until the next periodic measurement.
	isMeasurementRequested bool
	// slotCorrection is that of GetSlotTimestamp.
	slotCorrection time.Duration
	// hasLoggedClockError is set from the warning about a wrong wall clock until the clock is correct.
	hasLoggedClockError bool
}

// NewTracker returns a tracker that has no cluster time. StartClockMeasurements starts it.
func NewTracker(environment env.Env) *Tracker {
	return &Tracker{clock: environment.Clock, random: environment.Random, logger: environment.Logger, peerLeads: map[wire.NodeID]time.Duration{}}
}

// HasClusterTime reports whether this process has measured the cluster time.
func (t *Tracker) HasClusterTime() bool { return t.isMeasured }

// HasApproximateTime reports whether GetUnverifiedTimestamp is within maxApproximateError of the cluster time.
func (t *Tracker) HasApproximateTime() bool {
	bounds, now := t.GetTimeBounds(), t.GetUnverifiedTimestamp()
	return isWithin(now, bounds.Lower, maxApproximateError) && isWithin(now, bounds.Upper, maxApproximateError)
}

// GetLocalTimestamp returns this node's wall clock. Use it only as one input to a majority of clocks.
func (t *Tracker) GetLocalTimestamp() wire.Timestamp { return wire.NewTimestamp(t.clock.GetWallTime()) }

// GetUnverifiedTimestamp returns the cluster time, or else the wall clock, limited to GetTimeBounds. Any error is then
// possible, so the linter requires each caller to say why that is harmless.
func (t *Tracker) GetUnverifiedTimestamp() wire.Timestamp {
	local := t.GetLocalTimestamp()
	if !t.isMeasured {
		bounds := t.GetTimeBounds()
		return min(max(local, bounds.Lower), bounds.Upper)
	}
	if t.exceedsClockError(local) {
		return t.getOrigin().Add(t.clock.Now())
	}
	return local
}

// GetClusterTime returns the cluster time, or zero and false if this process has not measured it.
func (t *Tracker) GetClusterTime() (_ wire.Timestamp, isMeasured bool) {
	if !t.isMeasured {
		return 0, false
	}
	return t.GetUnverifiedTimestamp(), true
}

// GetTimeBounds returns the cluster time as both bounds, or else the range that a majority of the clocks allows.
func (t *Tracker) GetTimeBounds() api.TimeBounds {
	if now, isMeasured := t.GetClusterTime(); isMeasured {
		return api.TimeBounds{Lower: now, Upper: now}
	}
	if t.originBounds == (interval{}) {
		return api.UnknownTime
	}
	return api.TimeBounds{Lower: t.originBounds.lower.Add(t.clock.Now()), Upper: t.originBounds.upper.Add(t.clock.Now())}
}

// GetRecordedTime returns the time to store with an event. Without an approximate time that is the lower bound, so that
// no minority dates an event in the future. Only a node to which no majority has ever replied returns its wall clock.
func (t *Tracker) GetRecordedTime() wire.Timestamp {
	if t.HasApproximateTime() {
		return t.GetUnverifiedTimestamp()
	}
	return cmp.Or(t.GetTimeBounds().Lower, t.GetLocalTimestamp())
}

// GetEarliestTimestamp is GetClusterTime without the lead that the wall clock and the measurement may have over a correct clock.
// It returns zero while HasClusterTime is false.
func (t *Tracker) GetEarliestTimestamp() wire.Timestamp {
	now, _ := t.GetClusterTime()
	// The monotonic clock without its excess slew can lead the hardware's, and that can lead a correct clock.
	maxLead := max(0, t.getExcessSlew()) + 2*t.getMaxHardwareDrift()
	return min(now, t.earliestOrigin.Add(t.clock.Now()-maxLead))
}

// GetChangeTime is GetRecordedTime for the change feed. Without a measurement, it rounds up to unmeasuredMillisecond.
func (t *Tracker) GetChangeTime() wire.Timestamp {
	if now, isMeasured := t.GetClusterTime(); isMeasured {
		return now
	}
	return t.GetRecordedTime()/1000*1000 + unmeasuredMillisecond
}

// SubtractClockError returns the earliest time of a correct clock at which GetChangeTime of another node can have returned timestamp.
func SubtractClockError(timestamp wire.Timestamp) wire.Timestamp {
	if timestamp%1000 == unmeasuredMillisecond {
		timestamp = timestamp.Add(-maxApproximateError - time.Second)
	}
	return timestamp.Add(-maxClockError - (maxSpread+MaxRoundTrip)/2)
}

// GetSteadyTimestamp returns the cluster time without the forward steps that this process has measured.
// While HasClusterTime is false, it precedes every real time.
func (t *Tracker) GetSteadyTimestamp() wire.Timestamp { return t.leastOrigin.Add(t.clock.Now()) }

// HasAdvancedFor reports that this process has had the cluster time for duration, without a backward step.
func (t *Tracker) HasAdvancedFor(duration time.Duration) bool {
	return t.isMeasured && t.clock.Now()-t.steppedBackAt >= duration
}

// GetLastBackwardStep returns when this process last measured a backward step of over maxUnreportedStep, or zero. The result
// counts back from the present cluster time, so it is right once the clocks are.
func (t *Tracker) GetLastBackwardStep() wire.Timestamp {
	if t.largeStepAt == 0 {
		return 0
	}
	return t.getOrigin().Add(t.largeStepAt)
}

// HasPassed reports whether the cluster time is known to be after timestamp.
func (t *Tracker) HasPassed(timestamp wire.Timestamp) bool {
	return timestamp < t.GetTimeBounds().Lower
}

// GetPlacementTime returns the time to record for a placement that is drawn now, and after the time notBefore.
// A time that is too late would delay the placement's relocation, so an unverified wall clock cannot raise it.
func (t *Tracker) GetPlacementTime(notBefore wire.Timestamp) wire.Timestamp {
	if now, isMeasured := t.GetClusterTime(); isMeasured {
		return now
	}
	return min(notBefore, t.GetLocalTimestamp())
}

// GetClockError returns how far the wall clock is ahead of the cluster time, or zero while HasClusterTime is false.
func (t *Tracker) GetClockError() time.Duration { return t.computeClockError(t.GetLocalTimestamp()) }

// getOrigin returns origin for the monotonic clock as it is now.
func (t *Tracker) getOrigin() wire.Timestamp { return t.origin.Add(-t.getExcessSlew()) }

// getExcessSlew returns the slew since the last measurement that no drift of the hardware's clock explains. The rest
// corrects that drift, and so keeps the cluster time accurate while measurements fail.
func (t *Tracker) getExcessSlew() time.Duration {
	slew, maxDrift := t.clock.GetSlew()-t.measuredSlew, t.getMaxHardwareDrift()
	return slew - min(max(slew, -maxDrift), maxDrift)
}

func (t *Tracker) getMaxHardwareDrift() time.Duration {
	return (t.clock.Now() - t.measuredAt) / hardwareDriftDivisor
}

func (t *Tracker) exceedsClockError(local wire.Timestamp) bool {
	return t.computeClockError(local).Abs() > maxClockError
}

func (t *Tracker) computeClockError(local wire.Timestamp) time.Duration {
	if !t.isMeasured {
		return 0
	}
	return local.ToTime().Sub(t.getOrigin().Add(t.clock.Now()).ToTime())
}

// narrowOriginBounds intersects the ranges of the samples. One that contradicts the earlier ones follows a step of the clocks.
func (t *Tracker) narrowOriginBounds(bounds interval) {
	if both := (interval{max(bounds.lower, t.originBounds.lower), min(bounds.upper, t.originBounds.upper)}); both.lower <= both.upper {
		bounds = both
	}
	t.originBounds = bounds
}

// setOrigin adopts the result of s.
func (t *Tracker) setOrigin(origin wire.Timestamp, s *sample) {
	if !t.isMeasured || origin < t.getOrigin().Add(-wire.MaxClockSkew) {
		t.steppedBackAt = t.clock.Now()
	}
	if t.isMeasured && origin < t.getOrigin().Add(-maxUnreportedStep) {
		t.largeStepAt = t.clock.Now()
	}
	t.isMeasured, t.origin, t.leastOrigin = true, origin, min(origin, cmp.Or(t.leastOrigin, origin))
	lowers, uppers := sortBounds(s.readings)
	t.earliestOrigin, t.measuredAt, t.measuredSlew = lowers[len(lowers)-s.quorum], s.startedAt, s.startSlew
	t.alignSlots(lowers, uppers)
	clockError := t.GetClockError()
	isSkewed := clockError.Abs() > wire.MaxClockSkew
	if isSkewed && !t.hasLoggedClockError {
		t.logger.Warn("the wall clock differs from the majority's, so this node uses the majority's time", "clock_error", clockError)
	}
	t.hasLoggedClockError = isSkewed
}
