package refill

import (
	"math"
	"slices"
	"sort"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// uniteRanges returns sorted, disjoint ranges, as the other functions of this file require. It joins adjacent ones.
func uniteRanges(first, second []wire.KeyRange) (united []wire.KeyRange) {
	for _, next := range wire.MergeKeyRanges(slices.Concat(first, second), math.MaxInt) {
		if last := len(united) - 1; last >= 0 && united[last].End == next.Start {
			united[last].End = next.End
		} else {
			united = append(united, next)
		}
	}
	return united
}

func areOverlapping(first, second wire.KeyRange) bool {
	return first.ContainsKey(second.Start) || second.ContainsKey(first.Start)
}

// subtractRange does not modify ranges, which a request may share.
func subtractRange(ranges []wire.KeyRange, removed wire.KeyRange) (remaining []wire.KeyRange) {
	for _, keys := range ranges {
		if !areOverlapping(keys, removed) {
			remaining = append(remaining, keys)
			continue
		}
		if keys.Start < removed.Start {
			remaining = append(remaining, wire.KeyRange{Start: keys.Start, End: removed.Start})
		}
		if removed.End != "" && keys.ContainsKey(removed.End) {
			remaining = append(remaining, wire.KeyRange{Start: removed.End, End: keys.End})
		}
	}
	return remaining
}

// selectSharedRange returns the rest of one of own, from the first key that is in the most of all. own must not be empty.
func selectSharedRange(own, all []wire.KeyRange) wire.KeyRange {
	var starts, ends []string
	for _, keys := range all {
		if starts = append(starts, keys.Start); keys.End != "" {
			ends = append(ends, keys.End)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	countUpTo := func(bounds []string, key string) int {
		return sort.Search(len(bounds), func(index int) bool { return bounds[index] > key })
	}
	selected, maxCount := own[0], 0
	for _, key := range starts {
		index := slices.IndexFunc(own, func(keys wire.KeyRange) bool { return keys.ContainsKey(key) })
		if count := countUpTo(starts, key) - countUpTo(ends, key); index >= 0 && count > maxCount {
			selected, maxCount = wire.KeyRange{Start: key, End: own[index].End}, count
		}
	}
	return selected
}
