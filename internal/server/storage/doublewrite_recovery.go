package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// doublewriteBatch is a batch of which a doublewrite file has at least one intact sector.
type doublewriteBatch struct {
	size int
	// sectors starts with the batch's first sector, and ends with the file.
	sectors [][]byte
}

// doublewriteContent describes both doublewrite files.
type doublewriteContent struct {
	batches map[uint64]doublewriteBatch
	// syncedSequence precedes the first batch of a file, so the log had synced it.
	syncedSequence uint64
	// hasUnidentifiedBatch reports a file that starts with a batch whose sectors are all damaged.
	hasUnidentifiedBatch bool
}

// isDamagedSector is false for the zeros of a sector that was never written.
func isDamagedSector(sector []byte) bool {
	return !hasValidChecksum(sector) && [sectorSize]byte(sector) != [sectorSize]byte{}
}

func (c *doublewriteContent) addFile(content []byte) {
	sectors := slices.Collect(slices.Chunk(content[:len(content)/sectorSize*sectorSize], sectorSize))
	hasFirstBatch := false
	for index, sector := range sectors {
		sequence, firstIndex := binary.BigEndian.Uint64(sector), index-int(binary.BigEndian.Uint32(sector[12:]))
		if !hasValidChecksum(sector) || firstIndex < 0 {
			continue
		}
		c.batches[sequence] = doublewriteBatch{size: int(binary.BigEndian.Uint32(sector[8:])), sectors: sectors[firstIndex:]}
		if firstIndex == 0 {
			c.syncedSequence = max(c.syncedSequence, sequence-1)
			// A later sector may be the rest of an overwritten batch.
			hasFirstBatch = hasFirstBatch || index < minBatchSectorCount
		}
	}
	c.hasUnidentifiedBatch = c.hasUnidentifiedBatch || !hasFirstBatch && len(sectors) > 0 && isDamagedSector(sectors[0])
}

// decodeBatch returns nil for a batch that was not completely written, and so not acknowledged. isDamaged reports one
// that may have been.
func (c *doublewriteContent) decodeBatch(sequence uint64) (encoded []byte, isDamaged bool) {
	batch, exists := c.batches[sequence]
	if !exists {
		previous := c.batches[sequence-1]
		nextIndex := countSectors(previous.size)
		return nil, c.hasUnidentifiedBatch || nextIndex < len(previous.sectors) && isDamagedSector(previous.sectors[nextIndex])
	}
	sectorCount := countSectors(batch.size)
	if len(batch.sectors) < sectorCount {
		return nil, false
	}
	for _, sector := range batch.sectors[:sectorCount] {
		if isDamagedSector(sector) {
			isDamaged = true
		} else if binary.BigEndian.Uint64(sector) != sequence {
			return nil, false
		}
		encoded = append(encoded, sector[sectorHeaderSize:][:sectorPayloadSize]...)
	}
	return encoded[:batch.size], isDamaged
}

// loadMissingBatches sets missingBatches. It must follow checkContinuity.
func (s *Store) loadMissingBatches() error {
	content := doublewriteContent{batches: map[uint64]doublewriteBatch{}}
	for index := range doublewriteFileCount {
		fileContent, err := readWholeFile(s.fileSystem, s.getDoublewritePath(index))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		content.addFile(fileContent)
	}
	if err := s.checkSyncedSequence(content.syncedSequence); err != nil {
		return err
	}
	s.missingBatches = nil
	for sequence := s.lastSequence + 1; ; sequence++ {
		batch, isDamaged := content.decodeBatch(sequence)
		if isDamaged {
			return fmt.Errorf("it lacks batch %d, and a DOUBLEWRITE file is damaged at that position, so possibly %w", sequence, errLostData)
		}
		if batch == nil {
			return nil
		}
		s.missingBatches = append(s.missingBatches, batch)
	}
}

// commitMissingBatches is right whether the log was damaged or torn: the batches are the next ones in write order.
func (s *Store) commitMissingBatches() error {
	for index, encoded := range s.missingBatches {
		batch := s.database.NewBatch()
		if err := batch.SetRepr(encoded); err != nil {
			return err
		}
		if err := errors.Join(batch.Commit(&pebble.WriteOptions{Sync: index == len(s.missingBatches)-1}), batch.Close()); err != nil {
			return err
		}
		s.lastSequence++
	}
	s.missingBatches = nil
	return nil
}
