package index

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The first byte of a segment selects its reader. The changes follow, coded as in a state's pieces.
const (
	segmentFormat = 7
	// importSegmentFormat is encoded before the commit. Its sequences start at zero, and its row has the time of all changes.
	importSegmentFormat = segmentFormat | 0x80
)

// EncodeImportSegment returns the object of a wire.Swap.ImportedSegment.
func EncodeImportSegment(records []wire.Record, token wire.TokenTag, sizeHint int) []byte {
	c, previous := &itemCoder{data: append(make([]byte, 0, sizeHint), importSegmentFormat)}, wire.Change{}
	for index, record := range records {
		change := wire.Change{Sequence: uint64(index), Record: record, Token: token}
		c.codeChange(&change, &previous)
		previous = change
	}
	return c.data
}

// EncodeSegment returns the object of a wire.Segment.
func EncodeSegment(changes []wire.Change) []byte {
	c, previous := &itemCoder{data: []byte{segmentFormat}}, wire.Change{}
	for _, change := range changes {
		c.codeChange(&change, &previous)
		previous = change
	}
	return c.data
}

// DecodeSegment reverses either encoder, and checks that data has exactly the changes that segment lists.
func DecodeSegment(segment *wire.Segment, data []byte) (changes []wire.Change, _ error) {
	count := segment.LastSequence - segment.FirstSequence + 1
	if len(data) == 0 || data[0] != segmentFormat && data[0] != importSegmentFormat || count > uint64(len(data)) {
		return nil, fmt.Errorf("segment of %d bytes does not have format %d and %d changes", len(data), segmentFormat, count)
	}
	c := &itemCoder{data: data[1:], isDecoding: true}
	changes = make([]wire.Change, 0, count)
	decodeRun(c, int(count), c.codeChange, func(change wire.Change) {
		if data[0] == importSegmentFormat {
			change.Sequence, change.Time = change.Sequence+segment.FirstSequence, segment.LastTime
		}
		c.isMalformed = c.isMalformed || change.Sequence != segment.FirstSequence+uint64(len(changes))
		changes = append(changes, change)
	})
	if c.isMalformed || len(c.data) > 0 {
		return nil, fmt.Errorf("segment does not have exactly the changes %d to %d", segment.FirstSequence, segment.LastSequence)
	}
	return changes, nil
}
