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
// move it. The archive stores no time that contradicts it. It is safe for concurrent use.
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

// getUpperBound returns a time that does not precede the present, given a recent reading that may be wrong or zero.
func (c *referenceClock) getUpperBound(reading time.Time) time.Time {
	if c.isCurrent(reading) {
		return getLaterTime(reading, c.getTime())
	}
	return c.getTime().Add(wire.MaxClockSkew)
}

// timeChecker compares the times of a feed with their order and with a referenceClock, before they are stored.
type timeChecker struct {
	clock    *referenceClock
	sharding client.Sharding
	// The slices are indexed by the shard less 1. readings has the feed's last values, and completeUntil the latest plausible ones.
	readings, completeUntil []time.Time
	// isSetBack lasts from a reading that has fallen to the next current one. The times in between look like a backlog.
	isSetBack []bool
}

// newTimeChecker continues the last period of m.
func newTimeChecker(m *manifest, clock *referenceClock) *timeChecker {
	checker := &timeChecker{
		clock: clock, sharding: m.getSharding(), readings: make([]time.Time, m.ShardCount), isSetBack: make([]bool, m.ShardCount),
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

// checkBatch advances the times of p, and returns the changes to store. A change with an implausible time gets an upper
// bound of its true time instead, and p records the range in which it may have been made.
func (c *timeChecker) checkBatch(batch client.ChangeBatch, p *period) []Change {
	changes, now := slices.Clone(batch.Changes), c.clock.getTime()
	latest, upperBound := now, now.Add(wire.MaxClockSkew)
	acceptTime := func(shardIndex int, instant time.Time) bool {
		if c.isSetBack[shardIndex] && !c.clock.isCurrent(instant) || instant.After(now.Add(clockTolerance)) || instant.Before(c.completeUntil[shardIndex].Add(-maxCommitDelay)) {
			return false
		}
		c.completeUntil[shardIndex], latest = getLaterTime(c.completeUntil[shardIndex], instant), getLaterTime(latest, instant)
		return true
	}
	for shardIndex, reading := range batch.ShardsCompleteUntil {
		hasFallen := reading.Before(getEarlierTime(c.readings[shardIndex], c.completeUntil[shardIndex]).Add(-clockTolerance))
		c.isSetBack[shardIndex] = c.isSetBack[shardIndex] || hasFallen && !reading.IsZero()
	}
	for index := range changes {
		if change := &changes[index]; !acceptTime(c.sharding.GetShard(change.Key)-1, change.Time) {
			change.Time = upperBound
			p.addUndatedRange(upperBound)
		}
	}
	for shardIndex, reading := range batch.ShardsCompleteUntil {
		// An unavailable shard repeats its last reading, which may be a wrong one that the clock has reached since.
		if !reading.Equal(c.readings[shardIndex]) {
			c.readings[shardIndex] = reading
			c.isSetBack[shardIndex] = !acceptTime(shardIndex, reading) && c.isSetBack[shardIndex]
		}
	}
	if latest.After(now) {
		c.clock.setTime(latest)
	}
	if p.CompleteUntil = slices.MinFunc(c.completeUntil, time.Time.Compare); c.clock.isCurrent(p.CompleteUntil) {
		p.ConfirmedUntil = p.CompleteUntil
	}
	return changes
}
