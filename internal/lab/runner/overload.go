package runner

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/refusal"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/workload"
)

// capacityKey is where the first load machine stores the capacity for the others.
const capacityKey = "lab/capacity"

// calibrateLoad scales the load of this machine to the capacity, which the first load machine measures.
func (r *runner) calibrateLoad(ctx context.Context) error {
	if r.Topology.MachineIndex == 0 {
		if err := r.measureRefusalCost(); err != nil {
			return fmt.Errorf("measure the cost of a refusal: %w", err)
		}
	}
	if r.generator == nil {
		return nil
	}
	if r.Topology.LoadIndex == 0 {
		return r.measureCapacity(ctx)
	}
	encoded, err := r.fetchSharedValue(ctx, capacityKey)
	if err != nil {
		return err
	}
	capacity, err := strconv.ParseFloat(string(encoded), 64)
	if err == nil {
		r.generator.SetCapacity(capacity)
	}
	return err
}

func (r *runner) measureRefusalCost() error {
	costs, err := refusal.MeasureCosts()
	if err != nil {
		return err
	}
	cost := costs.Response
	if r.Scenario.Workload.NewConnectionShare == 1 {
		cost = costs.Close
	}
	r.record.AccessRecord(func(record *recording.Record) { record.Input.RefusalCost = cost })
	return nil
}

func (r *runner) measureCapacity(ctx context.Context) error {
	best, err := r.generator.MeasureCapacity(ctx, func(trial workload.Trial) {
		r.logger.Printf("calibration: %.0f reads/s offered, %.0f answered, miss: %t", trial.OfferedRate, trial.AnswerRate, trial.HasMiss)
	})
	if err != nil {
		return err
	}
	r.record.AccessRecord(func(record *recording.Record) {
		record.Input.Capacity = report.Capacity{ReadRate: best.AnswerRate, Interval: newInterval(best.Start, best.End)}
	})
	r.generator.SetCapacity(best.AnswerRate)
	return r.shareValue(ctx, capacityKey, fmt.Append(nil, best.AnswerRate))
}

// recordBurst counts the calls and the attempts that this machine's readers make during burst.
func (r *runner) recordBurst(ctx context.Context, burst scenario.Burst, attackStart time.Time) {
	start, end := attackStart.Add(burst.Start), attackStart.Add(burst.GetEnd(r.Scenario.Duration))
	if !start.Before(end) || !timing.SleepUntil(ctx, start) {
		return
	}
	initialCallCount := r.generator.GetScheduledReadCount()
	initialMadeCount, initialPreventedCount := r.generator.GetReadAttemptCounts()
	timing.SleepUntil(ctx, end)
	madeCount, preventedCount := r.generator.GetReadAttemptCounts()
	recorded := report.Burst{
		Interval: newInterval(start, end), CapacityFactor: burst.ReadFactor * r.Scenario.Workload.CapacityShare,
		Offset: burst.Start, CallCount: r.generator.GetScheduledReadCount() - initialCallCount,
		AttemptCount: madeCount - initialMadeCount, PreventedCount: preventedCount - initialPreventedCount,
	}
	r.record.AccessRecord(func(record *recording.Record) { record.Input.Bursts = append(record.Input.Bursts, recorded) })
}
