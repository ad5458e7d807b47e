package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A log consists of blocks of chunks. A chunk's header has a checksum (4 bytes), the payload size (2), the type (1),
// the log's number (4) and a sync offset (8). Pebble's own reader takes any invalid chunk for the end of the log.
const (
	logBlockSize         = 32 << 10
	chunkTypeOffset      = 6
	chunkLogNumberOffset = 7
	chunkHeaderSize      = 19
	chunkTypes           = shortChunkTypes + "\x09\x0a\x0b\x0c"
	// The chunks of a database's first log have no sync offset.
	shortChunkHeaderSize = 11
	shortChunkTypes      = "\x05\x06\x07\x08"
	// logTrailerPrefix and the next log's number end a log that was closed.
	logTrailerPrefix = "\x00\x00\x00\x00\x00\x00\x05"
	// A manifest record can start with these fields, in this order.
	manifestComparerTag, manifestLogNumberTag = 1, 2
)

var errInvalidNewestLog = fmt.Errorf("its newest log is missing or has an invalid record, so %w. "+
	"If the node has crashed or lost power, and its disk is intact, start and stop the previous release once instead. "+
	"That may drop acknowledged writes, so the directory then counts as an old disk: see Bounds in docs/guarantees.md", errLostData)

// checkNewestLog replaces checkSyncedPosition in a directory from before firstPositionFormat. It accepts a log that
// a kill or a power loss can have left, and so also any damage with the same result.
func (s *Store) checkNewestLog() error {
	logs, err := wal.Scan(wal.Dir{FS: s.fileSystem, Dirname: s.getDatabasePath()})
	if err != nil {
		return err
	}
	if logNumber, manifestNumber := s.readUnflushedLogNumber(); len(logs) == 0 || uint64(logs[len(logs)-1].Num) < logNumber {
		if s.isOpenInterrupted() && !s.hasFullManifest(manifestNumber) {
			return nil
		}
		return errInvalidNewestLog
	}
	newest := logs[len(logs)-1]
	_, path := newest.SegmentLocation(0)
	content, err := readWholeFile(s.fileSystem, path)
	if err != nil {
		return err
	}
	if isLogDamaged(content, uint32(newest.Num)) {
		return errInvalidNewestLog
	}
	return nil
}

// readUnflushedLogNumber returns the number of the oldest log that the manifest needs, and that of the manifest.
// pebble.Open reports any error.
func (s *Store) readUnflushedLogNumber() (logNumber, manifestNumber uint64) {
	description, err := pebble.Peek(s.getDatabasePath(), s.fileSystem)
	if err != nil {
		return 0, 0
	}
	content, _ := readWholeFile(s.fileSystem, description.ManifestFilename)
	records := record.NewReader(bytes.NewReader(content), 0)
	for reader, err := records.Next(); err == nil; reader, err = records.Next() {
		edit, _ := io.ReadAll(reader)
		edit = bytes.TrimPrefix(edit, append([]byte{manifestComparerTag, byte(len(pebble.DefaultComparer.Name))}, pebble.DefaultComparer.Name...))
		if field, hasLogNumber := bytes.CutPrefix(edit, []byte{manifestLogNumberTag}); hasLogNumber {
			logNumber, _ = binary.Uvarint(field)
		}
	}
	return logNumber, parseFileNumber(s.fileSystem.PathBase(description.ManifestFilename), manifestPrefix)
}

// hasChunkHeader reports that content starts with a chunk type and logNumber at their offsets.
func hasChunkHeader(content []byte, logNumber uint32) bool {
	return len(content) >= chunkLogNumberOffset+4 && binary.LittleEndian.Uint32(content[chunkLogNumberOffset:]) == logNumber &&
		slices.Contains([]byte(chunkTypes), content[chunkTypeOffset])
}

func getChunkHeaderSize(chunk []byte) int {
	if slices.Contains([]byte(shortChunkTypes), chunk[chunkTypeOffset]) {
		return shortChunkHeaderSize
	}
	return chunkHeaderSize
}

func getDeclaredChunkSize(chunk []byte) int {
	return getChunkHeaderSize(chunk) + int(binary.LittleEndian.Uint16(chunk[crc32.Size:]))
}

// getChunkSize returns the size of the intact chunk of logNumber at the start of content, or zero.
func getChunkSize(content []byte, logNumber uint32) int {
	if !hasChunkHeader(content, logNumber) {
		return 0
	}
	size := getDeclaredChunkSize(content)
	if size > len(content) || binary.LittleEndian.Uint32(content) != computeBlockChecksum(content[chunkTypeOffset:size]) {
		return 0
	}
	return size
}

// isLogDamaged reports data after the last readable chunk that neither a torn write nor the reuse of the file explains.
func isLogDamaged(content []byte, logNumber uint32) bool {
	offset := 0
	for size := getChunkSize(content, logNumber); size > 0; size = getChunkSize(content[offset:], logNumber) {
		headerSize := getChunkHeaderSize(content[offset:])
		offset += size
		if paddingSize := logBlockSize - offset%logBlockSize; paddingSize < headerSize {
			offset = min(offset+paddingSize, len(content))
		}
	}
	tail := content[offset:]
	if trailerOffset := bytes.Index(tail, binary.LittleEndian.AppendUint32([]byte(logTrailerPrefix), logNumber+1)); trailerOffset >= 0 {
		return trailerOffset > 0
	}
	return !mayBeTorn(content, offset, logNumber) || hasFlippedBit(tail, logNumber)
}
