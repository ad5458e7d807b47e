package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// getSmallFiles returns IDENTITY, SYNCED and the doublewrite files. It is safe on any goroutine.
func (s *Store) getSmallFiles() []*linkedFile { return *s.smallFiles.Load() }

// startSmallFiles follows the write of the identity file. The position file must cover all batches.
func (s *Store) startSmallFiles() error {
	identityFile, err := linkConstantFile(s.fileSystem, s.fileSystem.PathJoin(s.directory, identityFileName))
	if err == nil {
		err = s.createDoublewriteFiles()
	}
	if err == nil {
		s.smallFiles.Store(&[]*linkedFile{identityFile, s.position.file, s.doublewriter.files[0].linkedFile, s.doublewriter.files[1].linkedFile})
	}
	return err
}

// scrubSmallFiles has the writer replace all small files if one is damaged, and waits for that.
func (s *Store) scrubSmallFiles() {
	for _, file := range s.getSmallFiles() {
		if file.isIntact() {
			continue
		}
		s.logger.Error("a database file is damaged", "path", file.path)
		rewritten := make(chan struct{})
		// The probe first stops a node whose files were overwritten, which a repair would hide.
		s.writes.add(writeRequest{isProbe: true, rewritesSmallFiles: true, onDurable: func() { close(rewritten) }})
		s.writes.wakeWorker()
		select {
		case <-rewritten:
		case <-s.reclaimer.lifetime.Done():
		}
		return
	}
}

// rewriteSmallFiles belongs to the writer goroutine. It takes the steps of a stop and of a start, so a crash is safe at each.
func (s *Store) rewriteSmallFiles() error {
	if err := s.database.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	err := errors.Join(s.position.closeFile(), s.openSyncedPosition())
	if err == nil {
		err = s.closeDoublewriteFiles(true)
		s.doublewriter = doublewriter{}
	}
	if err == nil {
		err = writeIdentity(s.fileSystem, s.directory, s.identity)
	}
	if err != nil {
		return err
	}
	return s.startSmallFiles()
}
