package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/backup"
	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// faultyArchive follows a cluster whose clock can be wrong, and whose nodes can lack the time.
type faultyArchive struct {
	*testArchive
	clockOffset atomic.Int64
	// reportedStepAt is the true time of the backward step that the nodes report, or nil.
	reportedStepAt atomic.Pointer[time.Time]
	// timelessFeedCount is the number of new cursors whose first batch will have no time.
	timelessFeedCount atomic.Int64
	silentShard       atomic.Int64
	isUnversioned     atomic.Bool
	// writeTimes has the true time of each change of log.
	writeTimes []time.Time
}

func runFaultTest(t *testing.T, test func(t *testing.T, a *faultyArchive)) {
	t.Helper()
	runArchiveTest(t, func(t *testing.T, a *testArchive) { test(t, &faultyArchive{testArchive: a}) })
}

type faultyFeed struct {
	Feed
	archive    *faultyArchive
	isTimeless bool
}

func (a *faultyArchive) OpenFeed(cursor string) (Feed, error) {
	feed, err := a.fakeCluster.OpenFeed(cursor)
	return &faultyFeed{feed, a, cursor == "" && a.timelessFeedCount.Add(-1) >= 0}, err
}

func (feed *faultyFeed) Next(ctx context.Context) (client.ChangeBatch, error) {
	batch, err := feed.Feed.Next(ctx)
	if steppedAt := feed.archive.reportedStepAt.Load(); steppedAt != nil {
		batch.ClockSteppedBackAt = steppedAt.Add(time.Duration(feed.archive.clockOffset.Load()))
	}
	if batch.IsCaughtUp {
		if batch.CompleteUntil = batch.CompleteUntil.Add(time.Duration(feed.archive.clockOffset.Load())); feed.isTimeless {
			batch.CompleteUntil, feed.isTimeless = time.Time{}, false
		}
		batch.ShardsCompleteUntil = slices.Repeat([]time.Time{batch.CompleteUntil}, testSharding.ShardCount)
	}
	return batch, err
}

func (a *faultyArchive) CreateBackup(ctx context.Context, path string) (backup.Summary, error) {
	summary, err := a.fakeCluster.CreateBackup(ctx, path)
	if a.isUnversioned.Load() {
		summary.ShardVersions = nil
	}
	return summary, err
}

func (a *faultyArchive) GetNewestWriteTime(_ context.Context, shard int) (time.Time, error) {
	if int64(shard) == a.silentShard.Load() {
		return time.Time{}, client.ErrUnavailable
	}
	return time.Now().Add(time.Duration(a.clockOffset.Load())), nil
}

func (a *faultyArchive) startFollowing() {
	ctx, cancel := context.WithCancel(context.Background())
	result, options := make(chan error), a.options
	go func() { result <- Follow(ctx, a, testSharding, a.directory, options) }()
	a.stopFollower = func() {
		cancel()
		requireNoError(a.t, <-result)
	}
	a.waitForFollower()
}

// putValue dates the change with the cluster's clock, and returns a true time between it and the next.
func (a *faultyArchive) putValue(key, value string) time.Time {
	time.Sleep(3 * time.Millisecond)
	a.applyLocked(func() {
		change := Change{Key: key, TokenID: thief, Version: uint64(len(a.log) + 1), Time: time.Now().Add(time.Duration(a.clockOffset.Load())).UTC()}
		if change.IsDeleted = value == absent; !change.IsDeleted {
			change.Value = []byte(value)
		}
		a.log, a.current[key], a.writeTimes = append(a.log, change), change, append(a.writeTimes, time.Now())
	})
	time.Sleep(3 * time.Millisecond)
	return time.Now()
}

// addBase restarts the follower.
func (a *faultyArchive) addBase() {
	a.waitForFollower()
	a.stopFollowing()
	a.options.StartsWithBase = true
	a.startFollowing()
	a.options.StartsWithBase = false
}

func (a *faultyArchive) failBases() {
	a.applyLocked(func() { a.beforeShardScan = func(int) error { return unix.ENOSPC } })
}

