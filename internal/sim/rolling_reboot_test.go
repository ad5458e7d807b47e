package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// No process measures both before and after the step: the clocks have no majority in between, or their replies are lost.
func TestPlacementIsExposedAfterARollingRebootCorrectsTheClocks(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount          int
		dropsClockRequests bool
	}{{2, false}, {2, true}, {3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startSpanningFixture(t, test.nodeCount)
			f.stepClocks(time.Minute, f.ListNodes()...)
			f.RunFor(10 * time.Second)
			f.rotate(2)
			f.requireExposedUntilMoved(f.putKeys(1, objectSize), func() {
				for _, step := range []time.Duration{-time.Minute, 0} {
					dropped := dropMessages(f, func(message, *wire.ClockRequest) bool { return test.dropsClockRequests })
					for _, node := range f.ListNodes() {
						f.Crash(node)
						f.StepClock(node, step)
						f.Restart(node)
						f.RunFor(10 * time.Second)
					}
					f.removeRules(dropped)
					f.RunFor(2 * time.Minute)
				}
			})
		})
	}
}
