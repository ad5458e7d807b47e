package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
)

// readRetryDelay separates the verifications of a file that could not be read.
const readRetryDelay = 10 * time.Second

// verifiedFile is the state in which a follower has last read a file.
type verifiedFile struct {
	// info and indexInfo are nil for an absent file.
	info, indexInfo fs.FileInfo
	// retryAt is zero unless the file was unreadable.
	retryAt time.Time
}

// isUnmodified accepts nil for an absent file.
func isUnmodified(first, second fs.FileInfo) bool {
	if first == nil || second == nil {
		return first == second
	}
	return os.SameFile(first, second) && first.Size() == second.Size() && first.ModTime().Equal(second.ModTime())
}

// getIndexInfo returns nil for an absent index.
func (f *dataFile) getIndexInfo() fs.FileInfo {
	info, _ := os.Stat(f.path + indexSuffix) // verifyIndex gets the same error.
	return info
}

// maintainFiles prunes, and verifies each file once and after each modification. It starts with the newest, and returns
// after about pollInterval, so that a large archive delays neither the index of a new segment nor pruning.
func (f *follower) maintainFiles(ctx context.Context, s *store) error {
	current, startedAt := s.getManifest(), time.Now()
	for _, file := range slices.Backward(current.listFiles(f.directory)) {
		if time.Since(startedAt) > pollInterval {
			break
		}
		if _, err := f.verifyFile(ctx, s, file); err != nil {
			return err
		}
	}
	return f.pruneFiles(ctx, s)
}

// verifyFile records in the manifest whether file is usable, and reports whether that has changed. It repairs the index.
// The store itself checks the segment that it has open.
func (f *follower) verifyFile(ctx context.Context, s *store, file *dataFile) (hasChanged bool, _ error) {
	info, _ := os.Stat(file.path) // verifyContent gets the same error.
	previous, wasVerified := f.verifiedFiles[file.path]
	isUnchanged := wasVerified && isUnmodified(previous.info, info) && isUnmodified(previous.indexInfo, file.getIndexInfo())
	if file.isActive && s.hasActiveSegment() || isUnchanged && (previous.retryAt.IsZero() || time.Now().Before(previous.retryAt)) {
		return false, nil
	}
	err := file.verifyContent(ctx)
	if err == nil && !file.isActive && (!file.hasIndexFile() || file.verifyIndex(ctx) != nil) {
		if err := file.saveIndex(ctx); err != nil && ctx.Err() == nil {
			f.ReportEvent(fmt.Sprintf("An index is missing or damaged until the next start: %v", err))
		}
	}
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	name, message, verified := filepath.Base(file.path), "", verifiedFile{info: info, indexInfo: file.getIndexInfo()}
	if err != nil {
		if message = errors.Unwrap(err).Error(); frames.IsReadError(err) {
			verified.retryAt = time.Now().Add(readRetryDelay)
		}
	}
	if hasChanged = (s.getManifest().UnusableFiles[name] != "") != (err != nil); hasChanged {
		if err != nil {
			f.ReportEvent(fmt.Sprintf("A file of the archive is unusable: %v", err))
		}
		if err := s.updateCommitted(func(m *manifest) { m.setFileError(name, message) }); err != nil {
			return false, err
		}
	}
	if !file.isActive {
		f.verifiedFiles[file.path] = verified
	}
	return hasChanged, nil
}

// pruneFiles deletes what no point in time of the retention needs, unless a reader is using the archive. It first
// verifies the files that remain, and reads the oldest of their bases again, because that replaces all that is deleted.
func (f *follower) pruneFiles(ctx context.Context, s *store) error {
	remaining := s.getManifest()
	if len(remaining.Periods) == 0 {
		return nil
	}
	// The time by which the archive is ahead of this machine's clock does not count.
	kept, canPrune := remaining.findOldestNeededBase(f.directory, f.Retention+max(0, time.Until(remaining.getLastPeriod().CompleteUntil)))
	if !canPrune {
		return nil
	}
	if isFree, err := runWithoutReaders(f.directory, func() error { return nil }); !isFree {
		return err
	}
	remaining.dropFilesBefore(kept)
	delete(f.verifiedFiles, filepath.Join(f.directory, getBaseName(kept.Segment)))
	for _, file := range remaining.listFiles(f.directory) {
		if hasChanged, err := f.verifyFile(ctx, s, file); hasChanged || err != nil {
			return err
		}
	}
	isListed := remaining.collectNames()
	_, err := runWithoutReaders(f.directory, func() error {
		maps.DeleteFunc(f.verifiedFiles, func(path string, _ verifiedFile) bool { return !isListed[filepath.Base(path)] })
		return s.pruneBefore(kept)
	})
	return err
}

// runWithoutReaders does not call action while a reader has the archive open.
func runWithoutReaders(directory string, action func() error) (wasCalled bool, _ error) {
	lock, err := lockFile(directory, os.O_RDONLY, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = lock.Close() }() // It was only locked.
	return true, action()
}
