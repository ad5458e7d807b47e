package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// checkStepDuringDowntime steps the clock back by less than maxCommitDelay and than the preceding downtime. It returns an
// error if the state from before the step has a later change. isReported is false for nodes that have restarted.
func checkStepDuringDowntime(a *faultyArchive, isCorrected, hasOtherWrites, isReported bool) error {
	a.putValue("site/key", "genuine")
	a.startFollowing()
	a.stopFollowing()
	for index := range 23 {
		if hasOtherWrites {
			a.putValue(fmt.Sprint("other/", index), "value")
		}
		time.Sleep(time.Second)
	}
	intactAt := time.Now()
	time.Sleep(2 * time.Second)
	if a.clockOffset.Store(int64(-20 * time.Second)); isReported {
		a.reportedStepAt.Store(new(time.Now()))
	}
	if a.putValue("site/key", "forged"); isCorrected {
		a.clockOffset.Store(0)
	}
	a.startFollowing()
	time.Sleep(22 * time.Second)
	if values, err := a.readState(intactAt, "site/"); err == nil && values["site/key"] != "genuine" {
		return fmt.Errorf("isCorrected=%t, hasOtherWrites=%t: the state before the step is %q", isCorrected, hasOtherWrites, values)
	}
	return nil
}

func TestBackwardStepDuringDowntimeBackdatesNoChange(t *testing.T) {
	for _, scenario := range []struct{ isCorrected, hasOtherWrites bool }{{false, false}, {false, true}, {true, true}} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			if err := checkStepDuringDowntime(a, scenario.isCorrected, scenario.hasOtherWrites, false); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCorrectedStepInAnIdleShardBackdatesNoChange(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		if err := checkStepDuringDowntime(a, true, false, true); err != nil {
			t.Error(err)
		}
	})
}

// Only the leader has the earlier time, so every reading of the follower is current.
func TestStepThatOnlyTheLeaderSeesBackdatesNoChange(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.putValue("site/key", "genuine")
		a.startFollowing()
		time.Sleep(30 * time.Second)
		intactAt := time.Now()
		time.Sleep(2*time.Second + time.Millisecond)
		a.clockOffset.Store(int64(-20 * time.Second))
		a.putValue("site/key", "forged")
		a.clockOffset.Store(0)
		time.Sleep(10 * time.Second)
		var violation error
		if values, err := a.readState(intactAt, "site/"); err == nil && values["site/key"] != "genuine" {
			violation = fmt.Errorf("got the state %q, expected the genuine value or an error", values)
		}
		knownbug.ExpectFailure(t, "bug-downtime-step-backdates-changes", violation)
	})
}

func TestReportedStepLeavesALaterDowntimeRestorable(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.reportedStepAt.Store(new(time.Now()))
		a.startFollowing()
		time.Sleep(2 * clockTolerance)
		a.stopFollowing()
		a.putValue("site/key", "first")
		time.Sleep(20 * time.Second)
		instant := time.Now()
		time.Sleep(20 * time.Second)
		a.putValue("site/key", "second")
		a.startFollowing()
		if values, err := a.readState(instant, "site/"); err != nil || values["site/key"] != "first" {
			t.Errorf("got the state %q and error %v, expected the first value", values, err)
		}
	})
}

// The feed is the same as if the change had been made 20 s earlier.
func TestCorrectedStepAcrossRestartsBackdatesNoChange(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		knownbug.ExpectFailure(t, "bug-downtime-step-backdates-changes", checkStepDuringDowntime(a, true, false, false))
	})
}
