package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jorvik-press/shiftkv/client"
)

func runArchiveTest(t *testing.T, test func(t *testing.T, a *testArchive)) {
	synctest.Test(t, func(t *testing.T) { test(t, newTestArchive(t)) })
}

// testKeys are prefixes of each other, and have the bytes that an index escapes.
var testKeys = []string{"a", "a/", "a/1", "a/2", "a\x00", "a\x00\x00", "a\x00\xff", "a\xff", "b/1", "b/2", "\x00", "ü"}

func (a *testArchive) writeRandomKey(random *rand.Rand, tokenID string) {
	value := []string{absent, "", fmt.Sprint(random.Int()), strings.Repeat(fmt.Sprint(random.Int()), 1000)}[random.IntN(4)]
	a.write(tokenID, testKeys[random.IntN(len(testKeys))], value)
}

func (a *testArchive) getStatus() Status {
	status, err := ReadStatus(a.directory)
	requireNoError(a.t, err)
	return status
}

func TestEveryRetainedPointInTimeIsRestorable(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		random, baseRandom := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
		a.beforeShardScan = func(int) error {
			a.write(newsroom, fmt.Sprint("during-base/", baseRandom.IntN(5)), fmt.Sprint(baseRandom.Int()))
			return nil
		}
		a.options.Retention, a.options.BaseInterval = 12*time.Second, 4*time.Second
		a.startFollowing()
		var instants []time.Time
		for step := range 40 {
			for range 5 {
				a.writeRandomKey(random, newsroom)
				instants = append(instants, time.Now())
			}
			if time.Sleep(time.Second); step%9 == 0 {
				a.stopFollowing()
				a.startFollowing()
			}
		}
		a.applyLocked(func() { a.beforeShardScan = nil })
		a.waitForFollower()
		a.stopFollowing()
		status, restoredCount := a.getStatus(), 0
		for _, instant := range instants {
			if instant.Before(status.RestorableRanges[0].From) {
				_, err := a.readState(instant, "")
				if requireError(t, err, "lacks the state"); time.Since(instant) <= a.options.Retention {
					t.Fatalf("the point %v is within the retention", instant)
				}
				continue
			}
			expected := valueMap{}
			for _, change := range a.log {
				if !change.Time.After(instant) {
					if expected[change.Key] = string(change.Value); change.IsDeleted {
						delete(expected, change.Key)
					}
				}
			}
			a.requireState(instant, []string{"", "a", "a\x00", "a/", "c"}[restoredCount%5], expected)
			restoredCount++
		}
		a.requireState(time.Time{}, "", a.getValues())
		files, _ := filepath.Glob(filepath.Join(a.directory, "base-*.backup"))
		if _, err := a.verifyArchive(); err != nil || restoredCount < 40 || restoredCount > 100 || len(files) != status.BaseCount {
			t.Errorf("restored %d points from %d bases in files %q, with error %v", restoredCount, status.BaseCount, files, err)
		}
	})
}

func TestReaderDefersPruning(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.options.Retention, a.options.BaseInterval = time.Second, time.Second
		a.write(newsroom, "key", "value")
		a.startFollowing()
		requireNoError(t, a.readArchive(func(opened *Archive) error {
			time.Sleep(10 * time.Second)
			_, err := opened.Verify(t.Context(), func(int) {})
			return err
		}))
		deferredCount := a.getStatus().BaseCount
		if a.waitForFollower(); a.getStatus().BaseCount >= deferredCount {
			t.Errorf("expected fewer than %d bases, got %+v", deferredCount, a.getStatus())
		}
	})
}

