package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/frames"
)

const (
	// commitDelay bounds the syncs of a busy archive.
	commitDelay   = 100 * time.Millisecond
	pollInterval  = time.Second
	minRetryDelay = time.Second
	maxRetryDelay = 10 * time.Second
	// writeTimeRequestInterval paces the requests of checkWriteTimes, of which each shard needs one.
	writeTimeRequestInterval = 20 * time.Millisecond
	// writeTimeCheckTimeout is short, because the check delays a commit.
	writeTimeCheckTimeout = 150 * time.Millisecond
	// A base reads the whole cluster, so a failed one waits longer.
	maxBaseRetryDelay = 30 * time.Minute
)

// FollowOptions configure Follow. The functions are called concurrently.
type FollowOptions struct {
	// Retention is the period in which every point in time stays restorable.
	Retention    time.Duration
	BaseInterval time.Duration
	// StartsWithBase writes a base at once, even if none is due.
	StartsWithBase bool
	// ReportStatus is called about once a second, and ReportEvent for each base, gap and error that does not end Follow.
	ReportStatus func(Status)
	ReportEvent  func(message string)
}

type follower struct {
	FollowOptions
	source    Source
	directory string

	isBaseRequested atomic.Bool
	// The remaining fields outlive a session, so that a base that fills the disk is not repeated at once.
	nextBaseAttemptAt time.Time
	baseRetryDelay    time.Duration
}

// Follow maintains the archive in directory until ctx ends, and then returns nil. It retries after every error but a refused token and a successor cluster.
func Follow(ctx context.Context, source Source, sharding client.Sharding, directory string, options FollowOptions) error {
	lock, err := claimDirectory(directory, sharding)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // It was only locked.
	f := &follower{FollowOptions: options, source: source, directory: directory}
	f.isBaseRequested.Store(options.StartsWithBase)
	ctx, cancel := context.WithCancel(ctx)
	var reporter errgroup.Group
	defer func() { cancel(); _ = reporter.Wait() }() // Its function returns no error of its own.
	reporter.Go(func() error { return runPeriodically(ctx, f.reportStatus) })
	for retryDelay := minRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		startedAt := time.Now()
		err := f.runSession(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if isFinalError(err) {
			return err
		}
		if time.Since(startedAt) > maxRetryDelay {
			retryDelay = minRetryDelay
		}
		f.ReportEvent(fmt.Sprintf("Retrying in %v: %v", retryDelay, err))
		_ = sleep(ctx, retryDelay) // The next session ends with ctx.
	}
}

func isFinalError(err error) bool {
	return errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrClusterChanged)
}

func isLostCursor(err error) bool {
	return errors.Is(err, client.ErrCursorExpired) || errors.Is(err, client.ErrInvalidCursor)
}

// describeLostCursor returns the cause of a gap.
func describeLostCursor(err error) string {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Detail != "" {
		return strings.Trim(strconv.Quote(problem.Detail), `"`)
	}
	return err.Error()
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// runPeriodically calls step until it fails or ctx ends.
func runPeriodically(ctx context.Context, step func() error) (err error) {
	for err == nil {
		if err = step(); err == nil {
			err = sleep(ctx, pollInterval)
		}
	}
	return err
}

// reportStatus reads the manifest from the disk, so that the lag is reported while no session runs too.
func (f *follower) reportStatus() error {
	if status, err := ReadStatus(f.directory); err == nil {
		f.ReportStatus(status)
	}
	return nil
}

// runSession recovers the archive, and follows one period until an error.
func (f *follower) runSession(ctx context.Context) error {
	s, err := openStore(f.directory)
	if err != nil {
		return err
	}
	defer s.close()
	createReserve(f.directory)
	if err := cmp.Or(s.prune(time.Now(), f.Retention), f.preparePeriod(ctx, s)); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return f.copyFeed(groupContext, s) })
	group.Go(func() error {
		return runPeriodically(groupContext, func() error { return f.writeDueBase(groupContext, s) })
	})
	group.Go(func() error { return f.maintainFiles(groupContext, s) })
	group.Go(func() error { return f.recordTokens(groupContext) })
	if err = group.Wait(); isLostCursor(err) {
		return cmp.Or(s.endPeriod(describeLostCursor(err)), err)
	}
	f.checkWriteTimes(context.WithoutCancel(ctx), s, pollInterval)
	return cmp.Or(err, s.commit())
}

func (f *follower) preparePeriod(ctx context.Context, s *store) error {
	current := s.getManifest()
	if current.Cursor != "" {
		return nil
	}
	cursor, startedAt, err := findFeedEnd(ctx, f.source)
	if err == nil {
		err = s.startPeriod(cursor, startedAt)
	}
	if err == nil && len(current.Periods) > 0 {
		ended := current.getLastPeriod()
		f.ReportEvent(Gap{From: ended.CompleteUntil, Until: startedAt, Cause: ended.EndCause}.String())
	}
	return err
}

