package clustertime

import (
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetSlotTimestamp returns the Unix milliseconds by which nodes choose the same member or relay for a short slot. Each 100 ms by
// which they disagreed would add the barriers of a further member. So it is GetUnverifiedTimestamp, moved toward the median clock
// as far as the last measurement proves necessary. A wrong value must cost only efficiency, so it is no wire.Timestamp.
func (t *Tracker) GetSlotTimestamp() uint64 {
	return uint64(t.GetUnverifiedTimestamp().Add(t.slotCorrection))
}

func sortBounds(readings []interval) (lowers, uppers []wire.Timestamp) {
	lowers, uppers = make([]wire.Timestamp, len(readings)), make([]wire.Timestamp, len(readings))
	for index, reading := range readings {
		lowers[index], uppers[index] = reading.lower, reading.upper
	}
	slices.Sort(lowers)
	slices.Sort(uppers)
	return lowers, uppers
}

// alignSlots takes the sorted bounds of the origins that the readings of a successful measurement allow.
func (t *Tracker) alignSlots(lowers, uppers []wire.Timestamp) {
	origin := t.GetUnverifiedTimestamp().Add(-t.clock.Now())
	t.slotCorrection = min(max(origin, lowers[(len(lowers)-1)/2]), uppers[len(uppers)/2]).ToTime().Sub(origin.ToTime())
}

// getPossibleOrigins allows for any division of roundTrip between its directions, and for the rounding of timestamps.
func getPossibleOrigins(origin wire.Timestamp, roundTrip time.Duration) interval {
	maxError := roundTrip/2 + 2*time.Millisecond
	return interval{lower: origin.Add(-maxError), upper: origin.Add(maxError)}
}