func (a *faultyArchive) getPath(name string) string { return filepath.Join(a.directory, name) }

// damageFile inverts the last byte, and keeps the size.
func (a *faultyArchive) damageFile(name string) {
	synctest.Wait()
	content, err := os.ReadFile(a.getPath(name))
	requireNoError(a.t, err)
	content[len(content)-1] ^= 0xff
	info, err := os.Stat(a.getPath(name))
	requireNoError(a.t, err)
	a.writeFile(name, content)
	// Simulated seconds can pass within one tick of the file system's clock.
	requireNoError(a.t, os.Chtimes(a.getPath(name), time.Time{}, info.ModTime().Add(-time.Second)))
}

func (a *faultyArchive) isListed(instant time.Time) bool {
	return slices.ContainsFunc(a.getStatus().RestorableRanges, func(r TimeRange) bool { return r.containsTime(instant) })
}

func TestBaseWaitsForNodeWithClusterTime(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.timelessFeedCount.Store(100)
		a.startFollowing()
		instant := a.putValue("key", "genuine")
		a.putValue("key", "damaged")
		a.addBase()
		a.requireState(instant, "", valueMap{"key": "genuine"})
		if a.isListed(instant.Add(-time.Minute)) {
			t.Errorf("a point before the archive's start is listed: %+v", a.getStatus())
		}
	})
}

func TestBriefClockStepChangesNoPointInTime(t *testing.T) {
	for _, step := range []time.Duration{10 * time.Minute, 240 * time.Hour, -40 * time.Second, -10 * time.Minute, -240 * time.Hour} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.startFollowing()
			before := a.putValue("key", "before")
			a.waitForFollower()
			a.clockOffset.Store(int64(step))
			time.Sleep(20 * time.Second)
			during := a.putValue("key", "during")
			a.addBase()
			a.clockOffset.Store(0)
			time.Sleep(2 * clockTolerance)
			after := a.putValue("other", "after")
			a.putValue("other", "last")
			a.addBase()
			a.requireState(before, "", valueMap{"key": "before"})
			a.requireState(after, "", valueMap{"key": "during", "other": "after"})
			_, err := a.readState(during, "")
			requireError(t, err, "clock was wrong")
			if result, outcomes, err := a.runUndo(UndoOptions{Since: during.Add(-time.Second)}, true); err != nil || result.IsComplete() || outcomes["key"] != OutcomeRestored {
				t.Errorf("step %v: the undo has %+v, %v and error %v", step, result, outcomes, err)
			}
			a.stopFollowing()
			if time.Sleep(time.Minute); a.getStatus().LagSeconds < 60 || a.getStatus().BaseCount != 3 {
				t.Errorf("step %v: got %+v", step, a.getStatus())
			}
		})
	}
}

func TestLastingClockStepKeepsHistory(t *testing.T) {
	for _, step := range []time.Duration{240 * time.Hour, -240 * time.Hour} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.startFollowing()
			before := a.putValue("key", "before")
			a.waitForFollower()
			a.clockOffset.Store(int64(step))
			time.Sleep(minClockStepDuration + 3*clockCheckInterval)
			during := a.putValue("key", "during").Add(step)
			a.waitForFollower()
			if a.requireState(during, "", valueMap{"key": "during"}); a.getStatus().IsAheadOfClock != (step > 0) {
				t.Errorf("step %v: got %+v", step, a.getStatus())
			}
			a.clockOffset.Store(0)
			time.Sleep(minClockStepDuration + 3*clockCheckInterval)
			after := a.putValue("key", "after")
			a.waitForFollower()
			a.requireState(before, "", valueMap{"key": "before"})
			a.requireState(after, "", valueMap{"key": "after"})
		})
	}
}

func TestPruningVerifiesKeptBase(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.options.Retention = 10 * time.Second
		a.putValue("key", "value")
		a.startFollowing()
		a.addBase()
		a.failBases()
		// A fault of the disk changes no modification time.
		info, err := os.Stat(a.getPath(getBaseName(3)))
		requireNoError(t, err)
		a.damageFile(getBaseName(3))
		requireNoError(t, os.Chtimes(a.getPath(getBaseName(3)), time.Time{}, info.ModTime()))
		time.Sleep(2 * a.options.Retention)
		if a.requireState(time.Time{}, "", a.getValues()); a.getStatus().UnusableFiles[getBaseName(3)] == "" {
			t.Errorf("got %+v", a.getStatus())
		}
	})
}

