package refill

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// testKeys has every bound of a range, in order.
var testKeys = []string{"", "a", "b", "c", "d", "e", "f"}

const caseCount = 2000

// drawRanges returns from 1 to maxCount ranges.
func drawRanges(random *rand.Rand, maxCount int) (ranges []wire.KeyRange) {
	for range 1 + random.IntN(maxCount) {
		start := random.IntN(len(testKeys))
		end := start + 1 + random.IntN(min(3, len(testKeys)-start))
		ranges = append(ranges, wire.KeyRange{Start: testKeys[start], End: testKeys[end%len(testKeys)]})
	}
	return ranges
}

func countRangesWithKey(ranges []wire.KeyRange, key string) (count int) {
	for _, keys := range ranges {
		if keys.ContainsKey(key) {
			count++
		}
	}
	return count
}

func TestUnionAndDifferenceMatchTheirKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range caseCount {
		added, removed := drawRanges(random, 4), drawRanges(random, 1)[0]
		united := uniteRanges(added, nil)
		remaining := subtractRange(united, removed)
		if !slices.Equal(uniteRanges(remaining, nil), remaining) || slices.ContainsFunc(remaining, func(keys wire.KeyRange) bool { return !keys.ContainsKey(keys.Start) }) {
			t.Fatalf("remaining = %q, expected sorted, separate ranges with keys", remaining)
		}
		for _, key := range testKeys {
			expectedCount := min(1, countRangesWithKey(added, key))
			if countRangesWithKey(united, key) != expectedCount || (countRangesWithKey(remaining, key) == 1) != (expectedCount == 1 && !removed.ContainsKey(key)) {
				t.Fatalf("key %q: united = %q and remaining = %q", key, united, remaining)
			}
		}
	}
}

func TestSharedRangeStartsAtTheFirstMostNeededKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range caseCount {
		own := uniteRanges(drawRanges(random, 3), nil)
		all := slices.Concat(drawRanges(random, 6), own)
		ownKeys := slices.DeleteFunc(slices.Clone(testKeys), func(key string) bool { return countRangesWithKey(own, key) == 0 })
		expected := slices.MaxFunc(ownKeys, func(first, second string) int {
			return countRangesWithKey(all, first) - countRangesWithKey(all, second)
		})
		if selected := selectSharedRange(own, all); selected.Start != expected || !slices.Equal(uniteRanges(own, []wire.KeyRange{selected}), own) {
			t.Fatalf("selected = %q, expected a part of %q from %q", selected, own, expected)
		}
	}
}
