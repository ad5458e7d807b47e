package archive

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// shiftLocalClock has the effect of a change of this machine's wall clock by offset, while no follower runs.
func (s *faultSchedule) shiftLocalClock(offset time.Duration) {
	shifted := s.getManifest()
	shifted.ClockOffset += offset
	requireNoError(s.t, saveSignedDocument(s.getPath(manifestName), manifestPurpose, *shifted, s.key))
}

// restartWithSlowClock reads a backlog with a local clock that is behind by delay, first in an undo and then in the follower.
func (s *faultSchedule) restartWithSlowClock(delay time.Duration) {
	s.stopFollowing()
	s.shiftLocalClock(-delay)
	for range 4 {
		s.writeKeys(4 * time.Second)
	}
	since := time.Now()
	s.instants = append(s.instants, since, s.putValue("forged", fmt.Sprint(s.random.Int())))
	if result, _, err := s.runUndo(UndoOptions{Since: since}, true); err != nil || result.ChangeCounts[thief] != 1 || len(result.Gaps) > 0 {
		s.t.Errorf("with a delay of %v: expected an undo of 1 change without a gap, got %+v and error %v", delay, result, err)
	}
	s.startFollowing()
	if result, _, err := s.runUndo(UndoOptions{Since: since}, true); err == nil && result.IsComplete() && result.ChangeCounts[thief] == 0 {
		s.t.Errorf("with a delay of %v: the undo omits a change, and is complete", delay)
	}
	if delay > maxLocalClockError {
		// The clock is corrected before the follower accepts the difference as a step.
		s.stopFollowing()
		s.shiftLocalClock(delay)
		s.startFollowing()
	}
}

// restartAfterBackwardStep steps by less than maxCommitDelay, with a follower that observes the step or is stopped.
func (s *faultSchedule) restartAfterBackwardStep(isObserved bool) {
	if !isObserved {
		s.stopFollowing()
	}
	s.clockOffset.Store(int64(-20 * time.Second))
	time.Sleep(time.Duration(1+s.random.IntN(8)) * time.Second)
	if isObserved {
		s.killFollower()
	} else {
		s.writeKeys(time.Second)
	}
	s.startFollowing()
	s.writeKeys(12 * time.Second)
	s.clockOffset.Store(0)
}

// checkListedInstants restores each listed one of instants, and then forgets them.
func (s *faultSchedule) checkListedInstants() {
	for _, instant := range s.instants {
		if !s.isListed(instant) {
			continue
		}
		if actual, err := s.readState(instant, ""); err != nil || !maps.Equal(actual, s.getTrueState(instant, "")) {
			s.t.Fatalf("at %v: expected %q, got %q and error %v\n%s", instant, s.getTrueState(instant, ""), actual, err, s.getStatus().FormatLines())
		}
	}
	s.instants = nil
}

// The clock errors are small enough to look like a backlog or a slow commit, or are the follower's own.
func TestListedPointsSurviveRestartsWithWrongClocks(t *testing.T) {
	faults := map[string]func(*faultSchedule){
		"slow_local_clock":      func(s *faultSchedule) { s.restartWithSlowClock(time.Duration(7+s.random.IntN(9)) * time.Second) },
		"very_slow_local_clock": func(s *faultSchedule) { s.restartWithSlowClock(10 * time.Minute) },
		"observed_step":         func(s *faultSchedule) { s.restartAfterBackwardStep(true) },
		"unobserved_step":       func(s *faultSchedule) { s.restartAfterBackwardStep(false) },
	}
	for name, applyFault := range faults {
		for seed := range (*seedCount + 1) / 2 {
			t.Run(fmt.Sprint(name, ",seed=", seed), func(t *testing.T) {
				t.Parallel()
				runFaultTest(t, func(t *testing.T, a *faultyArchive) {
					s := &faultSchedule{faultyArchive: a, random: rand.New(rand.NewPCG(seed, 2))}
					a.startFollowing()
					for range 4 {
						s.writeKeys(6 * time.Second)
					}
					applyFault(s)
					s.writeKeys(minClockStepDuration + 3*clockCheckInterval)
					synctest.Wait()
					s.checkListedInstants()
					if s.checkListedPoints(s.getStatus()); !s.getStatus().IsRestorable || s.getStatus().LagSeconds > 1 {
						t.Errorf("got %+v", s.getStatus())
					}
				})
			})
		}
	}
}

func TestPrintedRangeStartIsRestorable(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		time.Sleep(time.Millisecond / 3)
		a.putValue("key", "value")
		a.startFollowing()
		start, err := ParseTime(strings.Fields(a.getStatus().FormatLines())[3], time.Now())
		requireNoError(t, err)
		a.requireState(start, "", valueMap{"key": "value"})
	})
}