func TestRestoreUsesOlderBase(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		a.putValue("key/1", "value")
		a.addBase()
		instant := a.putValue("key/2", "value")
		a.waitForFollower()
		a.stopFollowing()
		a.damageFile(getBaseName(3))
		a.requireState(time.Time{}, "", a.getValues())
		requireNoError(t, os.Remove(a.getPath(getBaseName(3))))
		a.requireState(instant, "key/", a.getValues())
	})
}

func TestStatusReportsAbsentFileAndFailedBase(t *testing.T) {
	for _, name := range []string{getBaseName(2), getSegmentName(2)} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.startFollowing()
			a.stopFollowing()
			requireNoError(t, os.Remove(a.getPath(name)))
			if status := a.getStatus(); status.IsRestorable || a.isListed(status.CompleteUntil) {
				t.Errorf("without %s: got %+v", name, status)
			}
			a.failBases()
			if a.startFollowing(); !strings.Contains(a.getStatus().BaseError, "no space") {
				t.Errorf("without %s: got %+v", name, a.getStatus())
			}
			a.applyLocked(func() { a.beforeShardScan = nil })
			if time.Sleep(maxRetryDelay); a.getStatus().BaseError != "" || !a.getStatus().IsRestorable {
				t.Errorf("without %s: got %+v", name, a.getStatus())
			}
		})
	}
}

func TestRunningFollowerRewritesDeletedSegment(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		instant := a.putValue("key", "before")
		a.waitForFollower()
		requireNoError(t, os.Remove(a.getPath(getSegmentName(2))))
		a.putValue("key", "after")
		a.waitForFollower()
		a.requireState(instant, "", valueMap{"key": "before"})
		a.requireState(time.Time{}, "", a.getValues())
	})
}

func TestFollowerStartsAgainInReplacedDirectory(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		synctest.Wait()
		requireNoError(t, errors.Join(os.Rename(a.directory, filepath.Join(t.TempDir(), "moved")), os.Mkdir(a.directory, 0o700)))
		a.putValue("key", "value")
		time.Sleep(maxRetryDelay)
		a.requireState(time.Time{}, "", a.getValues())
	})
}

func TestDamagedActiveSegmentLosesNoLaterChange(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		a.stopFollowing()
		a.damageFile(getSegmentName(2))
		a.putValue("key", "while stopped")
		if a.startFollowing(); a.getStatus().ArchivedCount != 1 {
			t.Errorf("got %+v", a.getStatus())
		}
		a.requireState(time.Time{}, "", a.getValues())
	})
}

func TestReadErrorIsNoDamage(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		a.putValue("key", "value")
		a.addBase()
		loaded, err := loadManifest(a.directory)
		requireNoError(t, err)
		content := readFiles(t, a.directory)[getSegmentName(2)]
		for size := range len(content) + 1 {
			input := io.MultiReader(bytes.NewReader(content[:size]), iotest.ErrReader(&fs.PathError{Op: "read", Err: unix.EIO}))
			reader, err := newSegmentReader(input, loaded.newSegmentFile("", 2).dataFile)
			if err == nil {
				err = reader.visitChanges(func(Change, []byte, int64) error { return nil })
			}
			if !frames.IsReadError(err) || errors.Is(err, frames.ErrDamaged) {
				t.Fatalf("after %d bytes: got error %v", size, err)
			}
		}
	})
}

