package shardsort

import (
	"bufio"
	"container/heap"
	"errors"
	"fmt"
	"io"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// The bounds on the read buffer of one segment.
const (
	minBufferSize = 4 << 10
	maxBufferSize = 256 << 10
)

// Reader returns one shard's entries in key order, and only the last one of a repeated key, unless Delete followed it.
type Reader struct{ cursors cursorHeap }

// cursor has read the key of a segment's next entry. Its value stays in the file, since it may be large.
type cursor struct {
	input    *bufio.Reader
	runIndex int
	key      string
}

// NewReader may be called after Finish. readerCount is the number of readers that share the memory.
func (sorter *Sorter) NewReader(shard, readerCount int) (*Reader, error) {
	reader, segments := &Reader{}, sorter.segments[shard]
	for runIndex, located := range segments {
		bufferSize := min(max(sorter.config.MemorySize/readerCount/len(segments), minBufferSize), maxBufferSize)
		next := &cursor{input: bufio.NewReaderSize(io.NewSectionReader(sorter.file, located.offset, located.size), bufferSize), runIndex: runIndex}
		if err := reader.pushCursor(next); err != nil {
			return nil, err
		}
	}
	return reader, nil
}

// VisitEntries may be called after Finish. It reads all shards, in ascending order.
func (sorter *Sorter) VisitEntries(visit func(shard int, entry entrycodec.Entry) error) error {
	for shard := 1; shard <= sorter.config.ShardCount; shard++ {
		reader, err := sorter.NewReader(shard, 1)
		for addedCount := 1; err == nil && addedCount > 0; {
			var entry entrycodec.Entry
			if entry, addedCount, err = reader.ReadEntry(); addedCount > 0 {
				err = visit(shard, entry)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pushCursor reads the next key, and drops a cursor that has none.
func (reader *Reader) pushCursor(next *cursor) error {
	key, err := entrycodec.ReadField(next.input, entrycodec.MaxKeySize)
	if errors.Is(err, io.EOF) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read the sort file: %w", err)
	}
	next.key = string(key)
	heap.Push(&reader.cursors, next)
	return nil
}

// ReadEntry returns the next entry, and the number of added entries that it stands for. That number is zero
// after the last entry.
func (reader *Reader) ReadEntry() (entry entrycodec.Entry, addedCount int, err error) {
	for len(reader.cursors) > 0 && (addedCount == 0 || reader.cursors[0].key == entry.Key) {
		least, _ := heap.Pop(&reader.cursors).(*cursor)
		entry.Key = least.key
		head, _ := least.input.Peek(len(deletionMarker)) // ReadField reports a missing length.
		isDeletion := string(head) == deletionMarker
		if entry.Value, err = entrycodec.ReadField(least.input, entrycodec.MaxValueSize); err != nil {
			return entry, 0, fmt.Errorf("read the sort file: %w", err)
		}
		if err := reader.pushCursor(least); err != nil {
			return entry, 0, err
		}
		if addedCount++; isDeletion {
			entry, addedCount = entrycodec.Entry{}, 0
		}
	}
	return entry, addedCount, nil
}

// cursorHeap orders by key, then by run.
type cursorHeap []*cursor

func (h cursorHeap) Len() int               { return len(h) }
func (h cursorHeap) Swap(first, second int) { h[first], h[second] = h[second], h[first] }
func (h *cursorHeap) Push(value any)        { *h = append(*h, value.(*cursor)) }

func (h cursorHeap) Less(first, second int) bool {
	return h[first].key < h[second].key || h[first].key == h[second].key && h[first].runIndex < h[second].runIndex
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
