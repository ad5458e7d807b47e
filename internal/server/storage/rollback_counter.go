package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	counterFileName = "COUNTER"
	// counterInterval bounds the age of a snapshot that can go unnoticed after a crash.
	counterInterval = 5 * time.Second
)

// rollbackCounter detects a data directory that has gone back to an earlier state, by a count that is also in a file outside it.
//
// The outside count is written only once the inside one is synced, so no crash leaves it ahead. An outside file that is
// missing, damaged or old only detects less. See journal/rollback-counter.md.
type rollbackCounter struct {
	fileSystem             vfs.FS
	directory, outsidePath string
	// owner starts both files, so that the file of an earlier node at the same path means nothing.
	owner string
	count uint64
}

// loadRollbackCounter also reports whether the directory is behind the outside file.
func loadRollbackCounter(fileSystem vfs.FS, directory, outsidePath string, owner Owner) (_ *rollbackCounter, isBehind bool, _ error) {
	c := &rollbackCounter{fileSystem: fileSystem, directory: directory, outsidePath: outsidePath, owner: fmt.Sprintf("%x %05d", owner.ClusterID, owner.NodeID)}
	// An unreadable outside file is no evidence.
	outside, _ := c.readCount(outsidePath)
	inside, err := c.readCount(fileSystem.PathJoin(directory, counterFileName))
	c.count = max(inside, outside)
	return c, inside < outside, err
}

// encodeCount has a fixed size within one sector, so an update is atomic and needs no free space.
func (c *rollbackCounter) encodeCount(count uint64) []byte {
	return appendChecksum(fmt.Appendf(nil, "%s %020d", c.owner, count))
}

// readCount returns zero for a file that is missing, damaged or of another owner.
func (c *rollbackCounter) readCount(path string) (count uint64, _ error) {
	content, err := readSmallFile(c.fileSystem, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(content), c.owner+" %d", &count); err == nil && bytes.HasPrefix(content, c.encodeCount(count)) {
		return count, nil
	}
	return 0, nil
}

func (c *rollbackCounter) writeCount(path string, needsSync bool) error {
	file, err := c.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(c.encodeCount(c.count), 0); err == nil && needsSync {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// advanceCount needs mayCreateFile until it has succeeded once.
func (c *rollbackCounter) advanceCount(mayCreateFile bool) error {
	c.count++
	err := c.writeCount(c.fileSystem.PathJoin(c.directory, counterFileName), true)
	if err == nil && mayCreateFile {
		err = syncDirectory(c.fileSystem, c.directory)
	}
	if err != nil {
		return err
	}
	return c.writeCount(c.outsidePath, mayCreateFile)
}

// advanceRollbackCounter logs the first of a series of errors. The node can run without the counter.
func (s *Store) advanceRollbackCounter(previous error, isFirst bool) error {
	err := s.counter.advanceCount(isFirst || previous != nil)
	if err != nil && previous == nil {
		s.logger.Warn("could not update the counter that detects an old data directory", "error", err)
	}
	return err
}

// runRollbackCounter advances the counter at the start, in each counterInterval and at the end.
func (s *Store) runRollbackCounter() {
	ticker := time.NewTicker(counterInterval)
	defer ticker.Stop()
	err := s.advanceRollbackCounter(nil, true)
	for isOpen := true; isOpen; {
		select {
		case <-ticker.C:
		case <-s.reclaimer.lifetime.Done():
			isOpen = false
		}
		// After a failure, another program may have replaced the directory.
		if s.GetFailure() != nil {
			return
		}
		err = s.advanceRollbackCounter(err, false)
	}
}

// WasRolledBack reports that Open found an earlier state of the directory, and has given it a new disk ID.
func (s *Store) WasRolledBack() bool { return s.wasRolledBack }