func TestOlderManifestDeletesNoNewerData(t *testing.T) {
	for _, hasNewBase := range []bool{false, true} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.startFollowing()
			older := readFiles(t, a.directory)[manifestName]
			for _, value := range []string{"only copy", absent} {
				a.putValue("key", value)
				if a.waitForFollower(); hasNewBase {
					a.addBase()
				}
			}
			a.stopFollowing()
			a.expireCursors()
			newer := readFiles(t, a.directory)
			a.writeFile(manifestName, older)
			a.startFollowing()
			directories, _ := filepath.Glob(a.getPath(unlistedDirectoryPrefix + "*"))
			if len(directories) != 1 {
				t.Fatalf("expected one subdirectory, got %q", directories)
			}
			saved := readFiles(t, directories[0])
			for _, name := range []string{getSegmentName(2), getSegmentName(3), getSegmentName(4), getBaseName(3), getBaseName(4)} {
				if !bytes.Equal(saved[name], newer[name]) {
					t.Errorf("%s is lost", name)
				}
			}
		})
	}
}

func TestUnversionedBaseDoesNotFollowAnother(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		a.isUnversioned.Store(true)
		if a.addBase(); a.getStatus().BaseCount != 1 || !strings.Contains(a.getStatus().BaseError, "shard_versions") {
			t.Errorf("got %+v", a.getStatus())
		}
	})
}

func TestSilentShardDoesNotStopCheckOfWriteIDs(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.silentShard.Store(int64(testSharding.GetShard("key")%testSharding.ShardCount + 1))
		a.startFollowing()
		a.putValue("key", "value")
		a.waitForFollower()
		requireNoError(t, a.readArchive(func(opened *Archive) error {
			summary, err := opened.ReadState(t.Context(), time.Time{}, "", valueMap{})
			if summary.NewestWriteAt.After(time.Now()) || summary.NewestWriteAt.Before(a.log[0].Time) {
				t.Errorf("NewestWriteAt is %v at %v", summary.NewestWriteAt, time.Now())
			}
			return err
		}))
	})
}

func TestNewestStateDuringRestoreIsRefused(t *testing.T) {
	runUncheckedTest(t, func(t *testing.T, w *uncheckedWriter) {
		instant := w.archiveValue("before")
		restored := Change{Key: "key", Value: []byte("restored"), Version: 1 << wire.VersionGenerationShift, Time: time.Now()}
		requireNoError(t, w.active.addChanges([]Change{restored}))
		w.commitAfterMinute()
		_, err := w.readState(time.Time{}, "")
		requireError(t, err, "Select a --time before "+FormatTime(restored.Time))
		w.requireState(instant, "", valueMap{"key": "before"})
	})
}

func TestPruningVerifiesActiveSegmentThatDoesNotResume(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		a.addBase()
		a.stopFollowing()
		hiddenPath := filepath.Join(t.TempDir(), "hidden")
		requireNoError(t, errors.Join(os.Rename(a.getPath(getSegmentName(3)), hiddenPath), os.Mkdir(a.getPath(getSegmentName(3)), 0o700)))
		a.options.Retention = time.Second
		if a.startFollowing(); a.getStatus().BaseCount != 2 || a.getStatus().IsRestorable {
			t.Errorf("got %+v", a.getStatus())
		}
		requireNoError(t, errors.Join(os.Remove(a.getPath(getSegmentName(3))), os.Rename(hiddenPath, a.getPath(getSegmentName(3)))))
		if time.Sleep(maxRetryDelay); !a.getStatus().IsRestorable || len(a.getStatus().UnusableFiles)+len(a.getStatus().Gaps) > 0 {
			t.Errorf("got %+v", a.getStatus())
		}
	})
}

func TestUndoAndHistoryUseAnotherBase(t *testing.T) {
	for _, name := range []string{getBaseName(2), getBaseName(3)} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.write(newsroom, "key", "genuine")
			a.startFollowing()
			a.addBase()
			since := time.Now()
			a.write(thief, "key", "forged")
			a.stopFollowing()
			requireNoError(t, os.Remove(a.getPath(name)))
			a.requireUndo(UndoOptions{Since: since}, true, map[string]UndoOutcome{"key": OutcomeRestored})
			requireNoError(t, a.readArchive(func(opened *Archive) error {
				return opened.VisitHistory(t.Context(), "key", func(HistoryEvent) error { return nil })
			}))
		})
	}
}
