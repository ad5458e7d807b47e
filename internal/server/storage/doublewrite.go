package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// After a power loss, damage to the last synced batches of the log looks like a torn write. So each batch also goes to
// a doublewrite file, which is synced in parallel with the log. Two files alternate at each sync, so one always has the
// batches of the last complete sync. See journal/bug-log-damage-after-power-loss.md.
//
// A disk writes a sector atomically, so one with a wrong checksum is damaged, and not torn. Each has the sequence number
// of its batch (8 bytes), the batch's size (4), its own index in the batch (4), a part of the batch, and a checksum.
const (
	doublewriteFileCount = 2
	sectorSize           = 512
	sectorHeaderSize     = 16
	sectorPayloadSize    = sectorSize - sectorHeaderSize - crc32.Size
	// minBatchSectorCount lets a batch be identified after one of its sectors is damaged.
	minBatchSectorCount = 2
	// A doublewrite file has at most the reserve of the file system, divided by doublewriteReserveDivisor.
	doublewriteReserveDivisor = 16
	doublewriteBufferSize     = 128 * sectorSize
)

// doublewriter belongs to the writer goroutine.
type doublewriter struct {
	files        [doublewriteFileCount]vfs.File
	fileSizes    [doublewriteFileCount]int64
	currentIndex int
	offset       int64
	// hasOverflowed reports that the current file lacks a batch since the last sync.
	hasOverflowed bool
	buffer        []byte
}

func countSectors(batchSize int) int {
	return max(minBatchSectorCount, (batchSize+sectorPayloadSize-1)/sectorPayloadSize)
}

func (s *Store) getDoublewritePath(index int) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprint("DOUBLEWRITE.", index))
}

// createDoublewriteFiles discards the batches of an earlier process, whose sequence numbers this one may use again.
// The caller syncs the directory.
func (s *Store) createDoublewriteFiles() error {
	for index := range s.doublewriter.files {
		file, err := s.fileSystem.Create(s.getDoublewritePath(index), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.doublewriter.files[index] = file
	}
	return nil
}

// getDoublewriteLimit lets no file grow into the last part of the reserve.
func (s *Store) getDoublewriteLimit() int64 {
	switch usage := s.freeSpace.usage.Load(); {
	case usage == nil:
		return reservedBytes / doublewriteReserveDivisor
	case s.freeSpace.computeLevel() > env.SpaceLow:
		return s.doublewriter.fileSizes[s.doublewriter.currentIndex]
	default:
		return int64(computeReserve(usage) / doublewriteReserveDivisor)
	}
}

func (d *doublewriter) appendBatch(sequence uint64, batch []byte, maxFileSize int64) error {
	sectorCount, remaining := countSectors(len(batch)), batch
	if d.hasOverflowed = d.hasOverflowed || d.offset+int64(sectorCount)*sectorSize > maxFileSize; d.hasOverflowed {
		return nil
	}
	for index := range sectorCount {
		start := len(d.buffer)
		d.buffer = slices.Grow(d.buffer, sectorSize)[:start+sectorSize-crc32.Size]
		sector := d.buffer[start:]
		clear(sector)
		binary.BigEndian.PutUint64(sector, sequence)
		binary.BigEndian.PutUint32(sector[8:], uint32(len(batch)))
		binary.BigEndian.PutUint32(sector[12:], uint32(index))
		remaining = remaining[copy(sector[sectorHeaderSize:], remaining):]
		d.buffer = binary.LittleEndian.AppendUint32(d.buffer, computeBlockChecksum(sector))
		if size := len(d.buffer); size == doublewriteBufferSize || index == sectorCount-1 {
			if _, err := d.files[d.currentIndex].WriteAt(d.buffer, d.offset); err != nil {
				return err
			}
			d.buffer, d.offset = d.buffer[:0], d.offset+int64(size)
		}
	}
	d.fileSizes[d.currentIndex] = max(d.fileSizes[d.currentIndex], d.offset)
	return nil
}

// commitAndSync returns once the log has batch, and another file proves that. After an overflow, that is the position
// file, whose sync must follow the log's.
func (s *Store) commitAndSync(batch *pebble.Batch) error {
	d, syncResult := &s.doublewriter, make(chan error, 1)
	file, finishSync := d.files[d.currentIndex], s.position.file.SyncData
	if !d.hasOverflowed {
		go func() { syncResult <- file.SyncData() }()
		finishSync = func() error { return <-syncResult }
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	if err := s.position.storeSequence(s.lastSequence); err != nil {
		return err
	}
	d.currentIndex, d.offset, d.hasOverflowed = (d.currentIndex+1)%doublewriteFileCount, 0, false
	return finishSync()
}

// closeDoublewriteFiles also deletes them if isPositionSynced, so that damage to them cannot stop the next start.
func (s *Store) closeDoublewriteFiles(isPositionSynced bool) (err error) {
	for index, file := range s.doublewriter.files {
		if file == nil {
			continue
		}
		if err = errors.Join(err, file.Close()); isPositionSynced {
			err = errors.Join(err, s.fileSystem.RemoveAll(s.getDoublewritePath(index)))
		}
	}
	return err
}
