package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

const (
	// A full Shedder admits one request in each probeInterval, because only a request updates it.
	probeInterval = 250 * time.Millisecond
	// refusalBatchSize refusals are worth a task of the event loop, which a full node otherwise runs only for a probe or an answer.
	refusalBatchSize = 8
	// countLifetime ends a limit that no request updates any more.
	countLifetime = 2 * time.Second
	// Under a limit, a new connection costs a permit, and an admitted read earns one. A connection takes several times the
	// CPU time and the packets of a refusal, so unlimited ones leave nothing for the admitted reads. See journal/overload-onset.md.
	permitsPerSecond, maxPermitCount = 32, 256
)

// Shedder holds a count of free slots that the event loop computes, so that a refusal need not wait for the loop.
// Its zero value has no limit. It is safe for concurrent use. See journal/shared-processors.md.
type Shedder struct {
	// IsClusterOverloaded is set while a refused read would probably be refused by other nodes too.
	IsClusterOverloaded atomic.Bool

	// hasLimit is false in nearly every node, whose reads then need no mutex.
	hasLimit        atomic.Bool
	newRefusalCount atomic.Int64

	mutex     sync.Mutex
	freeCount int
	// refusalCount counts from the last SetFreeCount or probe.
	refusalCount       int
	probeAt, expiresAt time.Time
	// The times of permits are relative to firstPermitAt.
	permits       hedging.Limiter
	firstPermitAt time.Time
}

// SetFreeCount replaces the count, which may be negative.
func (shedder *Shedder) SetFreeCount(count int, now time.Time) {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	shedder.resetCounts(count, now)
	shedder.expiresAt = now.Add(countLifetime)
	shedder.hasLimit.Store(true)
}

// RemoveLimit admits all reads until the next SetFreeCount.
func (shedder *Shedder) RemoveLimit() {
	if shedder.hasLimit.Load() {
		shedder.hasLimit.Store(false)
	}
}

// TryTakeSlot reports whether a slot was free, and otherwise counts a refusal. The next SetFreeCount returns the slot.
func (shedder *Shedder) TryTakeSlot(now time.Time) bool {
	if !shedder.hasLimit.Load() {
		return true
	}
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	if shedder.isFull(now) {
		shedder.countRefusal()
		return false
	}
	if shedder.freeCount--; shedder.freeCount < 0 {
		shedder.resetCounts(0, now)
	}
	shedder.permits.RecordCall()
	return true
}

// TryTakeConnectionPermit reports whether the listener may accept another connection.
func (shedder *Shedder) TryTakeConnectionPermit(now time.Time) bool {
	if !shedder.hasLimit.Load() {
		return true
	}
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	if shedder.firstPermitAt.IsZero() {
		shedder.firstPermitAt = now
		shedder.permits = hedging.Limiter{PerCall: 1, PerSecond: permitsPerSecond, Capacity: maxPermitCount, Balance: maxPermitCount}
	}
	hasPermit := shedder.permits.AllowsRepeat(now.Sub(shedder.firstPermitAt), 0)
	shedder.permits.RecordRepeat()
	return hasPermit || !now.Before(shedder.expiresAt)
}

// IsFull reports whether TryTakeSlot would fail.
func (shedder *Shedder) IsFull(now time.Time) bool {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	return shedder.hasLimit.Load() && shedder.isFull(now)
}

// CountRefusal counts a refusal that did not come from TryTakeSlot.
func (shedder *Shedder) CountRefusal() {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	shedder.countRefusal()
}

func (shedder *Shedder) countRefusal() {
	shedder.refusalCount++
	shedder.newRefusalCount.Add(1)
}

// GetRefusalCount returns the number of refusals since the last SetFreeCount or probe.
func (shedder *Shedder) GetRefusalCount() int {
	shedder.mutex.Lock()
	defer shedder.mutex.Unlock()
	return shedder.refusalCount
}

// TakeNewRefusalCount returns the number of refusals that no earlier call has returned.
func (shedder *Shedder) TakeNewRefusalCount() int { return shedder.takeRefusals(1) }

// TakeRefusalBatch is TakeNewRefusalCount, but returns zero for fewer than refusalBatchSize.
func (shedder *Shedder) TakeRefusalBatch() int { return shedder.takeRefusals(refusalBatchSize) }

func (shedder *Shedder) takeRefusals(minCount int64) int {
	if shedder.newRefusalCount.Load() < minCount {
		return 0
	}
	return int(shedder.newRefusalCount.Swap(0))
}

func (shedder *Shedder) isFull(now time.Time) bool {
	return shedder.freeCount <= 0 && now.Before(shedder.probeAt) && now.Before(shedder.expiresAt)
}

func (shedder *Shedder) resetCounts(freeCount int, now time.Time) {
	shedder.freeCount, shedder.refusalCount, shedder.probeAt = freeCount, 0, now.Add(probeInterval)
}
