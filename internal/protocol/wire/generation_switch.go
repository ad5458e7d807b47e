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

// SwitchTime is a time in the unit of the epochs of a generation switch: seconds from generationOrigin. Zero means unknown.
type SwitchTime uint32

// NewSwitchTime converts instant. Its bounds cover a clock that is decades off.
func NewSwitchTime(instant Timestamp) SwitchTime {
	const minSeconds, maxSeconds = 1 << 20, math.MaxUint32 - 1<<28
	return SwitchTime(min(max((instant-generationOrigin)/1000, minSeconds), maxSeconds))
}

// GetSwitchEpoch returns the epoch that follows e in a history that may lack acknowledged writes. It counts seconds, and
// groups last longer on average, so it exceeds every epoch that the lost history has reached, also by such a switch.
// It stays below the next reset's epochs, and within the epoch bits of a catalog version.
func (e Epoch) GetSwitchEpoch(now Timestamp) Epoch {
	return max(e+2, e.GetGeneration().GetFirstEpoch()+Epoch(NewSwitchTime(now)))
}

// FollowsSwitchAfter reports that the group of epoch e may descend from a generation switch after instant. Each
// rotation since that switch makes it look one second later.
func (e Epoch) FollowsSwitchAfter(instant SwitchTime) bool {
	return instant != 0 && e >= e.GetGeneration().GetFirstEpoch()+Epoch(instant)
}

// GetWriteIDHorizon returns the latest write ID that a history can have accepted if a generation switch has ended it at the
// diverged epoch e. The record of the actual leads may be lost with that history. Without a switch, the result is in early 2025.
func (e Epoch) GetWriteIDHorizon() Timestamp {
	// The switch's epoch is e+1, and omits the fraction of its second.
	seconds := Timestamp(e + 2 - e.GetGeneration().GetFirstEpoch())
	return (generationOrigin + 1000*seconds).Add(MaxWriteIDLead)
}

// IsGenerationSwitch reports that the group's epoch is a result of GetSwitchEpoch.
func (d *Descriptor) IsGenerationSwitch() bool {
	return len(d.PredecessorNodes) > 0 && d.Group.Epoch > d.Predecessor.Epoch+1
}
