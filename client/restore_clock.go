package client

import (
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// restoreClock dates the write IDs of a restore. Its start expires all IDs before the cluster time, so a shard would
// refuse those of a local clock that is behind by any amount.
type restoreClock struct {
	mutex sync.Mutex
	// floor is a shard's write ID floor, and observedAt has the monotonic time at which it was reported.
	floor, observedAt time.Time
}

// recordFloor ignores a floor that is further ahead than a restore lets the clocks differ.
func (clock *restoreClock) recordFloor(floor time.Time) {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	if now := time.Now(); floor.After(clock.advanceFloor(now)) && floor.Sub(now) <= 2*wire.MaxWriteIDLead {
		clock.floor, clock.observedAt = floor, now
	}
}

func (clock *restoreClock) advanceFloor(now time.Time) time.Time {
	if clock.observedAt.IsZero() {
		return time.Time{}
	}
	return clock.floor.Add(now.Sub(clock.observedAt))
}

// newWriteID returns an ID of the local time, or of the latest floor and the time since its report if that is later.
func (clock *restoreClock) newWriteID() uuid.UUID {
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	id := wire.WriteID(publicapi.NewWriteID())
	if earliest := clock.advanceFloor(time.Now()); earliest.After(id.GetTimestamp().ToTime()) {
		id = id.WithTimestamp(wire.NewTimestamp(earliest))
	}
	return uuid.UUID(id)
}
