package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

const tornLogNumber = 7

// encodeChunk returns a whole record with a header of headerSize bytes, and a sync offset of zero if it has one.
func encodeChunk(headerSize int, payloadSize uint16) []byte {
	chunk := append(make([]byte, headerSize), bytes.Repeat([]byte{'v'}, int(payloadSize))...)
	binary.LittleEndian.PutUint16(chunk[4:], payloadSize)
	if chunk[chunkTypeOffset] = shortChunkTypes[0]; headerSize == chunkHeaderSize {
		chunk[chunkTypeOffset] = chunkTypes[len(shortChunkTypes)]
	}
	binary.LittleEndian.PutUint32(chunk[chunkLogNumberOffset:], tornLogNumber)
	binary.LittleEndian.PutUint32(chunk, computeBlockChecksum(chunk[chunkTypeOffset:]))
	return chunk
}

// Each log ends with one unsynced write. Damage to the same log after its sync gives the same bytes.
func TestTornLogThatEqualsADamagedLogOpens(t *testing.T) {
	chunk, firstLogChunk := encodeChunk(chunkHeaderSize, 4*sectorSize), encodeChunk(shortChunkHeaderSize, 4*sectorSize)
	trailer := binary.LittleEndian.AppendUint32([]byte(logTrailerPrefix), tornLogNumber+1)
	clearSector := func(content []byte) []byte {
		clear(content[sectorSize : 2*sectorSize])
		return content
	}
	for _, test := range []struct {
		name      string
		content   []byte
		applyTear func([]byte) []byte
	}{
		{"unwritten sector before the trailer", slices.Concat(chunk, trailer), clearSector},
		{"reused file keeps its old size", slices.Clone(chunk), func(content []byte) []byte { return content[:sectorSize+100] }},
		{"unwritten sector before three chunks of the first log", bytes.Repeat(firstLogChunk, 4), clearSector},
	} {
		t.Run(test.name, func(t *testing.T) {
			if isLogDamaged(test.content, tornLogNumber) || getChunkSize(test.content, tornLogNumber) == 0 {
				t.Fatal("the log is invalid without the tear")
			}
			var violation error
			if isLogDamaged(test.applyTear(test.content), tornLogNumber) {
				violation = errors.New("isLogDamaged is true for a torn log")
			}
			knownbug.ExpectFailure(t, "bug-torn-log-blocks-upgrade", violation)
		})
	}
}
