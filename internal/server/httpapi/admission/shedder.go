package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A full Shedder admits one request in each probeInterval, because only a request updates it.
	probeInterval = 250 * time.Millisecond
	// countLifetime ends a limit that no request updates any more.
	countLifetime = 2 * time.Second
)

// Shedder holds a count of free slots that the event loop computes, so that a refusal need not wait for the loop.
// Its zero value has no limit. It is safe for concurrent use. See journal/shared-processors.md.
type Shedder struct {
	// IsClusterOverloaded is set while a refused read would probably be refused by other nodes too.
	IsClusterOverloaded atomic.Bool

	mutex     sync.Mutex
	freeCount int
	// refusalCount counts from the last SetFreeCount or probe.
	refusalCount       int
	probeAt, expiresAt time.Time
	newRefusalCount    int
}

// SetFreeCount replaces the count, which may be negative.
func (shedder *Shedder) SetFreeCount(count int, now time.Time) {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	shedder.resetCounts(count, now)
	shedder.expiresAt = now.Add(countLifetime)
}

// TryTakeSlot reports whether a slot was free. The next SetFreeCount returns it.
func (shedder *Shedder) TryTakeSlot(now time.Time) bool {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	if shedder.isFull(now) {
		shedder.newRefusalCount++
		return false
	}
	if shedder.freeCount--; shedder.freeCount < 0 {
		shedder.resetCounts(0, now)
	}
	return true
}

// IsFull reports whether TryTakeSlot would fail.
func (shedder *Shedder) IsFull(now time.Time) bool {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	return shedder.isFull(now)
}

// CountRefusal counts one refusal, and returns their number since the last SetFreeCount or probe.
func (shedder *Shedder) CountRefusal() int {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	shedder.refusalCount++
	shedder.newRefusalCount++
	return shedder.refusalCount
}

// TakeNewRefusalCount returns the number of calls of CountRefusal, and of failures of TryTakeSlot, since its last call.
func (shedder *Shedder) TakeNewRefusalCount() (count int) {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	count, shedder.newRefusalCount = shedder.newRefusalCount, 0
	return count
}

func (shedder *Shedder) isFull(now time.Time) bool {
	return shedder.freeCount <= 0 && now.Before(shedder.probeAt) && now.Before(shedder.expiresAt)
}

func (shedder *Shedder) resetCounts(freeCount int, now time.Time) {
	shedder.freeCount, shedder.refusalCount, shedder.probeAt = freeCount, 0, now.Add(probeInterval)
}
