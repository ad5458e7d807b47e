package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	positionFileName = "SYNCED"
	// firstPositionFormat is the first FormatVersion whose directories have the position file.
	firstPositionFormat = 3
	// needsDoublewriteMark replaces the leading zero of the sequence number while the doublewrite files must exist.
	needsDoublewriteMark = 'D'
)

// syncedPosition stores the sequence number of a synced batch outside the database. Pebble takes a log that
// is damaged, truncated or deleted for one whose end was never synced, and opens without those batches.
//
// It is never ahead of the log, and is exact after Close. While the store is open, the doublewrite files cover the later batches.
type syncedPosition struct{ file *linkedFile }

// encodePosition has a constant size within one sector, so an overwrite is atomic.
func encodePosition(sequence uint64, needsDoublewrite bool) []byte {
	line := fmt.Appendf(nil, "%020d", sequence)
	if needsDoublewrite {
		line[0] = needsDoublewriteMark
	}
	return appendChecksum(line)
}

func (s *Store) getPositionPath() string { return s.fileSystem.PathJoin(s.directory, positionFileName) }

// checkSyncedPosition must follow checkContinuity. needsDoublewrite means that the last process had prefilled the
// doublewrite files, and did not close the store.
func (s *Store) checkSyncedPosition() (needsDoublewrite bool, err error) {
	content, err := readSmallFile(s.fileSystem, s.getPositionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("its %s file is missing", positionFileName)
	} else if err != nil {
		return false, err
	}
	line, _, _ := bytes.Cut(content, []byte("\n"))
	digits, needsDoublewrite := bytes.CutPrefix(line, []byte{needsDoublewriteMark})
	sequence, err := strconv.ParseUint(string(digits), 10, 64)
	if err != nil || !bytes.Equal(content, encodePosition(sequence, needsDoublewrite)) {
		return false, fmt.Errorf("the checksum of the %s file does not match", positionFileName)
	}
	return needsDoublewrite, s.checkSyncedSequence(sequence)
}

func (s *Store) checkSyncedSequence(sequence uint64) error {
	if s.lastSequence < sequence {
		return fmt.Errorf("it has %d of the %d batches that were synced, so %w", s.lastSequence, sequence, errLostData)
	}
	return nil
}

// openSyncedPosition creates or updates the position file. Every batch must be synced.
func (s *Store) openSyncedPosition() error {
	file, err := s.fileSystem.OpenReadWrite(s.getPositionPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if s.position.file, err = newLinkedFile(s.fileSystem, s.getPositionPath(), file); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := s.position.storeAndSync(s.lastSequence, false); err != nil {
		return err
	}
	return syncDirectory(s.fileSystem, s.directory)
}

func (p *syncedPosition) storeAndSync(sequence uint64, needsDoublewrite bool) error {
	if _, err := p.file.WriteAt(encodePosition(sequence, needsDoublewrite), 0); err != nil {
		return err
	}
	return p.file.SyncData()
}

func (p *syncedPosition) closeFile() error {
	if p.file == nil {
		return nil
	}
	return p.file.Close()
}
