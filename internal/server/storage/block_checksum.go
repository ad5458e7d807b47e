package storage

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A block of a table ends with the CRC-32C of its other bytes, rotated and offset by these constants.
const (
	checksumRotation = 15
	checksumOffset   = 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// getSyndrome returns the XOR of the stored and the computed checksum of a block, which is zero if they match.
// Pebble's own comparison takes quadratic time after a mismatch.
func getSyndrome(block []byte) uint32 {
	size := len(block) - crc32.Size
	stored := bits.RotateLeft32(binary.LittleEndian.Uint32(block[size:])-checksumOffset, checksumRotation)
	return stored ^ crc32.Checksum(block[:size], castagnoliTable)
}

// correctFlippedBit inverts the one bit of block that makes its checksum match, and reports whether there is one.
func correctFlippedBit(block []byte) bool {
	invertBit := func(index int) { block[index/8] ^= 1 << (index % 8) }
	contentBitCount := 8 * (len(block) - crc32.Size)
	for index := contentBitCount; index < 8*len(block); index++ {
		if invertBit(index); getSyndrome(block) == 0 {
			return true
		}
		invertBit(index)
	}
	// A CRC is linear, so the syndrome of a flipped bit depends only on its distance from the end.
	syndrome, candidate := getSyndrome(block), uint32(1)
	for index := contentBitCount - 1; index >= 0; index-- {
		if candidate = candidate>>1 ^ candidate&1*crc32.Castagnoli; candidate == syndrome {
			invertBit(index)
			return true
		}
	}
	return false
}
