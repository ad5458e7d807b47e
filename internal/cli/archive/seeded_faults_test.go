package archive

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

var seedCount = flag.Uint64("archive-seeds", 4, "number of seeds of TestListedPointsSurviveRandomFaults")

// faultSchedule applies random faults to an archive, and compares it with the true history.
type faultSchedule struct {
	*faultyArchive
	random *rand.Rand
	// instants are true times between two writes.
	instants []time.Time
	// lastingSteps are those that the follower may have accepted.
	lastingSteps  []clockStep
	restoredCount int
}

// clockStep is a range of true time in which the cluster's clock had offset.
type clockStep struct {
	TimeRange
	offset time.Duration
}

func (s *faultSchedule) writeKeys(duration time.Duration) {
	for range 4 {
		value := []string{absent, fmt.Sprint(s.random.Int()), fmt.Sprint(s.random.Int())}[s.random.IntN(3)]
		s.instants = append(s.instants, s.putValue(testKeys[s.random.IntN(len(testKeys))], value))
		time.Sleep(duration / 4)
	}
}

// killFollower continues with the files as they are now, and with a torn end of the last segment.
func (s *faultSchedule) killFollower() {
	synctest.Wait()
	copied := s.t.TempDir()
	requireNoError(s.t, os.CopyFS(copied, os.DirFS(s.directory)))
	s.stopFollowing()
	s.directory = copied
	if file, err := os.OpenFile(s.getPath(getSegmentName(s.getManifest().getLastPeriod().LastSegment)), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_, err = file.WriteString("\x7fCtorn")
		requireNoError(s.t, err)
		requireNoError(s.t, file.Close())
	}
	s.writeKeys(time.Second)
}

func (s *faultSchedule) getManifest() *manifest {
	loaded, err := loadManifest(s.directory)
	requireNoError(s.t, err)
	return &loaded
}

// selectFile returns the name of an intact base or segment, or of an index.
func (s *faultSchedule) selectFile() string {
	synctest.Wait()
	unusable := s.getStatus().UnusableFiles
	files := slices.DeleteFunc(s.getManifest().listFiles(s.directory), func(file *dataFile) bool { return unusable[filepath.Base(file.path)] != "" })
	file := files[s.random.IntN(len(files))]
	if s.random.IntN(5) == 0 && file.hasIndexFile() {
		return filepath.Base(file.path) + indexSuffix
	}
	return filepath.Base(file.path)
}

func (s *faultSchedule) stepClock(isLasting bool) {
	offset := []time.Duration{10 * time.Minute, -10 * time.Minute, 240 * time.Hour, -240 * time.Hour}[s.random.IntN(4)]
	startedAt, settleTime := time.Now(), minClockStepDuration+3*clockCheckInterval
	s.clockOffset.Store(int64(offset))
	if s.random.IntN(2) == 0 {
		s.killFollower()
		s.startFollowing()
	}
	if s.writeKeys(4 * time.Second); isLasting {
		s.writeKeys(settleTime)
		s.lastingSteps = append(s.lastingSteps, clockStep{TimeRange{startedAt, time.Now()}, offset})
		defer s.writeKeys(settleTime)
	}
	s.clockOffset.Store(0)
	// The follower notices the correction before the next step.
	s.writeKeys(clockCheckInterval + time.Second)
}

// applyFault reports whether the fault may make points of the retention unrestorable.
func (s *faultSchedule) applyFault() (mayLosePoints bool) {
	switch kind := s.random.IntN(30); {
	case kind < 4:
		s.stepClock(kind == 0)
		return kind == 0
	case kind < 10:
		s.killFollower()
		s.startFollowing()
	case kind < 12:
		s.killFollower()
		s.expireCursors()
		s.startFollowing()
	case kind < 15:
		s.timelessFeedCount.Store(3)
	case kind < 18:
		s.failBases()
		s.writeKeys(15 * time.Second)
		s.applyLocked(func() { s.beforeShardScan = delayScan })
	case kind < 22:
		// Reading a directory fails like reading a disk.
		s.killFollower()
		path, hiddenPath := s.getPath(s.selectFile()), filepath.Join(s.t.TempDir(), "hidden")
		requireNoError(s.t, os.Rename(path, hiddenPath))
		requireNoError(s.t, os.Mkdir(path, 0o700))
		s.startFollowing()
		synctest.Wait()
		if os.Remove(path) == nil {
			requireNoError(s.t, os.Rename(hiddenPath, path))
		}
	default:
		name, isStopped := s.selectFile(), s.random.IntN(3) == 0
		if isStopped {
			s.stopFollowing()
		}
		if kind < 26 {
			s.damageFile(name)
		} else {
			requireNoError(s.t, os.Remove(s.getPath(name)))
		}
		if isStopped {
			s.startFollowing()
		}
		return true
	}
	return false
}

