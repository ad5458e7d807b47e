package wire

import (
	"slices"
	"testing"
)

func TestMergeKeyRangesCoversEveryKey(t *testing.T) {
	ranges := []KeyRange{{"x", "y"}, {"c", "e"}, {"a", "b"}, {"d", "f"}, {"a", "b"}, {"w", ""}, {"cc", "cd"}}
	for maxBytes, expected := range map[int][]KeyRange{100: {{"a", "b"}, {"c", "f"}, {"w", ""}}, 2: {{"a", "b"}, {"c", ""}}, 0: {{"a", ""}}} {
		if merged := MergeKeyRanges(ranges, maxBytes); !slices.Equal(merged, expected) {
			t.Errorf("maxBytes %d: got %q, expected %q", maxBytes, merged, expected)
		}
	}
}
