package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// store is the only writer of an archive, and is safe for concurrent use. After any error it refuses all changes, because
// a failed write or sync leaves a file in an unknown state. The caller then opens it again, as after a crash.
type store struct {
	directory string

	mutex sync.Mutex
	// pending includes the changes since the last commit.
	pending, committed manifest
	// active is nil unless the last period continues.
	active  *segmentWriter
	failure error
}

// openStore discards what the manifest does not cover. The caller has claimed directory.
func openStore(directory string) (*store, error) {
	loaded, err := loadManifest(directory)
	if err != nil {
		return nil, err
	}
	s := &store{directory: directory, pending: loaded, committed: loaded.clone()}
	backup.RemoveAbandonedDirectories(directory)
	isListed := loaded.collectNames()
	if err := removeDataFiles(directory, func(name string) bool { return !isListed[name] }); err != nil || loaded.Cursor == "" {
		return s, err
	}
	err = s.resumeActiveSegment()
	if isDataLoss(err) {
		err = s.endPeriod(err.Error())
	}
	return s, err
}

func (s *store) resumeActiveSegment() error {
	last := s.pending.getLastPeriod()
	segment := s.pending.newSegmentFile(s.directory, last.LastSegment)
	// A copy of a running archive can have an index of a later state than its manifest.
	if err := removeFile(segment.path + indexSuffix); err != nil {
		return err
	}
	file, err := os.OpenFile(segment.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if s.active, err = resumeSegment(file, segment.identity, last.LastSize); err != nil {
		s.active = nil
		return errors.Join(fmt.Errorf("read %q: %w", segment.path, err), file.Close())
	}
	return nil
}

func (s *store) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeActiveSegment()
	s.failure = os.ErrClosed
}

func (s *store) closeActiveSegment() {
	if s.active != nil {
		_ = s.active.file.Close() // All that the manifest covers is synced.
		s.active = nil
	}
}

// getManifest returns the committed state.
func (s *store) getManifest() manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed.clone()
}

func (s *store) applyUpdate(update func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = update()
	}
	return s.failure
}

func (s *store) commit() error { return s.applyUpdate(s.commitLocked) }

func (s *store) commitLocked() error {
	if s.active != nil {
		if err := s.active.flushFrame(); err != nil {
			return err
		}
		if last := s.pending.getLastPeriod(); last.LastSize != s.active.output.GetOffset() {
			if err := s.active.file.Sync(); err != nil {
				return err
			}
			last.LastSize = s.active.output.GetOffset()
		}
	}
	return s.saveManifest(s.pending)
}

func (s *store) saveManifest(saved manifest) error {
	err := saveDocument(filepath.Join(s.directory, manifestName), saved)
	if err == nil {
		s.committed = saved.clone()
	}
	return err
}

// startPeriod follows a gap, or creates the first period.
func (s *store) startPeriod(cursor string, startedAt time.Time) error {
	return s.applyUpdate(func() error {
		number := 1
		if len(s.pending.Periods) > 0 {
			number = s.pending.getLastPeriod().LastSegment + 1
		}
		s.pending.Cursor = cursor
		s.pending.Periods = append(s.pending.Periods, period{StartedAt: startedAt, CompleteUntil: startedAt, FirstSegment: number})
		return s.createSegment(number)
	})
}

// endPeriod records the start of a gap.
func (s *store) endPeriod(cause string) error {
	return s.applyUpdate(func() error {
		s.pending.Cursor, s.pending.getLastPeriod().EndCause = "", cause
		defer s.closeActiveSegment()
		return s.commitLocked()
	})
}

