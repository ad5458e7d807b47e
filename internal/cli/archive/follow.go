package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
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
	// A step of the cluster's clock is accepted once it has lasted for minClockStepDuration.
	clockCheckInterval   = 10 * time.Second
	minClockStepDuration = time.Minute
	// readErrorTimeout is how long the active segment may be unreadable before the follower continues without it.
	readErrorTimeout = time.Minute
	// writeTimeParallelism bounds the concurrent requests of checkWriteTimes.
	writeTimeParallelism = 16
)

// FollowOptions configure Follow. The functions are called concurrently, and must not block.
type FollowOptions struct {
	// Retention is the period in which every point in time stays restorable.
	Retention    time.Duration
	BaseInterval time.Duration
	// StartsWithBase writes a base at once, even if none is due.
	StartsWithBase bool
	// Key signs the archive, and must be the one that signs the bases of the Source.
	Key *signing.Key
	// ReportStatus is called about once a second, and ReportEvent for each base, gap and error that does not end Follow.
	ReportStatus func(Status)
	ReportEvent  func(message string)
}

type follower struct {
	FollowOptions
	source    Source
	sharding  client.Sharding
	directory string
	lock      *os.File

	isBaseRequested atomic.Bool
	// The remaining fields outlive a session, so that a base that fills the disk is not repeated at once.
	nextBaseAttemptAt time.Time
	baseRetryDelay    time.Duration
	// clock is nil before the first session.
	clock *referenceClock
	// steppedAt and unreadableAt are the starts of a clock's difference and of the active segment's read errors, or zero.
	steppedAt, unreadableAt time.Time
	// verifiedFiles is indexed by path.
	verifiedFiles map[string]verifiedFile
	hasFailed     bool
}

// clockStepError ends a session, whose base may have times from both sides of the step.
type clockStepError struct {
	// reading is the cluster time at the local time readAt.
	reading, readAt time.Time
}

func (step clockStepError) Error() string {
	return fmt.Sprintf("the cluster's clock has stepped to %s, and the archive continues with that time", FormatTime(step.reading))
}

// Follow maintains the archive in directory until ctx ends, and then returns nil. It retries after every error but a refused token and a successor cluster.
func Follow(ctx context.Context, source Source, sharding client.Sharding, directory string, options FollowOptions) error {
	lock, err := claimDirectory(directory, sharding)
	if err != nil {
		return err
	}
	f := &follower{FollowOptions: options, source: source, sharding: sharding, directory: directory, lock: lock, verifiedFiles: map[string]verifiedFile{}}
	defer func() { _ = f.lock.Close() }() // It was only locked.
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
		if f.hasFailed = true; time.Since(startedAt) > maxRetryDelay {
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
	if err := f.renewClaim(); err != nil {
		return err
	}
	s, err := openStore(f.directory, f.clock, f.Key, f.ReportEvent)
	if err != nil {
		return err
	}
	defer s.close()
	f.clock = s.clock
	createReserve(f.directory)
	// A full disk ends a session before it prunes. Otherwise the feed does not wait for the verification that pruning needs.
	if f.hasFailed {
		err = f.pruneFiles(ctx, s)
	}
	if err == nil {
		err = f.preparePeriod(ctx, s)
	}
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return f.copyFeed(groupContext, s) })
	group.Go(func() error {
		return runPeriodically(groupContext, func() error { return f.writeDueBase(groupContext, s) })
	})
	group.Go(func() error {
		return runPeriodically(groupContext, func() error { return f.maintainFiles(groupContext, s) })
	})
	group.Go(func() error { return f.detectClockStep(groupContext) })
	group.Go(func() error { return f.recordTokens(groupContext) })
	if err = group.Wait(); isLostCursor(err) {
		return cmp.Or(s.endPeriod(describeLostCursor(err)), err)
	}
	f.checkWriteTimes(context.WithoutCancel(ctx), s, pollInterval)
	commitError := s.commit()
	if step, isStep := errors.AsType[clockStepError](err); isStep && commitError == nil {
		commitError = s.acceptClockStep(step)
	}
	return cmp.Or(err, commitError)
}

// renewClaim locks the directory again if its path no longer leads to the locked one.
func (f *follower) renewClaim() error {
	if info, err := f.lock.Stat(); err == nil && checkLockFile(f.directory, info) == nil {
		return nil
	}
	_ = f.lock.Close() // It was only locked.
	lock, err := claimDirectory(f.directory, f.sharding)
	if err == nil {
		f.lock = lock
	}
	return err
}

// preparePeriod gives the store an active segment.
func (f *follower) preparePeriod(ctx context.Context, s *store) error {
	current := s.getManifest()
	if current.Cursor != "" {
		return f.resumePeriod(s)
	}
	cursor, reading, err := findFeedEnd(ctx, f.source)
	if err != nil {
		return err
	}
	if len(current.Periods) == 0 {
		f.clock.setTime(reading)
	}
	if err = s.startPeriod(cursor, reading); err == nil && len(current.Periods) > 0 {
		started := s.getManifest()
		f.ReportEvent(started.getGapAfter(len(started.Periods) - 2).String())
	}
	return err
}

