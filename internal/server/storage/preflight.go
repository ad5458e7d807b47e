package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// checkBatches returns an error if the open database, in a directory of formatVersion, lacks a synced batch.
func (s *Store) checkBatches(formatVersion int) error {
	if err := s.checkContinuity(); err != nil || formatVersion < firstPositionFormat {
		return err
	}
	needsDoublewrite, err := s.checkSyncedPosition()
	if err != nil {
		return err
	}
	return s.loadMissingBatches(needsDoublewrite)
}

// checkBatchesReadOnly is checkBatches without any change to the directory. A writable pebble.Open deletes the logs
// and every table that the manifest lacks, after which restoring the damaged file would recover nothing.
//
// Errors of Pebble itself are left to the writable open, which reports them or repairs the table.
func (s *Store) checkBatchesReadOnly(formatVersion int) (err error) {
	if formatVersion < firstPositionFormat {
		if err := s.checkNewestLog(); err != nil {
			return err
		}
	}
	options := s.newPebbleOptions()
	options.ReadOnly, options.FS = true, emptyOptionsFileSystem{s.fileSystem}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	if database, openErr := pebble.Open(s.getDatabasePath(), options); openErr == nil {
		s.database = database
		if checkErr := s.checkBatches(formatVersion); errors.Is(checkErr, errLostData) {
			err = checkErr
		}
		s.database, s.lastSequence = nil, 0
		err = errors.Join(err, database.Close())
	}
	return err
}
