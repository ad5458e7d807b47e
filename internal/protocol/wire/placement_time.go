package wire

import "time"

//msgp:ignore PlacementBounds

// MaxClockSkew bounds the difference between the cluster times of two nodes.
const MaxClockSkew = 3 * time.Second

// PlacementBounds is the range of possible placement times. It has no encoding.
type PlacementBounds struct {
	Earliest Timestamp
	Latest   Timestamp
	// The times of the epochs before ClockStepEpoch may be too late by up to ClockLead.
	ClockStepEpoch Epoch
	ClockLead      time.Duration
	// The times of the epochs up to OutageEpoch may be too late by any amount.
	OutageEpoch Epoch
	// The objects of the epochs before RelayoutEpoch must move, whatever their times are.
	RelayoutEpoch Epoch
}

// Correct returns placedAt, or Earliest if placedAt is after Latest. Such a time came from a wrong clock, so
// the placement may have any age.
func (b PlacementBounds) Correct(placedAt Timestamp) Timestamp {
	if placedAt > b.Latest {
		return b.Earliest
	}
	return placedAt
}

// GetEarliestTime is Correct for a placement of the given epoch, which also subtracts ClockLead if that applies.
func (b PlacementBounds) GetEarliestTime(epoch Epoch, placedAt Timestamp) Timestamp {
	if placedAt = b.Correct(placedAt); epoch < b.ClockStepEpoch {
		return max(1, placedAt.Add(-b.ClockLead))
	}
	return placedAt
}
