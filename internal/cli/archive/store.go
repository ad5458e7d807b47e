package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// store is the only writer of an archive, and is safe for concurrent use. After any error it refuses all changes, because
// a failed write or sync leaves a file in an unknown state. The caller then opens it again, as after a crash.
type store struct {
	directory string
	// lockInfo identifies the file that the follower has locked.
	lockInfo fs.FileInfo

	mutex sync.Mutex
	// pending includes the changes since the last commit.
	pending, committed manifest
	clock              *referenceClock
	// active and checker are nil unless the last period continues. activeInfo is from after the last write.
	active     *segmentWriter
	activeInfo fs.FileInfo
	checker    *timeChecker
	failure    error
}

// openStore continues the manifest of a directory that the caller has claimed. clock is nil at the follower's start.
func openStore(directory string, clock *referenceClock, key *signing.Key, reportEvent func(string)) (*store, error) {
	loaded, err := loadManifest(directory)
	if err == nil {
		err = loaded.startSigning(directory, key, reportEvent)
	}
	if err != nil {
		return nil, err
	}
	s := &store{directory: directory, pending: loaded, committed: loaded.clone(), clock: cmp.Or(clock, newReferenceClock(&loaded))}
	if s.lockInfo, err = os.Stat(filepath.Join(directory, followerLockName)); err != nil {
		return nil, err
	}
	backup.RemoveAbandonedDirectories(directory)
	return s, loaded.clearUnlistedData(directory, reportEvent)
}

// resumeActiveSegment discards what the manifest does not cover. It must precede any other change of a period that continues.
func (s *store) resumeActiveSegment() error {
	last := s.pending.getLastPeriod()
	segment := s.pending.newSegmentFile(s.directory, last.LastSegment)
	segment.size, segment.digest = last.LastSize, last.LastDigest
	// A copy of a running archive can have an index of a later state than its manifest.
	if err := removeFile(segment.path + indexSuffix); err != nil {
		return err
	}
	file, err := os.OpenFile(segment.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if s.active, err = resumeSegment(file, segment.dataFile); err != nil {
		s.active = nil
		return errors.Join(fmt.Errorf("read %q: %w", segment.path, err), file.Close())
	}
	s.pending.setFileError(getSegmentName(last.LastSegment), "")
	s.committed.setFileError(getSegmentName(last.LastSegment), "")
	s.checker = newTimeChecker(&s.pending, s.clock)
	s.activeInfo, err = file.Stat()
	return err
}

func (s *store) hasActiveSegment() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active != nil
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
		s.active, s.activeInfo = nil, nil
	}
}

// getManifest returns the committed state.
func (s *store) getManifest() manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed.clone()
}

// applyUpdate calls update only while the directory and the active segment are still those of the store.
func (s *store) applyUpdate(update func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = s.checkOpenFiles()
	}
	if s.failure == nil {
		s.failure = update()
	}
	if s.failure == nil && s.active != nil {
		s.activeInfo, s.failure = s.active.file.Stat()
	}
	return s.failure
}

// checkOpenFiles keeps a commit from claiming changes that no path leads to, or that another program has damaged.
func (s *store) checkOpenFiles() error {
	if err := checkLockFile(s.directory, s.lockInfo); err != nil || s.active == nil {
		return err
	}
	segment := s.pending.newSegmentFile(s.directory, s.pending.getLastPeriod().LastSegment)
	segment.size, segment.digest = s.active.output.GetOffset(), s.active.output.GetDigest()
	switch info, err := os.Stat(segment.path); {
	case frames.IsReadError(err):
		return err
	case err != nil || !os.SameFile(info, s.activeInfo):
		// The descriptor still has the content.
		err := copyToFile(segment.path, io.NewSectionReader(s.active.file, 0, segment.size))
		return errors.Join(fmt.Errorf("the active segment %q was deleted or replaced, so the follower writes it again", segment.path), err)
	case isUnmodified(info, s.activeInfo):
		return nil
	default:
		return segment.verifyContent(context.Background())
	}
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
			last.LastSize, last.LastDigest = s.active.output.GetOffset(), s.active.output.GetDigest()
		}
	}
	return s.saveManifest(s.pending)
}

func (s *store) saveManifest(saved manifest) error {
	err := saveSignedDocument(filepath.Join(s.directory, manifestName), manifestPurpose, saved, saved.key)
	if err == nil {
		s.committed = saved.clone()
	}
	return err
}

// updateCommitted commits no pending change, for which a full disk may have no room.
func (s *store) updateCommitted(update func(*manifest)) error {
	return s.applyUpdate(func() error {
		defer createReserve(s.directory)
		updated := s.committed.clone()
		update(&updated)
		update(&s.pending)
		return errors.Join(removeFile(filepath.Join(s.directory, reserveName)), s.saveManifest(updated))
	})
}

// startPeriod follows a gap, or creates the first period. reading is the cluster time of cursor.
func (s *store) startPeriod(cursor string, reading time.Time) error {
	return s.applyUpdate(func() error {
		startedAt := s.clock.getUpperBound(reading)
		s.pending.IsUndatedRangeOpen = !s.clock.isCurrent(reading)
		return s.appendPeriod(cursor, startedAt, startedAt)
	})
}

