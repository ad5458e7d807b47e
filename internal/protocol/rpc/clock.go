package rpc

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxClockError is the largest difference from the measured cluster time at which a node uses its own wall clock.
const maxClockError = 500 * time.Millisecond

// maxApproximateError is the largest error of a time that HasApproximateTime accepts.
const maxApproximateError = 2 * time.Minute

// clusterClock is the last measurement of the cluster time: the time of a majority of the nodes' wall clocks.
type clusterClock struct {
	// origin is the cluster time at monotonic time zero, so a step of the wall clock does not affect it.
	origin     wire.Timestamp
	isMeasured bool
	// Until isMeasured is set, origin is known only to lie from minOrigin to maxOrigin. Both are zero at first.
	minOrigin, maxOrigin wire.Timestamp
}

// SetClockOrigin records a measurement: origin is the cluster time at monotonic time zero.
func (e *Endpoint) SetClockOrigin(origin wire.Timestamp) {
	e.clusterClock = clusterClock{origin: origin, isMeasured: true}
}

// HasClusterTime reports whether this process has measured the cluster time.
func (e *Endpoint) HasClusterTime() bool { return e.clusterClock.isMeasured }

// RecordClockBounds records bounds on the origin that are too wide for a measurement, if they confirm the wall clock.
func (e *Endpoint) RecordClockBounds(minOrigin, maxOrigin wire.Timestamp) {
	if e.isWallClockNear(minOrigin, maxOrigin) {
		e.clusterClock.minOrigin, e.clusterClock.maxOrigin = minOrigin, maxOrigin
	}
}

// HasApproximateTime reports whether GetTimestamp is within maxApproximateError of the cluster time.
func (e *Endpoint) HasApproximateTime() bool {
	return e.HasClusterTime() || e.isWallClockNear(e.clusterClock.minOrigin, e.clusterClock.maxOrigin) && e.clusterClock.maxOrigin != 0
}

func (e *Endpoint) isWallClockNear(minOrigin, maxOrigin wire.Timestamp) bool {
	origin := e.GetLocalTimestamp().Add(-e.Clock.Now())
	return origin <= minOrigin.Add(maxApproximateError) && maxOrigin <= origin.Add(maxApproximateError)
}

// GetLocalTimestamp returns this node's wall clock. Use it only as one input to a majority of clocks.
func (e *Endpoint) GetLocalTimestamp() wire.Timestamp {
	return wire.NewTimestamp(e.Clock.GetWallTime())
}

// GetTimestamp returns the cluster time, or the wall clock while HasClusterTime is false.
func (e *Endpoint) GetTimestamp() wire.Timestamp {
	local := e.GetLocalTimestamp()
	if e.exceedsClockError(local) {
		return e.clusterClock.origin.Add(e.Clock.Now())
	}
	return local
}

// HasPassed reports whether the cluster time is known to be after cutoff.
func (e *Endpoint) HasPassed(cutoff wire.Timestamp) bool {
	return e.HasClusterTime() && cutoff < e.GetTimestamp()
}

// GetPlacementTime returns the time to record for a placement that is drawn now, and after the time notBefore.
// A time that is too late would exempt the placement from a cutoff, so an unverified wall clock cannot raise it.
func (e *Endpoint) GetPlacementTime(notBefore wire.Timestamp) wire.Timestamp {
	if !e.HasClusterTime() {
		return min(notBefore, e.GetLocalTimestamp())
	}
	return e.GetTimestamp()
}

// GetClockError returns how far the wall clock is ahead of the cluster time, or zero while HasClusterTime is false.
func (e *Endpoint) GetClockError() time.Duration { return e.computeClockError(e.GetLocalTimestamp()) }

// IsClockWrong reports whether GetTimestamp currently replaces the wall clock.
func (e *Endpoint) IsClockWrong() bool { return e.exceedsClockError(e.GetLocalTimestamp()) }

func (e *Endpoint) exceedsClockError(local wire.Timestamp) bool {
	return e.computeClockError(local).Abs() > maxClockError
}

func (e *Endpoint) computeClockError(local wire.Timestamp) time.Duration {
	if !e.HasClusterTime() {
		return 0
	}
	return local.ToTime().Sub(e.clusterClock.origin.Add(e.Clock.Now()).ToTime())
}
