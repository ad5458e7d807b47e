package storage

import (
	"encoding/binary"
	"slices"
)

// maxTornSyncOffsetCount limits the distinct sync offsets after a torn chunk. An offset changes only after a sync, but
// the next batch can start before that change. The values themselves are too low to use.
const maxTornSyncOffsetCount = 2

// mayBeTorn reports that unwritten sectors can explain the invalid chunk at offset. Such a sector has zeros or the
// content from before the file was reused, or is past the end of the file.
func mayBeTorn(content []byte, offset int, logNumber uint32) bool {
	// writtenEnd is the first byte that may be unwritten.
	writtenEnd := offset
	if hasChunkHeader(content[offset:], logNumber) && offset%sectorSize+chunkTypeOffset < sectorSize {
		writtenEnd += sectorSize - offset%sectorSize
		chunkEnd := offset + getDeclaredChunkSize(content[offset:])
		if chunkEnd <= writtenEnd || chunkEnd > len(content) && len(content)%sectorSize != 0 {
			return false
		}
	}
	syncOffsets := map[uint64]bool{}
	for index := offset; index < len(content); index++ {
		chunk := content[index:]
		size := getChunkSize(chunk, logNumber)
		if size == 0 {
			continue
		}
		// A chunk without a sync offset may follow a sync.
		syncOffset := uint64(index)
		if getChunkHeaderSize(chunk) == chunkHeaderSize {
			syncOffset = binary.LittleEndian.Uint64(chunk[shortChunkHeaderSize:])
		}
		if syncOffsets[syncOffset] = true; len(syncOffsets) > maxTornSyncOffsetCount || index-index%sectorSize <= writtenEnd {
			return false
		}
		index += size - 1
	}
	return true
}

// hasFlippedBit reports that tail starts with a chunk of logNumber that is intact except for one bit.
func hasFlippedBit(tail []byte, logNumber uint32) bool {
	size := shortChunkHeaderSize
	if hasChunkHeader(tail, logNumber) {
		size = getDeclaredChunkSize(tail)
	}
	corrected := slices.Clone(tail[:min(len(tail), logBlockSize)])
	for bit := range 8 * min(size, len(corrected)) {
		if corrected[bit/8] ^= 1 << (bit % 8); getChunkSize(corrected, logNumber) > 0 {
			return true
		}
		corrected[bit/8] = tail[bit/8]
	}
	return false
}