// checkWriteTimes spares a restore into another cluster the wait for write IDs that could be ahead of the clock, and returns the
// time of the next check. After a failure, a restore assumes the latest possible IDs.
func (f *follower) checkWriteTimes(ctx context.Context, s *store, timeout time.Duration) (nextAt time.Time) {
	if !s.hasUncheckedChanges() {
		return time.Time{}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if newest, err := f.source.GetNewestWriteTime(ctx); err == nil {
		s.setNewestWriteTime(newest)
	}
	return time.Now().Add(time.Duration(s.getManifest().ShardCount) * writeTimeRequestInterval)
}

// copyFeed returns only with an error.
func (f *follower) copyFeed(ctx context.Context, s *store) error {
	feed, err := f.source.OpenFeed(s.getManifest().Cursor)
	if err != nil {
		return err
	}
	defer feed.Close()
	for nextCheckAt := (time.Time{}); err == nil; {
		// The parts of the feed answer at about the same time, so one commit covers the batches of commitDelay.
		if err = f.copyBatch(ctx, feed, s); err == nil {
			err = f.copyBatchesUntil(ctx, feed, s, time.Now().Add(commitDelay))
		}
		if err == nil && time.Now().After(nextCheckAt) {
			nextCheckAt = f.checkWriteTimes(ctx, s, writeTimeCheckTimeout)
		}
		if err == nil {
			err = s.commit()
		}
	}
	return err
}

func (f *follower) copyBatchesUntil(ctx context.Context, feed Feed, s *store, deadline time.Time) (err error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for err == nil && ctx.Err() == nil {
		err = f.copyBatch(ctx, feed, s)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}

// copyBatch only reports an unavailable shard, because the end of the session would discard a base in progress.
func (f *follower) copyBatch(ctx context.Context, feed Feed, s *store) error {
	batch, err := feed.Next(ctx)
	switch {
	case err == nil:
		return s.addBatch(batch)
	case errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil:
		f.ReportEvent(fmt.Sprintf("Retrying the feed: %v", err))
		return sleep(ctx, minRetryDelay)
	default:
		return err
	}
}

// writeDueBase returns no error of the base itself, which must not interrupt the feed.
func (f *follower) writeDueBase(ctx context.Context, s *store) error {
	current := s.getManifest()
	last := current.getLastPeriod()
	isDue := len(last.Bases) == 0 || last.CompleteUntil.Sub(last.Bases[len(last.Bases)-1].FinishedAt) >= f.BaseInterval
	if time.Now().Before(f.nextBaseAttemptAt) || !isDue && !f.isBaseRequested.Load() {
		return nil
	}
	wasRequested := f.isBaseRequested.Swap(false)
	segment, err := s.startSegment()
	if err != nil {
		f.isBaseRequested.CompareAndSwap(false, wasRequested)
		return err
	}
	f.ReportEvent("Writing a base.")
	written, keyCount, err := f.writeBase(ctx, &current, segment)
	if err == nil {
		if err = s.addBase(written); err == nil {
			f.baseRetryDelay = 0
			f.ReportEvent(fmt.Sprintf("Saved a base of %d keys, which is complete at %s.", keyCount, FormatTime(written.FinishedAt)))
			return nil
		}
	} else {
		// After a failed addBase, only the next openStore knows whether the manifest lists the base.
		err = errors.Join(err, removeDataFiles(f.directory, func(name string) bool { return name == getBaseName(segment) }))
	}
	f.isBaseRequested.CompareAndSwap(false, wasRequested)
	f.baseRetryDelay = min(max(2*f.baseRetryDelay, minRetryDelay), maxBaseRetryDelay)
	if f.nextBaseAttemptAt = time.Now().Add(f.baseRetryDelay); ctx.Err() == nil {
		f.ReportEvent(fmt.Sprintf("The base failed, and starts again in %v: %v", f.baseRetryDelay, err))
	}
	return nil
}

func (f *follower) writeBase(ctx context.Context, current *manifest, segment int) (_ base, keyCount int64, _ error) {
	summary, err := f.source.CreateBackup(ctx, filepath.Join(f.directory, getBaseName(segment)))
	if err != nil {
		return base{}, 0, err
	}
	written := base{Segment: segment, SummaryStartedAt: summary.StartedAt}
	// The summary's times are from this machine's clock.
	if _, written.FinishedAt, err = findFeedEnd(ctx, f.source); err != nil {
		return base{}, 0, err
	}
	return written, summary.KeyCount, current.newBaseFile(f.directory, f.directory, written).saveIndex(ctx)
}

// maintainFiles prunes, and builds the missing indexes. It looks at each file once.
func (f *follower) maintainFiles(ctx context.Context, s *store) error {
	isChecked := map[string]bool{}
	return runPeriodically(ctx, func() error {
		if err := s.prune(time.Now(), f.Retention); err != nil {
			return err
		}
		current := s.getManifest()
		files := slices.DeleteFunc(current.listFiles(f.directory), func(file *dataFile) bool { return file.isActive })
		wasChecked := isChecked
		isChecked = make(map[string]bool, len(files))
		for _, file := range files {
			if isChecked[file.path] = true; wasChecked[file.path] {
				continue
			}
			if err := f.checkFile(ctx, file, &current); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkFile builds a missing index. It requests a base if the newest point in time needs file, and that is absent or damaged.
func (f *follower) checkFile(ctx context.Context, file *dataFile, current *manifest) error {
	_, err := os.Stat(file.path)
	if err == nil && !file.hasIndexFile() {
		err = file.saveIndex(ctx)
	}
	switch {
	case err == nil || ctx.Err() != nil:
		return ctx.Err()
	case isDataLoss(err):
		f.ReportEvent(fmt.Sprintf("A file of the archive is unusable: %v", err))
		if bases := current.getLastPeriod().Bases; len(bases) > 0 && file.number >= bases[len(bases)-1].Segment {
			f.isBaseRequested.Store(true)
		}
	default:
		f.ReportEvent(fmt.Sprintf("An index is missing until the next start, which only slows reads: %v", err))
	}
	return nil
}

func isDataLoss(err error) bool {
	return errors.Is(err, frames.ErrDamaged) || errors.Is(err, frames.ErrTruncated) || errors.Is(err, fs.ErrNotExist)
}
