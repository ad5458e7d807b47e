package archive

import (
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// clockTolerance is the greatest difference between two correct readings of the cluster time.
const clockTolerance = 2 * wire.MaxClockSkew

// referenceClock estimates the cluster time with this machine's monotonic clock, so a step of the nodes' clocks does not
// move it. It can be wrong too, after a restart or a suspension, so a difference only makes times doubtful. It is safe for concurrent use.
type referenceClock struct {
	mutex sync.Mutex
	// The cluster time was anchor at the local time anchoredAt.
	anchor, anchoredAt time.Time
}

// newReferenceClock continues the clock of the last follower.
func newReferenceClock(m *manifest) *referenceClock {
	clock := new(referenceClock)
	if clock.setTime(time.Now().Add(m.ClockOffset)); len(m.Periods) > 0 {
		clock.setTime(getLaterTime(clock.getTime(), m.getLastPeriod().CompleteUntil))
	}
	return clock
}

func (c *referenceClock) setTime(instant time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.anchor, c.anchoredAt = instant.UTC(), time.Now()
}

func (c *referenceClock) getTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.anchor.Add(time.Since(c.anchoredAt))
}

// getOffset returns manifest.ClockOffset.
func (c *referenceClock) getOffset() time.Duration { return c.getTime().Sub(time.Now().Round(0)) }

// isCurrent reports that reading is a plausible value of the present.
func (c *referenceClock) isCurrent(reading time.Time) bool {
	return reading.Sub(c.getTime()).Abs() <= clockTolerance
}

// getUpperBound returns a time that precedes neither the clock nor reading, which may be wrong or zero. It ignores a reading
// that is over maxLocalClockError ahead, which would make every point until then unrestorable. If the result precedes
// reading, the caller must open an undated range.
func (c *referenceClock) getUpperBound(reading time.Time) time.Time {
	if c.isCurrent(reading) {
		return getLaterTime(reading, c.getTime())
	}
	upperBound := c.getTime().Add(wire.MaxClockSkew)
	if reading.After(upperBound.Add(maxLocalClockError)) {
		return upperBound
	}
	return getLaterTime(reading, upperBound)
}

// timeChecker compares the times of a feed with their order and with a referenceClock, before they are stored.
type timeChecker struct {
	clock    *referenceClock
	sharding client.Sharding
	// startedAt is the time of clock before the feed was opened, or zero if no backdated change matters.
	startedAt time.Time
	// The slices are indexed by the shard less 1. readings has the feed's last values, and completeUntil the latest plausible ones.
	readings, completeUntil []time.Time
	// hasBeenCurrent means that the checker has had a current reading, so it has observed the shard's clock since then.
	hasBeenCurrent []bool
}

// newTimeChecker continues the last period of m.
func newTimeChecker(m *manifest, clock *referenceClock) *timeChecker {
	checker := &timeChecker{
		clock: clock, startedAt: clock.getTime(), sharding: m.getSharding(), readings: make([]time.Time, m.ShardCount), hasBeenCurrent: make([]bool, m.ShardCount),
		completeUntil: slices.Repeat([]time.Time{m.getLastPeriod().CompleteUntil}, m.ShardCount),
	}
	copy(checker.readings, listCursorTimes(m.Cursor))
	return checker
}

// listCursorTimes returns the client.ChangeBatch.ShardsCompleteUntil of cursor, or nil for an invalid one.
func listCursorTimes(cursor string) (times []time.Time) {
	if decoded, problem := publicapi.DecodeCursor(cursor); problem == nil {
		for _, shard := range decoded.Shards {
			times = append(times, publicapi.GetCompleteUntil(shard))
		}
	}
	return times
}

// checkBatch advances the times of the last period of m, and returns the changes to store. A change with an implausible time
// gets referenceClock.getUpperBound instead, and opens an undated range.
func (c *timeChecker) checkBatch(batch client.ChangeBatch, m *manifest) []Change {
	p, changes, now := m.getLastPeriod(), slices.Clone(batch.Changes), c.clock.getTime()
	latest, isConfirmed := now, batch.IsCaughtUp
	acceptTime := func(shardIndex int, instant time.Time) bool {
		if m.IsClockSetBack && !c.clock.isCurrent(instant) || instant.After(now.Add(clockTolerance)) || instant.Before(c.completeUntil[shardIndex].Add(-maxCommitDelay)) {
			return false
		}
		c.completeUntil[shardIndex], latest = getLaterTime(c.completeUntil[shardIndex], instant), getLaterTime(latest, instant)
		return true
	}
	// A step that was corrected before this batch leaves no trace in the times of an idle shard.
	hasUncheckedStep := !batch.ClockSteppedBackAt.IsZero() && batch.ClockSteppedBackAt.After(p.ConfirmedUntil.Add(-clockTolerance))
	if hasUncheckedStep {
		m.openUndatedRange(now)
	}
	previousReadings := slices.Clone(c.readings)
	for shardIndex, reading := range batch.ShardsCompleteUntil {
		hasFallen := reading.Before(getEarlierTime(c.readings[shardIndex], c.completeUntil[shardIndex]).Add(-clockTolerance))
		m.IsClockSetBack, c.readings[shardIndex] = m.IsClockSetBack || hasFallen && !reading.IsZero(), reading
	}
	for index := range changes {
		change := &changes[index]
		shardIndex := c.sharding.GetShard(change.Key) - 1
		// Only a current reading tells a slow commit from a backward step of less than maxCommitDelay.
		isBackdated := change.Time.Before(p.ConfirmedUntil.Add(-clockTolerance)) && (hasUncheckedStep || !c.clock.isCurrent(c.readings[shardIndex])) ||
			change.Time.Before(c.completeUntil[shardIndex].Add(-clockTolerance)) && !c.hasBeenCurrent[shardIndex]
		if isBackdated || !acceptTime(shardIndex, change.Time) {
			change.Time, isConfirmed = c.clock.getUpperBound(change.Time), false
			m.openUndatedRange(change.Time)
		}
	}
	for shardIndex, reading := range c.readings {
		// An unavailable shard repeats its last reading, which may be a wrong one that the clock has reached since.
		if !reading.Equal(previousReadings[shardIndex]) {
			acceptTime(shardIndex, reading)
			c.hasBeenCurrent[shardIndex] = c.hasBeenCurrent[shardIndex] || c.clock.isCurrent(reading)
		}
		// A shard that has caught up is behind the clock only after a step, which may precede any change since the last checker.
		if batch.IsCaughtUp && !c.hasBeenCurrent[shardIndex] && !reading.IsZero() && reading.Before(c.startedAt.Add(-clockTolerance)) {
			m.openUndatedRange(now)
		}
		isConfirmed = isConfirmed && c.clock.isCurrent(reading) && !reading.After(c.completeUntil[shardIndex])
	}
	if latest.After(now) {
		c.clock.setTime(latest)
	}
	if m.IsUndatedRangeOpen {
		p.addUndatedRange(latest.Add(wire.MaxClockSkew))
	}
	if isConfirmed {
		m.IsClockSetBack, m.IsUndatedRangeOpen = false, false
	}
	if p.CompleteUntil = slices.MinFunc(c.completeUntil, time.Time.Compare); c.clock.isCurrent(p.CompleteUntil) {
		p.ConfirmedUntil = p.CompleteUntil
	}
	return changes
}
