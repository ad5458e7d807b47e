package runner

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/clocksync"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// Each machine pings a random other one, which shows the queues that no node can see. A lost ping counts as pingTimeout.
const pingInterval, pingTimeout = 200 * time.Millisecond, time.Second

// startSeries records the counts of this machine and of its generator at the end of each step, and at the end of the run.
func (r *runner) startSeries(ctx context.Context) error {
	previous, err := machinespeed.ReadCounts()
	if err != nil {
		return err
	}
	if addresses := r.Topology.ListMachineAddresses(); len(addresses) > 1 {
		r.repeatInBackground(ctx, pingInterval, func() {
			target := addresses[(r.Topology.MachineIndex+1+rand.IntN(len(addresses)-1))%len(addresses)]
			r.background.Go(func() {
				roundTrip, err := clocksync.MeasureRoundTrip(ctx, target, pingTimeout)
				if err != nil {
					roundTrip = pingTimeout
					r.counter.AddCount("machine", "lost_pings", 1)
				}
				r.counter.AddCount("machine", "pings", 1)
				r.counter.AddCount("machine", "ping_us", int(roundTrip.Microseconds()))
			})
		})
	}
	r.background.Go(func() {
		for ctx.Err() == nil {
			step := series.Step{Index: series.GetStepIndex(history.NewTime(time.Now()))}
			timing.SleepUntil(ctx, time.Unix(0, (step.Index+1)*int64(series.StepDuration)))
			step.Counts = r.counter.TakeCounts()
			if current, err := machinespeed.ReadCounts(); err == nil {
				step.Counts.AddCounts(current.GetIncrease(previous))
				previous = current
			}
			if r.generator != nil {
				var counts series.Counts
				counts, step.Notes = r.generator.TakeStep()
				step.Counts.AddCounts(counts)
			}
			r.reportProblem(r.Output.AppendStep(step))
		}
	})
	return nil
}