func TestPruningKeepsLastRestorablePointWhileBasesFail(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.options.Retention = time.Second
		a.write(newsroom, "key", "value")
		a.startFollowing()
		instant, expected := time.Now(), a.getValues()
		a.causeGap(func() { a.beforeShardScan = func(int) error { return errors.New("the scan failed") } })
		a.startFollowing()
		time.Sleep(20 * time.Second)
		a.requireState(instant, "", expected)
		_, err := a.readState(time.Time{}, "")
		requireError(t, err, "until a base is complete")
		a.applyLocked(func() { a.beforeShardScan = nil })
		time.Sleep(30 * time.Second)
		if a.requireState(time.Time{}, "", a.getValues()); len(a.getStatus().Gaps) != 0 {
			t.Errorf("expected the first period to be pruned, got %+v", a.getStatus())
		}
	})
}

func TestGapIsRecordedAndFollowedByBase(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.write(newsroom, "key", "in base")
		a.startFollowing()
		a.write(thief, "key", absent)
		beforeGap, expected := time.Now(), a.getValues()
		var inGap time.Time
		a.causeGap(func() {
			a.write(newsroom, "key", "in gap")
			inGap = time.Now()
		})
		a.startFollowing()
		a.write(newsroom, "key", "after gap")
		a.waitForFollower()
		a.requireState(beforeGap, "", expected)
		a.requireState(time.Now(), "", a.getValues())
		for _, instant := range []time.Time{inGap, time.Now().Add(time.Hour)} {
			_, err := a.readState(instant, "")
			requireError(t, err, "has a gap from")
		}
		var history []string
		requireNoError(t, a.readArchive(func(opened *Archive) error {
			return opened.VisitHistory(t.Context(), "key", func(event HistoryEvent) error {
				switch {
				case event.Gap != nil:
					history = append(history, fmt.Sprint("gap ", event.Gap.From.Before(inGap) && event.Gap.Until.After(inGap)))
				case event.Base != nil:
					history = append(history, string(event.Base.Value))
				default:
					history = append(history, event.Change.TokenID+" "+string(event.Change.Value))
				}
				return nil
			})
		}))
		if expected := []string{"in base", thief + " ", "gap true", "in gap", newsroom + " after gap"}; !slices.Equal(history, expected) {
			t.Errorf("expected the history %q, got %q", expected, history)
		}
	})
}

func readFiles(t *testing.T, directory string) map[string][]byte {
	entries, err := os.ReadDir(directory)
	requireNoError(t, err)
	files := map[string][]byte{}
	for _, entry := range entries {
		if entry.Name() != reserveName {
			files[entry.Name()], err = os.ReadFile(filepath.Join(directory, entry.Name()))
			requireNoError(t, err)
		}
	}
	return files
}

func (a *testArchive) writeFile(name string, content []byte) {
	requireNoError(a.t, os.WriteFile(filepath.Join(a.directory, name), content, 0o600))
}

// A power loss leaves the earlier manifest, and any part of what was written after it, followed by arbitrary bytes.
func TestFollowerRecoversFromPowerLossAtEveryByte(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.startFollowing()
		a.write(newsroom, "committed", "value")
		a.waitForFollower()
		a.stopFollowing()
		before := readFiles(t, a.directory)
		a.write(newsroom, "committed", absent)
		a.write(newsroom, "uncommitted", "value")
		a.startFollowing()
		a.stopFollowing()
		a.options.StartsWithBase = true
		a.startFollowing()
		a.stopFollowing()
		a.options.StartsWithBase = false
		after, activeName := readFiles(t, a.directory), getSegmentName(2)
		for _, tornName := range []string{activeName, getSegmentName(3)} {
			for size := len(before[tornName]); size <= len(after[tornName]); size++ {
				a.directory = t.TempDir()
				for name, content := range after {
					a.writeFile(name, content)
				}
				a.writeFile(manifestName, before[manifestName])
				a.writeFile(manifestName+partialSuffix, after[manifestName][:size])
				a.writeFile(tornName, append(slices.Clone(after[tornName][:size]), make([]byte, size%2*100)...))
				a.requireState(time.Time{}, "", valueMap{"committed": "value"})
				a.startFollowing()
				a.stopFollowing()
				a.requireState(time.Time{}, "", a.getValues())
				if _, err := os.Stat(filepath.Join(a.directory, activeName+indexSuffix)); err == nil {
					t.Fatal("the active segment has an index of a later state")
				}
				if result, err := a.verifyArchive(); err != nil || result.ChangeCount != 3 || len(result.Gaps) > 0 {
					t.Fatalf("with %d bytes of %s: got %+v and error %v", size, tornName, result, err)
				}
			}
		}
	})
}

