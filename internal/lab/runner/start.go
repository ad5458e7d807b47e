package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/exchange"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// preparationTimeout is how long after StartTime a machine may still be creating its data.
	preparationTimeout = 15 * time.Minute
	// startNotice lets every machine download the start of the schedule before it arrives.
	startNotice = 3 * exchange.RetryInterval

	preparedName, startName = "prepared", "start"
)

// getScheduleStart returns StartTime until the machines have agreed on a start.
func (r *runner) getScheduleStart() time.Time {
	if start := r.scheduleStart.Load(); start != nil {
		return *start
	}
	return r.StartTime
}

// waitForStart returns at the start of the schedule: StartTime, or later if a machine was not prepared by then.
// Nodes that start late would make the attack begin before the groups have left the attacker's snapshot.
func (r *runner) waitForStart(ctx context.Context) error {
	if r.Exchange != nil && r.scheduleStart.Load() == nil {
		start, err := r.obtainStart(ctx)
		if err != nil {
			return fmt.Errorf("wait until every machine has created its data: %w", err)
		}
		r.scheduleStart.Store(&start)
		r.record.AccessRecord(func(record *recording.Record) { record.ScheduleStart = &start })
		if err := r.saveRecord(); err != nil {
			return err
		}
	}
	if r.phaseEnd = r.getScheduleStart(); r.Exchange != nil {
		r.logger.Printf("the schedule runs from %s to %s", r.phaseEnd.Format(time.RFC3339), r.getScheduleEnd().Format(time.RFC3339))
	}
	timing.SleepUntil(ctx, r.phaseEnd)
	return ctx.Err()
}

// obtainStart returns the start that machine 0 chooses once all machines are prepared.
func (r *runner) obtainStart(ctx context.Context) (start time.Time, err error) {
	ctx, cancel := context.WithDeadline(ctx, r.StartTime.Add(preparationTimeout))
	defer cancel()
	if err := r.Exchange.PublishValue(preparedName, true); err != nil {
		return start, err
	}
	if r.Topology.MachineIndex != 0 {
		err = r.Exchange.WaitForValue(ctx, 0, startName, &start)
		return start, err
	}
	for machine := range r.Exchange.GetMachineCount() {
		if err := r.Exchange.WaitForValue(ctx, machine, preparedName, new(bool)); err != nil {
			return start, err
		}
	}
	if start = time.Now().Add(startNotice); start.Before(r.StartTime) {
		start = r.StartTime
	}
	return start, r.Exchange.PublishValue(startName, start)
}
