package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
)

// doublewriteBatch is a batch of which a doublewrite file has at least one intact sector.
type doublewriteBatch struct {
	size int
	// fileContent is the whole file, in which the batch starts at offset.
	fileContent []byte
	offset      int
}

// doublewriteContent describes both doublewrite files.
type doublewriteContent struct {
	// isPrefilled is false for the files of format versions up to 6, which grow with their batches.
	isPrefilled bool
	batches     map[uint64]doublewriteBatch
	// syncedSequence precedes the first batch of a file, so the log had synced it.
	syncedSequence uint64
	// hasUnidentifiedBatch reports a file that may start with a batch whose sectors are all damaged.
	hasUnidentifiedBatch bool
}

// getSector returns the sector at offset, or nil if it is not intact. A sector that was never written is not damaged.
func (c *doublewriteContent) getSector(fileContent []byte, offset int) (sector []byte, isDamaged bool) {
	if offset+sectorSize > len(fileContent) {
		return nil, c.isPrefilled
	}
	if sector = fileContent[offset:][:sectorSize]; hasValidChecksum(sector) {
		return sector, false
	}
	return nil, c.isPrefilled || [sectorSize]byte(sector) != [sectorSize]byte{}
}

func (c *doublewriteContent) addFile(fileContent []byte) {
	_, hasUnidentifiedBatch := c.getSector(fileContent, 0)
	for offset := 0; offset < len(fileContent); offset += sectorSize {
		sector, _ := c.getSector(fileContent, offset)
		if sector == nil {
			continue
		}
		// A later sector may be the rest of an overwritten batch.
		hasUnidentifiedBatch = hasUnidentifiedBatch && offset >= minBatchSectorCount*sectorSize
		sequence, batchOffset := binary.BigEndian.Uint64(sector), offset-int(binary.BigEndian.Uint32(sector[12:]))*sectorSize
		if sequence == fillerSequence || batchOffset < 0 {
			continue
		}
		c.batches[sequence] = doublewriteBatch{size: int(binary.BigEndian.Uint32(sector[8:])), fileContent: fileContent, offset: batchOffset}
		if batchOffset == 0 {
			c.syncedSequence = max(c.syncedSequence, sequence-1)
		}
	}
	c.hasUnidentifiedBatch = c.hasUnidentifiedBatch || hasUnidentifiedBatch
}

// mayHideBatch reports damage at a position at which the batch with sequence, of which no sector is intact, could start.
func (c *doublewriteContent) mayHideBatch(sequence uint64) bool {
	var previousSequence uint64
	for candidate := range c.batches {
		if candidate < sequence {
			previousSequence = max(previousSequence, candidate)
		}
	}
	previous, exists := c.batches[previousSequence]
	if !exists || !c.isPrefilled && previousSequence != sequence-1 {
		return c.hasUnidentifiedBatch
	}
	end := previous.offset + countSectors(previous.size)*sectorSize
	_, isNextDamaged := c.getSector(previous.fileContent, end)
	_, isNextPageDamaged := c.getSector(previous.fileContent, int(roundUpToPage(int64(end))))
	return c.hasUnidentifiedBatch || isNextDamaged || c.isPrefilled && isNextPageDamaged
}

// hasSyncAfter reports that a sync has completed after the batch with sequence. Only a sync pads a page, so a batch that
// does not directly follow its predecessor was written after one.
func (c *doublewriteContent) hasSyncAfter(sequence uint64) bool {
	for candidate, batch := range c.batches {
		if next, exists := c.batches[candidate+1]; c.isPrefilled && exists && candidate >= sequence && next.offset != batch.offset+countSectors(batch.size)*sectorSize {
			return true
		}
	}
	return false
}

// decodeBatch returns nil for a batch that was not completely written, and so not acknowledged. isDamaged reports one
// that may have been.
func (c *doublewriteContent) decodeBatch(sequence uint64) (encoded []byte, isDamaged bool) {
	batch, exists := c.batches[sequence]
	if !exists {
		return nil, c.mayHideBatch(sequence)
	}
	for index := range countSectors(batch.size) {
		switch sector, isSectorDamaged := c.getSector(batch.fileContent, batch.offset+index*sectorSize); {
		case isSectorDamaged:
			isDamaged = true
		case sector == nil || binary.BigEndian.Uint64(sector) != sequence:
			return nil, false
		default:
			encoded = append(encoded, sector[sectorHeaderSize:][:sectorPayloadSize]...)
		}
	}
	if isDamaged {
		return nil, true
	}
	return encoded[:batch.size], false
}

// loadMissingBatches sets missingBatches. It must follow checkContinuity.
func (s *Store) loadMissingBatches(isPrefilled bool) error {
	content := doublewriteContent{isPrefilled: isPrefilled, batches: map[uint64]doublewriteBatch{}}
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
		if isDamaged || batch == nil && content.hasSyncAfter(sequence) {
			return fmt.Errorf("it lacks batch %d, and a DOUBLEWRITE file is missing or damaged at that position, so possibly %w", sequence, errLostData)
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