func TestDamageAtEveryByteIsDetected(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.write(newsroom, "key/base", "value")
		a.startFollowing()
		since := time.Now()
		a.write(thief, "key/base", "forged")
		a.waitForFollower()
		a.stopFollowing()
		a.options.StartsWithBase = true
		a.startFollowing()
		a.write(thief, "key/active", "forged")
		a.waitForFollower()
		a.stopFollowing()
		files := readFiles(t, a.directory)
		for name, content := range files {
			for offset := range content {
				damaged := slices.Clone(content)
				damaged[offset] ^= 1 << (offset % 8)
				for _, variant := range [][]byte{content[:offset], damaged} {
					a.writeFile(name, variant)
					if offset%16 == 0 || !strings.HasSuffix(name, indexSuffix) && len(variant) > offset {
						if _, err := a.verifyArchive(); err == nil || !strings.Contains(err.Error(), strings.TrimSuffix(name, indexSuffix)) {
							t.Fatalf("%s with %d bytes and damage at %d: got error %v", name, len(variant), offset, err)
						}
					}
				}
				// A read through an index may succeed, but only with the right result.
				if offset%4 == 0 {
					if values, err := a.readState(since.Add(time.Second), "key/"); err == nil && (len(values) != 1 || values["key/base"] != "forged") {
						t.Fatalf("%s with damage at %d: got %q", name, offset, values)
					}
				}
			}
			a.writeFile(name, content)
		}
		for _, names := range [][2]string{{getSegmentName(1), getSegmentName(2)}, {getBaseName(2), getBaseName(3)}, {getBaseName(2) + indexSuffix, getBaseName(3) + indexSuffix}} {
			a.writeFile(names[0], files[names[1]])
			_, err := a.verifyArchive()
			requireError(t, err, strings.TrimSuffix(names[0], indexSuffix))
			a.writeFile(names[0], files[names[0]])
		}
		_, err := a.verifyArchive()
		requireNoError(t, err)
	})
}

func TestFollowerReplacesLostFiles(t *testing.T) {
	for name, gapCount := range map[string]int{getSegmentName(2): 1, getBaseName(2): 0, getBaseName(2) + indexSuffix: 0} {
		runArchiveTest(t, func(t *testing.T, a *testArchive) {
			a.write(newsroom, "base", "value")
			a.startFollowing()
			a.write(newsroom, "change", "value")
			a.waitForFollower()
			a.stopFollowing()
			requireNoError(t, os.Remove(filepath.Join(a.directory, name)))
			a.startFollowing()
			a.stopFollowing()
			a.requireState(time.Time{}, "", a.getValues())
			if _, err := os.Stat(filepath.Join(a.directory, name)); len(a.getStatus().Gaps) != gapCount || (err == nil) != strings.HasSuffix(name, indexSuffix) {
				t.Errorf("without %s: got %+v and error %v", name, a.getStatus(), err)
			}
		})
	}
}

func TestFollowerRefusesOtherDirectories(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.startFollowing()
		requireError(t, Follow(t.Context(), a, testSharding, a.directory, a.options), `another "backup follow"`)
		a.stopFollowing()
		requireError(t, Follow(t.Context(), a, client.Sharding{ClusterID: "other", ShardCount: 3}, a.directory, a.options), `this is cluster "other"`)
		requireError(t, a.readArchive(func(opened *Archive) error {
			_, err := opened.Undo(context.Background(), a, "other", nil, UndoOptions{})
			return err
		}), `this is cluster "other"`)
		requireNoError(t, os.Remove(filepath.Join(a.directory, manifestName)))
		fileCount := len(readFiles(t, a.directory))
		if requireError(t, Follow(t.Context(), a, testSharding, a.directory, a.options), "needs an empty directory"); len(readFiles(t, a.directory)) != fileCount {
			t.Error("the refused directory has changed")
		}
	})
}