func (s *store) appendPeriod(cursor string, startedAt, completeUntil time.Time) error {
	number := 1
	if len(s.pending.Periods) > 0 {
		number = s.pending.getLastPeriod().LastSegment + 1
	}
	s.pending.Cursor, s.pending.ClockOffset = cursor, s.clock.getOffset()
	s.pending.Periods = append(s.pending.Periods, period{StartedAt: startedAt, CompleteUntil: completeUntil, ConfirmedUntil: completeUntil, FirstSegment: number})
	s.checker = newTimeChecker(&s.pending, s.clock)
	return s.createSegment(number)
}

// restartPeriod continues the cursor in a new period, so no change is lost, but no later point needs an earlier file or time.
// It must follow a commit.
func (s *store) restartPeriod(cause string) error {
	return s.applyUpdate(func() error {
		s.closeActiveSegment()
		last, now := s.pending.getLastPeriod(), s.clock.getTime()
		last.EndCause = cause
		// An undo reads no period before one that started by its --since, so the start follows all earlier times.
		return s.appendPeriod(s.pending.Cursor, getLaterTime(now, last.getLatestTime()), getEarlierTime(now, last.CompleteUntil))
	})
}

// acceptClockStep sets the clock to a cluster time that has differed from it for long. Times only ascend within a period.
func (s *store) acceptClockStep(step clockStepError) error {
	var isSetBack bool
	err := s.applyUpdate(func() error {
		last := s.pending.getLastPeriod()
		s.clock.setTime(step.reading.Add(time.Since(step.readAt)))
		latest, now := last.getLatestTime(), s.clock.getTime()
		if s.pending.ClockOffset, isSetBack = s.clock.getOffset(), latest.After(now.Add(clockTolerance)); !isSetBack {
			last.addUndatedRange(getLaterTime(latest, now))
		}
		return nil
	})
	if err == nil && isSetBack {
		return s.restartPeriod("the cluster's clock was set back")
	}
	return cmp.Or(err, s.commit())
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
	s.active, err = newSegmentWriter(file, segmentHeader{Identity: segment.identity, CompleteUntil: last.CompleteUntil, AreTimesChecked: true}, segment.key)
	if err = errors.Join(err, config.SyncParentDirectory(segment.path)); err != nil {
		return err
	}
	last.LastSegment, last.LastSize = number, 0
	return s.commitLocked()
}

// startBase ends the active segment, and returns the description of a base that starts with the next.
func (s *store) startBase() (started base, err error) {
	err = s.applyUpdate(func() error {
		last := s.pending.getLastPeriod()
		started = base{Segment: last.LastSegment + 1, SegmentStartedAt: last.CompleteUntil}
		return s.replaceActiveSegment()
	})
	return started, err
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
		changes := s.checker.checkBatch(batch, &s.pending)
		for _, change := range changes {
			s.pending.addUncheckedChange(s.pending.getSharding().GetShard(change.Key), change.Time)
		}
		if err := s.active.addChanges(changes); err != nil {
			return err
		}
		s.pending.Cursor, s.pending.ClockOffset = batch.Cursor, s.clock.getOffset()
		if s.pending.ArchivedCount += int64(len(batch.Changes)); s.active.isFull() {
			return s.replaceActiveSegment()
		}
		return nil
	})
}

// listUncheckedShards returns the shards with a change since their last setNewestWriteTime.
func (s *store) listUncheckedShards() []int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.pending.UncheckedShards))
}

// setNewestWriteTime takes a time that was read after the last addBatch. The next commit saves it.
func (s *store) setNewestWriteTime(shard int, newest time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A later time is that of a wrong clock, and would delay every restore until then.
	maxTime := s.clock.getTime().Add(wire.MaxWriteIDLead + clockTolerance)
	s.pending.NewestWriteAt = getEarlierTime(getLaterTime(s.pending.NewestWriteAt, newest), maxTime)
	delete(s.pending.UncheckedShards, shard)
}

// addBase lists a base of the last period, whose files are durable. added.FinishedAt is an unchecked reading of the cluster time.
func (s *store) addBase(added base) error {
	return s.applyUpdate(func() error {
		reading := added.FinishedAt
		if added.FinishedAt = s.clock.getUpperBound(reading); reading.After(added.FinishedAt) {
			s.pending.openUndatedRange(added.FinishedAt)
		}
		last := s.pending.getLastPeriod()
		last.Bases, s.pending.BaseError = append(slices.Clip(last.Bases), added), ""
		return s.commitLocked()
	})
}

// pruneBefore deletes the files that precede kept. The caller has excluded all readers.
func (s *store) pruneBefore(kept base) error {
	previous := s.getManifest()
	if err := s.updateCommitted(func(m *manifest) { m.dropFilesBefore(kept) }); err != nil {
		return err
	}
	// A base that is being written is in neither manifest.
	pruned := s.getManifest()
	wasListed, isListed := previous.collectNames(), pruned.collectNames()
	return removeDataFiles(s.directory, func(name string) bool { return wasListed[name] && !isListed[name] })
}
