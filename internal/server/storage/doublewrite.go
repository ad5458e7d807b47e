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

// After a power loss, damage to the last synced batches of Pebble's log looks like a torn write. So each batch also goes to
// a doublewrite file, in which damage is certain to show, and a commit syncs only that file. The log is synced
// when the file is half full, and the other file then takes the next batches. See journal/one-sync-a-commit.md.
//
// A disk writes a sector atomically, so one with a wrong checksum is damaged, and not torn. Each has the sequence number
// of its batch (8 bytes), the batch's size (4), its own index in the batch (4), a part of the batch, and a checksum.
//
// Invariants:
//  1. The log has synced every batch that precedes the first one of a file.
//  2. Every sector that a batch overwrites, and the page after them, was synced with a valid checksum before. So zeros
//     or the end of the file at such a position are damage too.
//  3. A sync ends at a page boundary, so no later one writes a page that has an acknowledged batch which the log may lack.
const (
	doublewriteFileCount = 2
	sectorSize           = 512
	pageSize             = 4096
	sectorHeaderSize     = 16
	sectorPayloadSize    = sectorSize - sectorHeaderSize - crc32.Size
	// fillerSequence is in the sectors that belong to no batch.
	fillerSequence = 0
	// minBatchSectorCount lets a batch be identified after one of its sectors is damaged.
	minBatchSectorCount = 2
	// A doublewrite file has at most the reserve of the file system, divided by doublewriteReserveDivisor.
	doublewriteReserveDivisor = 16
	initialDoublewriteSize    = 1 << 20
	doublewriteBufferSize     = 128 * sectorSize
)

// doublewriteFile has only sectors that were synced with a valid checksum.
type doublewriteFile struct{ *linkedFile }

// doublewriter belongs to the writer goroutine.
type doublewriter struct {
	files        [doublewriteFileCount]doublewriteFile
	currentIndex int
	// offset is the position in the current file at which buffer starts.
	offset int64
	buffer []byte
	// hasOverflowed reports that the current file lacks a batch since the last sync.
	hasOverflowed bool
}

func countSectors(batchSize int) int {
	return max(minBatchSectorCount, (batchSize+sectorPayloadSize-1)/sectorPayloadSize)
}

func roundUpToPage(size int64) int64 { return (size + pageSize - 1) / pageSize * pageSize }

// appendSector appends the sector with the given index in a batch of batchSize bytes, which has the start of payload.
func appendSector(buffer []byte, sequence uint64, batchSize, index int, payload []byte) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, sectorSize)[:start+sectorSize-crc32.Size]
	sector := buffer[start:]
	binary.BigEndian.PutUint64(sector, sequence)
	binary.BigEndian.PutUint32(sector[8:], uint32(batchSize))
	binary.BigEndian.PutUint32(sector[12:], uint32(index))
	clear(sector[sectorHeaderSize+copy(sector[sectorHeaderSize:], payload):])
	return binary.LittleEndian.AppendUint32(buffer, computeBlockChecksum(sector))
}

var fillerSector = appendSector(nil, fillerSequence, 0, 0, nil)

func (s *Store) getDoublewritePath(index int) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprint("DOUBLEWRITE.", index))
}

