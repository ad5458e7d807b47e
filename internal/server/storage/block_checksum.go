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

func computeBlockChecksum(content []byte) uint32 {
	return maskChecksum(crc32.Checksum(content, castagnoliTable))
}

func maskChecksum(checksum uint32) uint32 {
	return bits.RotateLeft32(checksum, -checksumRotation) + checksumOffset
}

// hasValidChecksum takes a block with its trailer. Pebble's own comparison takes quadratic time after a mismatch.
func hasValidChecksum(block []byte) bool {
	size := len(block) - crc32.Size
	return binary.LittleEndian.Uint32(block[size:]) == computeBlockChecksum(block[:size])
}
