package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// counterInterval bounds the age of a snapshot that can go unnoticed after a crash.
	counterInterval = 5 * time.Second
	// counterCloseTimeout bounds the time for which Close waits for the counter file after a failure.
	counterCloseTimeout = 5 * time.Second
	// counterDiskCount keeps the counter file within one sector.
	counterDiskCount = 24
)

// rollbackCounter detects a data directory that has gone back to an earlier state, by a file outside it.
//
// The file has the sequence number of a batch that was synced before, so neither a crash nor a move leaves it ahead of an intact
// directory. A file that is missing, damaged or old only detects less. See journal/rollback-counter.md.
type rollbackCounter struct {
	fileSystem vfs.FS
	path       string
	// owner starts the file, so that the file of an earlier node at the same path means nothing.
	owner string
	// sequence belongs to diskIDs[0]. The other elements are the node's earlier disks, newest first, or zero.
	sequence uint64
	diskIDs  [counterDiskCount]wire.DiskID
	// mayReplaceDisk is set by RetireEarlierDisk.
	mayReplaceDisk atomic.Bool
	wakeSignal     chan struct{}
	// stopped is closed when runRollbackCounter has returned.
	stopped chan struct{}
}

// loadRollbackCounter returns a counter without disks if the file is unreadable, damaged or of another owner.
func loadRollbackCounter(fileSystem vfs.FS, path string, owner Owner) *rollbackCounter {
	c := &rollbackCounter{
		fileSystem: fileSystem, path: path, owner: fmt.Sprintf("%x %05d", owner.ClusterID, owner.NodeID),
		wakeSignal: make(chan struct{}, 1), stopped: make(chan struct{}),
	}
	content, err := readSmallFile(fileSystem, path)
	reader := bytes.NewReader(content)
	if err == nil {
		_, err = fmt.Fscanf(reader, c.owner+" %d", &c.sequence)
	}
	for index := 0; err == nil && index < counterDiskCount; index++ {
		_, err = fmt.Fscanf(reader, " %x", &c.diskIDs[index])
	}
	if err != nil || !bytes.HasPrefix(content, c.encodeFile()) {
		clear(c.diskIDs[:])
	}
	return c
}

// encodeFile has a fixed size within one sector, so an update is atomic and needs no free space.
func (c *rollbackCounter) encodeFile() []byte {
	line := fmt.Appendf(nil, "%s %020d", c.owner, c.sequence)
	for _, diskID := range c.diskIDs {
		line = fmt.Appendf(line, " %016x", uint64(diskID))
	}
	return appendChecksum(line)
}

// isAheadOf is false for an unknown diskID: a program without the counter may have created that disk.
func (c *rollbackCounter) isAheadOf(diskID wire.DiskID, sequence uint64) bool {
	index := slices.Index(c.diskIDs[:], diskID)
	return index > 0 || index == 0 && sequence < c.sequence
}

// writeFile needs mayCreateFile until it has succeeded once.
func (c *rollbackCounter) writeFile(diskID wire.DiskID, sequence uint64, mayCreateFile bool) error {
	if c.diskIDs[0] != diskID {
		if c.diskIDs[0] != 0 && !c.mayReplaceDisk.Load() {
			return nil
		}
		copy(c.diskIDs[1:], c.diskIDs[:])
	}
	c.diskIDs[0], c.sequence = diskID, sequence
	file, err := c.fileSystem.OpenReadWrite(c.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(c.encodeFile(), 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil || !mayCreateFile {
		return err
	}
	return syncDirectory(c.fileSystem, c.fileSystem.PathDir(c.path))
}

// waitUntilStopped returns after counterCloseTimeout at the latest, because the file's volume may hang.
func (c *rollbackCounter) waitUntilStopped() {
	select {
	case <-c.stopped:
	case <-time.After(counterCloseTimeout):
	}
}

// resetOldDisk must precede the new disk ID in the identity file. It adds no batch, so a start that is interrupted
// in between detects the old directory again.
func (s *Store) resetOldDisk(options Options) error {
	s.logger.Warn("the data directory is older than the one that this node last used, so it counts as a new disk", "directory", s.directory, "counter_file", options.CounterFile)
	return s.database.Delete([]byte(options.RefilledKey), pebble.Sync)
}

// RetireEarlierDisk makes the node's previous directory old. Until then that one can return, as after a start on an unmounted volume.
// It does not wait, and is safe on any goroutine.
func (s *Store) RetireEarlierDisk() {
	if s.counter != nil {
		s.counter.mayReplaceDisk.Store(true)
		sendSignal(s.counter.wakeSignal)
	}
}

// runRollbackCounter writes the counter file at the start, in each counterInterval, and after the last onDurable.
// It logs the first of a series of errors, and the node runs on without the file.
func (s *Store) runRollbackCounter() {
	defer close(s.counter.stopped)
	ticker := time.NewTicker(counterInterval)
	defer ticker.Stop()
	var previous error
	for isFirst, isLast := true, false; ; isFirst = false {
		err := s.counter.writeFile(s.diskID, s.syncedSequence.Load(), isFirst || previous != nil)
		if err != nil && previous == nil {
			s.logger.Warn("could not update the counter that detects an old data directory", "error", err)
		}
		if previous = err; isLast {
			return
		}
		select {
		case <-ticker.C:
		case <-s.counter.wakeSignal:
		case <-s.writerStopped:
			isLast = true
		case <-s.Failed():
			isLast = true
		}
	}
}
