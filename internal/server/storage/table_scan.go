package storage

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableScanSize is the size of one read of isTableIntact, unless a block is larger.
const tableScanSize = 256 << 10

// isTableIntact reports that every byte before the footer is in a block with a valid checksum. It reads the file once, in
// large pieces, because a starting node checks all of its tables. It returns false after any error.
func isTableIntact(file vfs.File, reader *sstable.Reader) bool {
	layout, err := reader.Layout()
	if err != nil {
		return false
	}
	var content []byte
	var offset uint64
	for handles := listBlockHandles(layout); len(handles) > 0; {
		count := 1
		for count < len(handles) && getBlockEnd(handles[count])-offset <= tableScanSize {
			count++
		}
		end := getBlockEnd(handles[count-1])
		if end <= offset || end > layout.Footer.Offset {
			return false
		}
		content = slices.Grow(content[:0], int(end-offset))[:end-offset]
		if _, err := file.ReadAt(content, int64(offset)); err != nil {
			return false
		}
		remainder := content
		for _, handle := range handles[:count] {
			size := handle.Length + block.TrailerLen
			if handle.Offset != offset || size > uint64(len(remainder)) || !hasValidChecksum(remainder[:size]) {
				return false
			}
			remainder, offset = remainder[size:], offset+size
		}
		handles = handles[count:]
	}
	return offset == layout.Footer.Offset
}

func getBlockEnd(handle block.Handle) uint64 { return handle.Offset + handle.Length + block.TrailerLen }

// listBlockHandles returns the blocks of layout in the order of the file.
func listBlockHandles(layout *sstable.Layout) []block.Handle {
	handles := append(slices.Clone(layout.Index), layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.Properties, layout.MetaIndex)
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	handles = slices.DeleteFunc(handles, func(handle block.Handle) bool { return handle.Length == 0 })
	slices.SortFunc(handles, func(first, second block.Handle) int { return cmp.Compare(first.Offset, second.Offset) })
	return handles
}
