package wire

import (
	"math"
	"time"
)

// generationOrigin is 2025-01-01 UTC, from which generations and the epochs of a generation switch count.
const generationOrigin Timestamp = 1_735_689_600_000

// GetClockGeneration returns the number of minutes from 2025-01-01 UTC to now.
func GetClockGeneration(now time.Time) uint64 {
	return uint64(max(0, now.Sub(generationOrigin.ToTime())/time.Minute))
}

// GetSwitchEpoch returns the epoch that follows e in a history that may lack acknowledged writes. It counts seconds, and
// groups last longer on average, so it exceeds every epoch that the lost history has reached, also by such a switch.
// It stays below the next reset's epochs, and within the epoch bits of a catalog version.
func (e Epoch) GetSwitchEpoch(now Timestamp) Epoch {
	// The bounds cover a clock that is decades off.
	const minSeconds, maxSeconds = 1 << 20, math.MaxUint32 - 1<<28
	seconds := min(max((now-generationOrigin)/1000, minSeconds), maxSeconds)
	return max(e+2, e.GetGeneration().GetFirstEpoch()+Epoch(seconds))
}

// IsGenerationSwitch reports that the group's epoch is a result of GetSwitchEpoch.
func (d *Descriptor) IsGenerationSwitch() bool {
	return len(d.PredecessorNodes) > 0 && d.Group.Epoch > d.Predecessor.Epoch+1
}
