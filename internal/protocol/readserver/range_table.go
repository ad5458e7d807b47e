package readserver

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxSplitKeySize = 256
	// splitKeyLifetime is the time after which a node asks for new split keys. It routes by the old ones meanwhile.
	splitKeyLifetime = 20 * time.Second
	// A coordinator judges the skew among ranges by its last rangeHistoryLength reads. It ignores skewDeviationCount
	// standard deviations, because a relay has to name the few keys that it gets of another range.
	rangeHistoryLength = 64
	skewDeviationCount = 3
	// After skewedRunLength reads of one range in a row, a coordinator assumes that all reads have moved there.
	skewedRunLength = 2
	// If movingRangeCount ranges have such a run in the history, the reads keep moving. The first reads of each new run
	// would overload one relay, so every range is shared.
	movingRangeCount = 8
)

// rangeTable divides the keys of a hot shard into ranges, so that each relay needs only a small part of the state.
// No answer depends on it, so nodes may have different or outdated split keys.
type rangeTable struct {
	// splitKeys are the starts of the ranges, so the first is empty.
	splitKeys []string
	expiresAt time.Duration
	// history has the range indexes of this node's last relayed reads, newest first.
	history []int
}

func (t *rangeTable) hasRanges() bool { return len(t.splitKeys) > 0 }

// getFreshSplitKeys returns nil if the table is empty or has expired.
func (t *rangeTable) getFreshSplitKeys(now time.Duration) []string {
	if now >= t.expiresAt {
		return nil
	}
	return t.splitKeys
}

// learnSplitKeys keeps a fresh table, because a change invalidates the cached ranges.
func (t *rangeTable) learnSplitKeys(now time.Duration, splitKeys []string) {
	if len(splitKeys) > 0 && now >= t.expiresAt {
		t.splitKeys, t.expiresAt = splitKeys, now+splitKeyLifetime
	}
}

// findRange returns the range of key. An empty table has one range.
func (t *rangeTable) findRange(key string) (rangeIndex int, keys wire.KeyRange) {
	next := sort.Search(len(t.splitKeys), func(position int) bool { return t.splitKeys[position] > key })
	if next > 0 {
		rangeIndex, keys.Start = next-1, t.splitKeys[next-1]
	}
	if next < len(t.splitKeys) {
		keys.End = t.splitKeys[next]
	}
	return rangeIndex, keys
}

// routeKey records a read of key. It returns its range, and how many of relayCount relays should share that range, which
// follows the range's share of the recent reads.
func (t *rangeTable) routeKey(key string, relayCount int) (rangeIndex, laneCount int) {
	if !t.hasRanges() {
		return 0, relayCount
	}
	rangeIndex, _ = t.findRange(key)
	countMatches := func(reads []int) (count int) {
		for _, earlier := range reads {
			if earlier == rangeIndex {
				count++
			}
		}
		return count
	}
	if run := t.history[:min(len(t.history), skewedRunLength)]; countMatches(run) == len(run) || t.countRangesWithRun() >= movingRangeCount {
		laneCount = relayCount
	} else {
		expectedCount := float64(len(t.history)) / float64(relayCount)
		excessCount := countMatches(t.history) - int(expectedCount+skewDeviationCount*math.Sqrt(expectedCount))
		laneCount = max(1, excessCount*relayCount/len(t.history))
	}
	t.history = slices.Insert(t.history[:min(len(t.history), rangeHistoryLength-1)], 0, rangeIndex)
	return rangeIndex, laneCount
}

func (t *rangeTable) countRangesWithRun() int {
	ranges := make([]int, 0, rangeHistoryLength)
	for end := skewedRunLength; end <= len(t.history); end++ {
		if run := t.history[end-skewedRunLength : end]; slices.Min(run) == slices.Max(run) && !slices.Contains(ranges, run[0]) {
			ranges = append(ranges, run[0])
		}
	}
	return len(ranges)
}