func (s *store) createSegment(number int) error {
	last, segment := s.pending.getLastPeriod(), s.pending.newSegmentFile(s.directory, number)
	file, err := os.OpenFile(segment.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	s.active, err = newSegmentWriter(file, segmentHeader{Identity: segment.identity, CompleteUntil: last.CompleteUntil})
	if err = errors.Join(err, config.SyncParentDirectory(segment.path)); err != nil {
		return err
	}
	last.LastSegment, last.LastSize = number, 0
	return s.commitLocked()
}

// startSegment ends the active segment, and returns the number of the next.
func (s *store) startSegment() (number int, err error) {
	err = s.applyUpdate(func() error {
		number = s.pending.getLastPeriod().LastSegment + 1
		return s.replaceActiveSegment()
	})
	return number, err
}

func (s *store) replaceActiveSegment() error {
	err := s.active.writeEnd()
	if err == nil {
		err = s.active.file.Sync()
	}
	if err != nil {
		return err
	}
	s.closeActiveSegment()
	return s.createSegment(s.pending.getLastPeriod().LastSegment + 1)
}

// addBatch appends the next batch of the feed, which the next commit makes durable.
func (s *store) addBatch(batch client.ChangeBatch) error {
	return s.applyUpdate(func() error {
		for _, change := range batch.Changes {
			if s.pending.UncheckedSince.IsZero() || change.Time.Before(s.pending.UncheckedSince) {
				s.pending.UncheckedSince = change.Time
			}
		}
		if err := s.active.addChanges(batch.Changes); err != nil {
			return err
		}
		last := s.pending.getLastPeriod()
		s.pending.Cursor, last.CompleteUntil = batch.Cursor, getLaterTime(last.CompleteUntil, batch.CompleteUntil)
		if s.pending.ArchivedCount += int64(len(batch.Changes)); s.active.isFull() {
			return s.replaceActiveSegment()
		}
		return nil
	})
}

// hasUncheckedChanges reports whether there are changes since the last setNewestWriteTime.
func (s *store) hasUncheckedChanges() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.pending.UncheckedSince.IsZero()
}

// setNewestWriteTime takes a time that was read after the last addBatch. The next commit saves it.
func (s *store) setNewestWriteTime(newest time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending.NewestWriteAt, s.pending.UncheckedSince = getLaterTime(s.pending.NewestWriteAt, newest), time.Time{}
}

// addBase lists a base of the last period, whose files are durable.
func (s *store) addBase(added base) error {
	return s.applyUpdate(func() error {
		last := s.pending.getLastPeriod()
		last.Bases = append(slices.Clip(last.Bases), added)
		return s.commitLocked()
	})
}

// prune deletes what no point in time of the last retention needs, unless a reader is using the archive.
func (s *store) prune(now time.Time, retention time.Duration) error {
	return s.applyUpdate(func() error {
		pruned := s.committed.clone()
		if len(pruned.Periods) == 0 {
			return nil
		}
		// Neither clock alone can shorten the retention.
		if newest := pruned.getLastPeriod().CompleteUntil; newest.Before(now) {
			now = newest
		}
		if !pruned.prune(now.Add(-retention)) {
			return nil
		}
		lock, err := lockFile(s.directory, os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil
		} else if err != nil {
			return err
		}
		defer func() { _ = lock.Close() }() // It was only locked.
		return s.removePrunedFiles(pruned)
	})
}

// removePrunedFiles commits no pending change, for which a full disk may have no room.
func (s *store) removePrunedFiles(pruned manifest) error {
	defer createReserve(s.directory)
	previous := s.committed
	if err := errors.Join(removeFile(filepath.Join(s.directory, reserveName)), s.saveManifest(pruned)); err != nil {
		return err
	}
	completeUntil := s.pending.getLastPeriod().CompleteUntil
	s.pending.Periods, s.pending.IsPruned = slices.Clone(pruned.Periods), true
	s.pending.getLastPeriod().CompleteUntil = completeUntil
	// A base that is being written is in neither manifest.
	wasListed, isListed := previous.collectNames(), pruned.collectNames()
	return removeDataFiles(s.directory, func(name string) bool { return wasListed[name] && !isListed[name] })
}