func delayScan(int) error {
	time.Sleep(300 * time.Millisecond)
	return nil
}

func (s *faultSchedule) getTrueState(instant time.Time, prefix string) valueMap {
	values := valueMap{}
	for index, change := range s.log {
		if !s.writeTimes[index].After(instant) && len(change.Key) >= len(prefix) && change.Key[:len(prefix)] == prefix {
			if values[change.Key] = string(change.Value); change.IsDeleted {
				delete(values, change.Key)
			}
		}
	}
	return values
}

// checkListedPoints restores the ends of each range, and some points within them.
func (s *faultSchedule) checkListedPoints(status Status) {
	for _, listed := range status.RestorableRanges {
		points := []time.Time{listed.From, listed.Until}
		for range 3 {
			points = append(points, listed.From.Add(time.Duration(s.random.Int64N(int64(listed.Until.Sub(listed.From))+1))))
		}
		for _, point := range points {
			prefix := []string{"", "a"}[s.random.IntN(2)]
			actual, err := s.readState(point, prefix)
			// The archive's times are the cluster's, so a lasting step renames the points within it.
			isRight := maps.Equal(actual, s.getTrueState(point, prefix)) && !point.After(time.Now())
			for _, step := range s.lastingSteps {
				isRight = isRight || step.containsTime(point.Add(-step.offset)) && maps.Equal(actual, s.getTrueState(point.Add(-step.offset), prefix))
			}
			if s.restoredCount++; err != nil || !isRight {
				s.t.Fatalf("at %v with prefix %q: expected %q, got %q and error %v\n%s", point, prefix, s.getTrueState(point, prefix), actual, err, status.FormatLines())
			}
		}
	}
	if status.IsRestorable {
		s.requireState(time.Time{}, "", s.getValues())
	}
}

// checkRetention follows a fault. previous is the manifest, and previousRanges are the listed points, from before it.
func (s *faultSchedule) checkRetention(previous *manifest, previousRanges []TimeRange, mayLosePoints bool) {
	current, status := s.getManifest(), s.getStatus()
	var restorableTime time.Duration
	for periodIndex := range current.Periods {
		for _, restorable := range current.listPeriodRanges(s.directory, &current.Periods[periodIndex], status.UnusableFiles) {
			restorableTime += restorable.Until.Sub(restorable.From)
		}
	}
	if current.Periods[0].FirstSegment != previous.Periods[0].FirstSegment && restorableTime < s.options.Retention {
		s.t.Fatalf("pruning has left only %v:\n%s", restorableTime, status.FormatLines())
	}
	for _, instant := range s.instants {
		wasListed := slices.ContainsFunc(previousRanges, func(r TimeRange) bool { return r.containsTime(instant) })
		if wasListed && !mayLosePoints && time.Since(instant) < s.options.Retention && !s.isListed(instant) {
			s.t.Fatalf("the point %v is within the retention, and is lost:\n%s", instant, status.FormatLines())
		}
	}
}

// Every listed point restores exactly, and pruning deletes nothing that a point of the retention needs.
func TestListedPointsSurviveRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFaultTest(t, func(t *testing.T, a *faultyArchive) {
				s := &faultSchedule{faultyArchive: a, random: rand.New(rand.NewPCG(seed, 1))}
				a.options.Retention, a.options.BaseInterval, a.beforeShardScan = 40*time.Second, 12*time.Second, delayScan
				a.startFollowing()
				for range 16 {
					previous, previousRanges := s.getManifest(), s.getStatus().RestorableRanges
					mayLosePoints := s.applyFault()
					s.writeKeys(4 * time.Second)
					a.waitForFollower()
					synctest.Wait()
					s.checkListedPoints(s.getStatus())
					s.checkRetention(previous, previousRanges, mayLosePoints)
				}
				if time.Sleep(35 * time.Second); !s.getStatus().IsRestorable || s.getStatus().LagSeconds > 1 || s.restoredCount < 40 {
					t.Errorf("after %d restores: got %+v", s.restoredCount, s.getStatus())
				}
			})
		})
	}
}