func TestFollowerReportsLagOfOutageAndEndsAtRevocation(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		var maxLag float64
		a.options.ReportStatus = func(status Status) { maxLag = max(maxLag, status.LagSeconds) }
		go func() {
			for _, feedError := range []error{client.ErrUnavailable, errors.New("unexpected"), nil, client.ErrUnauthenticated} {
				time.Sleep(20 * time.Second)
				a.applyLocked(func() { a.feedError = feedError })
				a.write(newsroom, "key", fmt.Sprint(feedError))
			}
		}()
		if err := Follow(t.Context(), a, testSharding, a.directory, a.options); !errors.Is(err, client.ErrUnauthenticated) || maxLag < 40 || maxLag > 52 {
			t.Errorf("got error %v and a lag of %v s", err, maxLag)
		}
		time.Sleep(time.Second)
		a.requireState(time.Time{}, "", valueMap{"key": "<nil>"})
	})
}

func TestSummaryBoundsWriteIDsThatWereNotChecked(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.startFollowing()
		a.write(newsroom, "key", "checked")
		a.waitForFollower()
		a.stopFollowing()
		checkedAt := a.getStatus().CompleteUntil
		a.write(newsroom, "key", "unchecked")
		s, err := openStore(a.directory, nil, a.key, a.options.ReportEvent)
		requireNoError(t, err)
		requireNoError(t, s.resumeActiveSegment())
		defer s.close()
		requireNoError(t, errors.Join(s.addBatch(client.ChangeBatch{Changes: a.log[1:], Cursor: "2", CompleteUntil: time.Now()}), s.commit()))
		for instant, isAhead := range map[time.Time]bool{checkedAt: false, {}: true} {
			requireNoError(t, a.readArchive(func(opened *Archive) error {
				summary, err := opened.ReadState(t.Context(), instant, "", valueMap{})
				if summary.NewestWriteAt.Before(a.log[0].Time) || summary.NewestWriteAt.After(time.Now().Add(5*time.Minute)) != isAhead {
					t.Errorf("at %v: got %v", instant, summary.NewestWriteAt)
				}
				return err
			}))
		}
	})
}

// burstFeed returns its batches at once, like the parts of a client.Feed, and then waits.
type burstFeed struct {
	*fakeCluster
	batches []client.ChangeBatch
}

func (feed *burstFeed) OpenFeed(string) (Feed, error) { return feed, nil }
func (*burstFeed) Close()                             {}

func (feed *burstFeed) Next(ctx context.Context) (batch client.ChangeBatch, _ error) {
	if len(feed.batches) == 0 {
		return batch, sleep(ctx, time.Hour)
	}
	batch, feed.batches = feed.batches[0], feed.batches[1:]
	return batch, nil
}

func TestCommitDoesNotWaitForNextBatch(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, a *testArchive) {
		a.startFollowing()
		a.stopFollowing()
		a.write(newsroom, "first", "value")
		a.write(newsroom, "second", "value")
		feed := &burstFeed{a.fakeCluster, []client.ChangeBatch{{Changes: a.log[:1], Cursor: "1"}, {Changes: a.log[1:], Cursor: "2"}}}
		defer synctest.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = Follow(ctx, feed, testSharding, a.directory, a.options) }()
		if time.Sleep(2 * commitDelay); a.getStatus().ArchivedCount != 2 {
			t.Errorf("expected 2 committed changes, got %+v", a.getStatus())
		}
	})
}
