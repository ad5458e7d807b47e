package coordinator

import (
	"math"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// journal/shared-processors.md and journal/retry-storm.md have the measurements.
const (
	// minSheddingNodeCount leaves a refused client enough other nodes. It does not repeat a read at one node for a second.
	minSheddingNodeCount = 16
	minReadLimit         = 3
	// limitDuration outlasts the congestion, because the limit itself hides it.
	limitDuration = 2 * time.Second
)

// readLimit is the number of reads, of all shards together, that this node should have in progress while its peers are
// congested: minReadLimit, plus as many as it answers within a target latency. The listener enforces it.
type readLimit struct {
	checkCongestion func() bool
	// runningCount is the number of reads that count, and pendingKeys has their keys.
	runningCount int
	pendingKeys  map[string]bool
	// repeatCounts has the number of the other reads in progress, by key.
	repeatCounts map[string]int
	answers      hedging.Rate
	limitedUntil time.Duration
}

func newReadLimit(checkCongestion func() bool) *readLimit {
	return &readLimit{checkCongestion: checkCongestion, pendingKeys: map[string]bool{}, repeatCounts: map[string]int{}, answers: hedging.Rate{Window: readClass.localLatency}}
}

// startRead returns the argument of finishRead. Concurrent reads of one key count once, so that a key whose copies are
// blocked takes one slot. In an overloaded cluster all count, because one hot key may be the cause.
func (l *readLimit) startRead(key string, isClusterOverloaded bool) (isCounted bool) {
	if l.pendingKeys[key] && !isClusterOverloaded {
		l.repeatCounts[key]++
		return false
	}
	l.pendingKeys[key] = true
	l.runningCount++
	return true
}

func (l *readLimit) hasReadOf(key string) bool { return l.pendingKeys[key] || l.repeatCounts[key] > 0 }

func (l *readLimit) finishRead(key string, isCounted, isAnswered bool, now time.Duration) {
	if isCounted {
		delete(l.pendingKeys, key)
		l.runningCount--
	} else if count := l.repeatCounts[key]; count > 1 {
		l.repeatCounts[key] = count - 1
	} else {
		delete(l.repeatCounts, key)
	}
	if isAnswered {
		l.answers.Add(now, 1)
	}
}

func (l *readLimit) countFreeSlots(now, targetLatency time.Duration) int {
	freeCount := minReadLimit + int(l.answers.Add(now, 0)*targetLatency.Seconds()) - l.runningCount
	// A check may cost a ping, so none follows a recent confirmation.
	if freeCount <= 0 && now >= l.limitedUntil-limitDuration/2 && l.checkCongestion() {
		l.limitedUntil = now + limitDuration
	}
	if now >= l.limitedUntil {
		return math.MaxInt
	}
	return freeCount
}

func (c *Coordinator) hasReadLimit() bool {
	return len(c.directory.Catalog.Roster.Order) >= minSheddingNodeCount
}

// CountFreeReadSlots implements api.Operations.
func (c *Coordinator) CountFreeReadSlots() int {
	if !c.hasReadLimit() {
		return math.MaxInt
	}
	freeCount := c.readLimit.countFreeSlots(c.endpoint.Clock.Now(), c.overload.getTargetLatency())
	if freeCount <= 0 {
		c.overload.recordFullLimit()
	}
	return freeCount
}
