package wire

import (
	"slices"
	"strings"
)

// MergeKeyRanges returns the union of ranges, sorted and disjoint. Once the result has over maxBytes of keys, its
// last range grows to cover the rest.
func MergeKeyRanges(ranges []KeyRange, maxBytes int) (merged []KeyRange) {
	byteCount := 0
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(first, second KeyRange) int { return strings.Compare(first.Start, second.Start) }) {
		lastIndex := len(merged) - 1
		if lastIndex < 0 || byteCount <= maxBytes && !merged[lastIndex].ContainsKey(next.Start) {
			merged, byteCount = append(merged, next), byteCount+len(next.Start)+len(next.End)
		} else if last := &merged[lastIndex]; next.End == "" || last.End != "" && last.End < next.End {
			last.End = next.End
		}
	}
	return merged
}