func (f *follower) resumePeriod(s *store) error {
	err := s.resumeActiveSegment()
	if frames.IsReadError(err) {
		if f.unreadableAt = cmp.Or(f.unreadableAt, time.Now()); time.Since(f.unreadableAt) < readErrorTimeout {
			return err
		}
	}
	if f.unreadableAt = (time.Time{}); err == nil {
		return nil
	}
	f.ReportEvent(fmt.Sprintf("The changes continue in a new segment, with a new base: %v", err))
	return s.restartPeriod(err.Error())
}

// detectClockStep returns a clockStepError once the cluster time has differed from the clock for minClockStepDuration.
func (f *follower) detectClockStep(ctx context.Context) error {
	for sleep(ctx, clockCheckInterval) == nil {
		readContext, cancel := context.WithTimeout(ctx, clockTolerance/2)
		_, reading, err := findFeedEnd(readContext, f.source)
		switch cancel(); {
		case err != nil: // copyFeed reports the errors of the feed.
		case f.clock.isCurrent(reading):
			f.steppedAt = time.Time{}
		case f.steppedAt.IsZero():
			f.steppedAt = time.Now()
			f.ReportEvent(fmt.Sprintf("The cluster's time is %s, and should be %s. The archive keeps every change, but no new point in time.",
				FormatTime(reading), FormatTime(f.clock.getTime())))
		case time.Since(f.steppedAt) >= minClockStepDuration:
			f.steppedAt = time.Time{}
			return clockStepError{reading, time.Now()}
		}
	}
	return ctx.Err()
}

// checkWriteTimes spares a restore the wait for write IDs that could be ahead of the clock, and returns the time of the next
// check. For the changes of a shard that does not answer, a restore assumes the latest possible IDs.
func (f *follower) checkWriteTimes(ctx context.Context, s *store, timeout time.Duration) (nextAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	shards := s.listUncheckedShards()
	var group errgroup.Group
	group.SetLimit(writeTimeParallelism)
	for _, shard := range shards {
		group.Go(func() error {
			newest, err := f.source.GetNewestWriteTime(ctx, shard)
			if err == nil {
				s.setNewestWriteTime(shard, newest)
			}
			return err
		})
	}
	_ = group.Wait() // The next check repeats the shards that failed.
	return time.Now().Add(time.Duration(len(shards)) * writeTimeRequestInterval)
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
	// A base in the future has the time of a wrong clock.
	usable := slices.DeleteFunc(current.listBaseRanges(f.directory, last, current.UnusableFiles), func(candidate baseRange) bool {
		return !candidate.reachesEnd || candidate.FinishedAt.After(f.clock.getTime().Add(clockTolerance))
	})
	isDue := len(usable) == 0 || usable[len(usable)-1].Segment < current.FirstSignedSegment ||
		current.BaseError != "" || last.CompleteUntil.Sub(usable[len(usable)-1].FinishedAt) >= f.BaseInterval
	if time.Now().Before(f.nextBaseAttemptAt) || !isDue && !f.isBaseRequested.Load() {
		return nil
	}
	written, err := s.startBase()
	if err != nil {
		return err
	}
	f.ReportEvent("Writing a base.")
	keyCount, err := f.writeBase(ctx, &current, &written, len(usable) > 0)
	if err == nil {
		if err = s.addBase(written); err == nil {
			f.baseRetryDelay = 0
			f.isBaseRequested.Store(false)
			f.ReportEvent(fmt.Sprintf("Saved a base of %d keys, which is complete at %s.", keyCount, FormatTime(written.FinishedAt)))
			if f.clock.getUpperBound(written.FinishedAt).Before(written.FinishedAt) {
				// Only a feed that was opened after the base may end its undated range by catching up.
				return fmt.Errorf("the base's time %s is over %v ahead of the follower's clock", FormatTime(written.FinishedAt), maxLocalClockError)
			}
			return nil
		}
	} else {
		// After a failed addBase, only the next openStore knows whether the manifest lists the base.
		err = errors.Join(err, removeDataFiles(f.directory, func(name string) bool { return name == getBaseName(written.Segment) }))
	}
	f.baseRetryDelay = min(max(2*f.baseRetryDelay, minRetryDelay), maxBaseRetryDelay)
	if f.nextBaseAttemptAt = time.Now().Add(f.baseRetryDelay); ctx.Err() != nil {
		return nil
	}
	f.ReportEvent(fmt.Sprintf("The base failed, and starts again in %v: %v", f.baseRetryDelay, err))
	return s.updateCommitted(func(m *manifest) { m.BaseError = err.Error() })
}

// writeBase completes written. With hasEarlierBase it refuses an unversioned one, for which pruning would delete a better one.
func (f *follower) writeBase(ctx context.Context, current *manifest, written *base, hasEarlierBase bool) (keyCount int64, _ error) {
	path := filepath.Join(f.directory, getBaseName(written.Segment))
	summary, err := f.source.CreateBackup(ctx, path)
	if err != nil {
		return 0, err
	}
	if summary.ShardVersions == nil && hasEarlierBase {
		return 0, errors.New("it lacks shard_versions, because a shard did not commit within --timeout")
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	// The summary's times are from this machine's clock.
	_, reading, err := findFeedEnd(ctx, f.source)
	if err != nil {
		return 0, err
	}
	written.FinishedAt, written.SummaryStartedAt, written.Size = reading, summary.StartedAt, info.Size()
	return summary.KeyCount, current.newBaseFile(f.directory, f.directory, *written).saveIndex(ctx)
}