// createDoublewriteFiles discards the batches of an earlier process, whose sequence numbers this one may use again.
// The position file must cover all batches, and must not require the doublewrite files.
func (s *Store) createDoublewriteFiles() error {
	s.freeSpace.measureLevel()
	for index := range s.doublewriter.files {
		file, err := s.fileSystem.Create(s.getDoublewritePath(index), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		created := &s.doublewriter.files[index]
		if created.linkedFile, err = newLinkedFile(s.fileSystem, s.getDoublewritePath(index), file); err != nil {
			return errors.Join(err, file.Close())
		}
		if err := created.growTo(max(pageSize, min(initialDoublewriteSize, s.getDoublewriteLimit()))); err != nil {
			return err
		}
	}
	if err := syncDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	return s.position.storeAndSync(s.lastSequence, true)
}

// getDoublewriteLimit returns the size to which a file may grow, which keeps it out of the last part of the reserve.
func (s *Store) getDoublewriteLimit() int64 {
	switch usage := s.freeSpace.usage.Load(); {
	case usage == nil:
		return reservedBytes / doublewriteReserveDivisor
	case s.freeSpace.computeLevel() > env.SpaceLow:
		return 0
	default:
		return int64(computeReserve(usage)/doublewriteReserveDivisor) / pageSize * pageSize
	}
}

// growTo appends and syncs filler sectors.
func (f *doublewriteFile) growTo(size int64) error {
	filler := slices.Repeat(fillerSector, doublewriteBufferSize/sectorSize)
	for offset := f.size; offset < size; offset += doublewriteBufferSize {
		if _, err := f.WriteAt(filler[:min(doublewriteBufferSize, size-offset)], offset); err != nil {
			return err
		}
	}
	return f.SyncData()
}

// appendBatch may grow the current file to maxFileSize. It sets hasOverflowed if that is too small.
func (d *doublewriter) appendBatch(sequence uint64, batch []byte, maxFileSize int64) error {
	file, sectorCount := &d.files[d.currentIndex], countSectors(len(batch))
	neededSize := roundUpToPage(d.offset+int64(len(d.buffer)+sectorCount*sectorSize)) + pageSize
	if d.hasOverflowed = d.hasOverflowed || neededSize > max(file.size, maxFileSize); d.hasOverflowed {
		return nil
	}
	if neededSize > file.size {
		if err := file.growTo(min(2*neededSize, maxFileSize)); err != nil {
			return err
		}
	}
	for index := range sectorCount {
		d.buffer = appendSector(d.buffer, sequence, len(batch), index, batch[min(index*sectorPayloadSize, len(batch)):])
		if len(d.buffer) == doublewriteBufferSize {
			if err := d.writeBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeBuffer pads the buffer to whole pages.
func (d *doublewriter) writeBuffer() error {
	for len(d.buffer)%pageSize != 0 {
		d.buffer = append(d.buffer, fillerSector...)
	}
	_, err := d.files[d.currentIndex].WriteAt(d.buffer, d.offset)
	d.buffer, d.offset = d.buffer[:0], d.offset+int64(len(d.buffer))
	return err
}

// commitAndSync returns once batch and all earlier ones are durable, in files whose damage the next start would detect.
func (s *Store) commitAndSync(batch *pebble.Batch) error {
	d := &s.doublewriter
	file := &d.files[d.currentIndex]
	if err := s.inventory.currentLog.Load().checkIfIdle(); err != nil {
		return err
	}
	if d.hasOverflowed {
		// The position file proves that the log has batch, so its sync must follow the log's.
		if err := batch.Commit(pebble.Sync); err != nil {
			return err
		}
		d.switchFiles()
		return s.position.storeAndSync(s.lastSequence, true)
	}
	if err := d.writeBuffer(); err != nil {
		return err
	}
	if d.offset < file.size/2 {
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		return file.SyncData()
	}
	syncResult := make(chan error, 1)
	go func() { syncResult <- file.SyncData() }()
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	d.switchFiles()
	return <-syncResult
}

// switchFiles requires that the log has synced every batch.
func (d *doublewriter) switchFiles() {
	d.currentIndex, d.offset, d.buffer, d.hasOverflowed = (d.currentIndex+1)%doublewriteFileCount, 0, d.buffer[:0], false
}

// closeDoublewriteFiles also deletes them if isLogSynced, so that damage to them cannot stop the next start.
func (s *Store) closeDoublewriteFiles(isLogSynced bool) (err error) {
	isDeleting := isLogSynced && s.doublewriter.files[0].linkedFile != nil
	if isDeleting {
		err = s.position.storeAndSync(s.lastSequence, false)
		isDeleting = err == nil
	}
	for _, file := range s.doublewriter.files {
		if file.linkedFile == nil {
			continue
		}
		if err = errors.Join(err, file.Close()); isDeleting {
			err = errors.Join(err, s.fileSystem.RemoveAll(file.path))
		}
	}
	return err
}
