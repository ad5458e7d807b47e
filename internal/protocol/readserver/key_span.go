package readserver

import (
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// keySpan is the least and the greatest key that a batch has in one range of a rangeTable.
type keySpan struct{ first, last string }

// narrowRange returns the part of keys, which must contain s, that has the common prefix of s. So the size of a fetch
// follows the spread of the keys that are read, and later batches with the same spread find their keys cached.
func (s keySpan) narrowRange(keys wire.KeyRange) wire.KeyRange {
	size := 0
	for size < min(len(s.first), len(s.last)) && s.first[size] == s.last[size] {
		size++
	}
	keys.Start = max(keys.Start, s.first[:size])
	for size > 0 && s.first[size-1] == math.MaxUint8 {
		size--
	}
	if size > 0 {
		if end := s.first[:size-1] + string([]byte{s.first[size-1] + 1}); keys.ContainsKey(end) {
			keys.End = end
		}
	}
	return keys
}
