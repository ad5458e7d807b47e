package index

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// segmentFormat is the first byte of a segment, and selects its reader. The changes follow, coded as in a state's pieces.
const segmentFormat = 7

// EncodeSegment returns the object of a wire.Segment.
func EncodeSegment(changes []wire.Change) []byte {
	c, previous := &itemCoder{data: []byte{segmentFormat}}, wire.Change{}
	for _, change := range changes {
		c.codeChange(&change, &previous)
		previous = change
	}
	return c.data
}

// DecodeSegment reverses EncodeSegment, and checks that data has exactly the changes that segment lists.
func DecodeSegment(segment *wire.Segment, data []byte) (changes []wire.Change, _ error) {
	count := segment.LastSequence - segment.FirstSequence + 1
	if len(data) == 0 || data[0] != segmentFormat || count > uint64(len(data)) {
		return nil, fmt.Errorf("segment of %d bytes does not have format %d and %d changes", len(data), segmentFormat, count)
	}
	c := &itemCoder{data: data[1:], isDecoding: true}
	changes = make([]wire.Change, 0, count)
	decodeRun(c, int(count), c.codeChange, func(change wire.Change) {
		c.isMalformed = c.isMalformed || change.Sequence != segment.FirstSequence+uint64(len(changes))
		changes = append(changes, change)
	})
	if c.isMalformed || len(c.data) > 0 {
		return nil, fmt.Errorf("segment does not have exactly the changes %d to %d", segment.FirstSequence, segment.LastSequence)
	}
	return changes, nil
}
