package runner

import (
	"context"
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/loadshare"
	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// weightInterval separates the measurements of a generator's steal, and the downloads of each other generator's weight.
	weightInterval = time.Second
	weightName     = "weight"
)

// canHandOverLoad requires a machine without nodes, because a paused generator keeps measuring under a synthetic load.
func (r *runner) canHandOverLoad() bool {
	return r.Exchange != nil && r.Topology.LoadIndex >= 0 && len(r.localNodes) == 0 && loadshare.CanPause(r.Topology.LoadMachineCount)
}

// startHandover keeps the generator's weights current until the final read.
func (r *runner) startHandover(ctx context.Context) error {
	if !r.canHandOverLoad() {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.getScheduleEnd().Add(-r.Scenario.Schedule.FinalRead))
	r.addCleanup(func() error { cancel(); return nil })
	firstMachineIndex := r.Topology.MachineIndex - r.Topology.LoadIndex
	for index := range r.Topology.LoadMachineCount {
		if index == r.Topology.LoadIndex {
			continue
		}
		r.repeatInBackground(ctx, weightInterval, func() {
			// A generator that does not answer keeps its last weight.
			var weight float64
			if r.Exchange.GetValue(ctx, firstMachineIndex+index, weightName, &weight) == nil {
				r.generator.Weights.SetWeight(index, weight)
			}
		})
	}
	r.background.Go(func() {
		for {
			isPaused := r.generator.Weights.GetOwnShare() == 0
			stolenShare, err := measureSteal(ctx, isPaused || r.loadGenerator.Load() == nil)
			if ctx.Err() != nil {
				return
			}
			weight := r.generator.Weights.RecordSteal(stolenShare, weightInterval)
			r.reportProblem(errors.Join(err, r.Exchange.PublishValue(weightName, weight)))
			if isPaused != (weight == 0) {
				r.logger.Printf("the host takes %.0f%% of the time, so the generator's weight is now %.2f", 100*stolenShare, weight)
			}
			if weight == 0 {
				r.counter.AddCount("machine", "paused_seconds", int(weightInterval.Seconds()))
			}
		}
	})
	return nil
}

// measureSteal takes weightInterval. An idle machine needs a synthetic load, because it shows little steal on any host.
func measureSteal(ctx context.Context, isIdle bool) (stolenShare float64, err error) {
	if isIdle {
		speed, err := machinespeed.MeasureSpeed(ctx, weightInterval)
		return speed.StolenShare, err
	}
	before, beforeErr := machinespeed.ReadCounters()
	timing.SleepUntil(ctx, before.ReadAt.Add(weightInterval))
	after, afterErr := machinespeed.ReadCounters()
	return after.GetSharesSince(before).Stolen, errors.Join(beforeErr, afterErr)
}
