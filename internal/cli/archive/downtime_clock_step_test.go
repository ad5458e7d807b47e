package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// The step is shorter than maxCommitDelay and than the preceding downtime.
func TestBackwardStepDuringDowntimeBackdatesNoChange(t *testing.T) {
	for _, isCorrected := range []bool{false, true} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.putValue("site/key", "genuine")
			a.startFollowing()
			a.stopFollowing()
			for index := range 23 {
				a.putValue(fmt.Sprint("other/", index), "value")
				time.Sleep(time.Second)
			}
			intactAt := time.Now()
			time.Sleep(2 * time.Second)
			a.clockOffset.Store(int64(-20 * time.Second))
			if a.putValue("site/key", "forged"); isCorrected {
				a.clockOffset.Store(0)
			}
			a.startFollowing()
			time.Sleep(22 * time.Second)
			var violation error
			if values, err := a.readState(intactAt, "site/"); err == nil && values["site/key"] != "genuine" {
				violation = fmt.Errorf("isCorrected=%t: the state before the step is %q", isCorrected, values)
			}
			knownbug.ExpectFailure(t, "bug-downtime-step-backdates-changes", violation)
		})
	}
}
