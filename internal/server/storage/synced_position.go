package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	positionFileName = "SYNCED"
	// firstPositionFormat is the first FormatVersion whose directories have the position file.
	firstPositionFormat = 3
	positionSyncDelay   = time.Second
)

// syncedPosition stores the sequence number of the last synced batch outside the database. Pebble takes a log that
// is damaged, truncated or deleted for one whose end was never synced, and opens without those batches.
//
// The file is overwritten after each sync of the log and before its callbacks. So it is never ahead of the log,
// and is exact after the process is killed. A power loss can set it back by about positionSyncDelay, which the
// doublewrite files cover.
type syncedPosition struct {
	file vfs.File
	// syncSignal has a value while a sync of file is due.
	syncSignal chan struct{}
}

// encodePosition has a constant size within one sector, so an overwrite is atomic.
func encodePosition(sequence uint64) []byte {
	return appendChecksum(fmt.Appendf(nil, "%020d", sequence))
}

func (s *Store) getPositionPath() string { return s.fileSystem.PathJoin(s.directory, positionFileName) }

// checkSyncedPosition must follow checkContinuity.
func (s *Store) checkSyncedPosition() error {
	content, err := readSmallFile(s.fileSystem, s.getPositionPath())
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("its %s file is missing", positionFileName)
	} else if err != nil {
		return err
	}
	line, _, _ := bytes.Cut(content, []byte("\n"))
	sequence, err := strconv.ParseUint(string(line), 10, 64)
	if err != nil || !bytes.Equal(content, encodePosition(sequence)) {
		return fmt.Errorf("the checksum of the %s file does not match", positionFileName)
	}
	return s.checkSyncedSequence(sequence)
}

func (s *Store) checkSyncedSequence(sequence uint64) error {
	if s.lastSequence < sequence {
		return fmt.Errorf("it has %d of the %d batches that were synced, so %w", s.lastSequence, sequence, errLostData)
	}
	return nil
}

// openSyncedPosition creates or updates the position file, and empties the doublewrite files. Every batch must be synced.
func (s *Store) openSyncedPosition() (err error) {
	if s.position.file, err = s.fileSystem.OpenReadWrite(s.getPositionPath(), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := s.position.storeSequence(s.lastSequence); err != nil {
		return err
	}
	s.position.syncSignal = make(chan struct{}, 1)
	if err := s.position.file.Sync(); err != nil {
		return err
	}
	return errors.Join(s.createDoublewriteFiles(), syncDirectory(s.fileSystem, s.directory))
}

func (p *syncedPosition) storeSequence(sequence uint64) error {
	_, err := p.file.WriteAt(encodePosition(sequence), 0)
	sendSignal(p.syncSignal)
	return err
}

// sendSignal does nothing if signal is full or nil.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// runPositionSyncer keeps a second fsync off the path of each commit.
func (s *Store) runPositionSyncer() {
	ctx := s.reclaimer.lifetime
	for waitForValue(ctx, s.position.syncSignal) && waitForValue(ctx, time.After(positionSyncDelay)) {
		if err := s.position.file.SyncData(); err != nil {
			s.failure.fail(describeRuntimeError(err))
			return
		}
	}
}

func (p *syncedPosition) closeFile() error {
	if p.file == nil {
		return nil
	}
	return errors.Join(p.file.SyncData(), p.file.Close())
}
