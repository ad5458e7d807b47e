package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	maxSpeedMeasurementDuration = 10 * time.Second
	// figuresInterval is the interval and the timeout of each exchange of figures.
	figuresInterval = 2 * time.Second
	// abortDelay lets every machine see the table, so that all end their load together.
	abortDelay = 4 * figuresInterval
	// drainDuration keeps the nodes running for the last requests of the other machines.
	drainDuration = 5 * time.Second

	figuresName, tableName = "figures", "table"
)

// errInvalidRun is the cause with which the phases of an invalid run are cancelled.
var errInvalidRun = errors.New("the run was stopped because it is invalid")

// figureTable is what machine 0 has collected from all machines. Each machine decides from it by itself. Machine 0
// publishes only the first table that forecasts an invalid run, so all get the same CollectedAt, and a valid run has little traffic.
type figureTable struct {
	CollectedAt time.Time               `json:"collected_at"`
	Machines    []report.MachineFigures `json:"machines"`
}

// startValidityMonitor measures the machine, if there is time before the start, and then exchanges figures until the attack
// phase ends. It precedes the generation of the data, which an invalid run would waste.
func (r *runner) startValidityMonitor(ctx context.Context) error {
	if r.Exchange == nil {
		return nil
	}
	figures := report.MachineFigures{Machine: r.Topology.MachineIndex, HasFixedLoad: r.Topology.LoadIndex >= 0 && !r.canHandOverLoad()}
	if duration := min(maxSpeedMeasurementDuration, time.Until(r.StartTime)/2); duration >= time.Second {
		speed, err := machinespeed.MeasureSpeed(ctx, duration)
		if err != nil {
			return err
		}
		figures.Speed = &speed
		r.logger.Printf("this machine has %v", speed)
	}
	r.background.Go(func() { r.monitorValidity(ctx, figures) })
	return nil
}

func (r *runner) monitorValidity(ctx context.Context, figures report.MachineFigures) {
	schedule, machineCount, hasListedMachines := r.Scenario.Schedule, r.Exchange.GetMachineCount(), false
	getAttackEnd := func() time.Time { return r.getScheduleEnd().Add(-schedule.FinalRead - schedule.Recovery) }
	for nextAt := time.Now(); nextAt.Add(abortDelay+figuresInterval).Before(getAttackEnd()) && timing.SleepUntil(ctx, nextAt); nextAt = time.Now().Add(figuresInterval) {
		r.reportProblem(r.Exchange.PublishValue(figuresName, r.updateFigures(figures)))
		table := r.obtainTable(ctx)
		reason := report.ForecastInvalidRun(table.Machines, machineCount)
		if !hasListedMachines && (reason != "" || len(table.Machines) == machineCount) {
			hasListedMachines = true
			r.logger.Printf("the slowest machines before the run:%s", report.DescribeSlowestMachines(table.Machines))
		}
		if reason == "" {
			continue
		}
		r.logger.Printf("the run will be invalid: %s", reason)
		r.reportProblem(r.Exchange.PublishValue(tableName, table))
		if !r.AllowsInvalidRun && timing.SleepUntil(ctx, table.CollectedAt.Add(abortDelay)) {
			r.abortRun(fmt.Errorf("%w: %s", errInvalidRun, reason))
		}
		return
	}
}

// updateFigures adds what has been measured since the start of the run.
func (r *runner) updateFigures(figures report.MachineFigures) report.MachineFigures {
	if before := r.attackCounters.Load(); before != nil {
		if counters, err := machinespeed.ReadCounters(); err == nil {
			figures.AttackDuration, figures.AttackStolenShare = counters.ReadAt.Sub(before.ReadAt), counters.GetSharesSince(*before).Stolen
		}
	}
	if generator := r.loadGenerator.Load(); generator != nil {
		schedule := r.Scenario.Schedule
		figures.LateCount, figures.ExpectedCount = generator.CountLateOperations(report.MaxGeneratorLag, time.Until(r.getScheduleEnd())-schedule.FinalRead)
	}
	return figures
}

// obtainTable omits the machines that do not answer, which may be starting or have lost power. Except on machine 0, it
// returns an empty table until one is published.
func (r *runner) obtainTable(ctx context.Context) (table figureTable) {
	ctx, cancel := context.WithTimeout(ctx, figuresInterval)
	defer cancel()
	if r.Topology.MachineIndex != 0 {
		if r.Exchange.GetValue(ctx, 0, tableName, &table) != nil {
			return figureTable{}
		}
		return table
	}
	table.Machines = make([]report.MachineFigures, r.Exchange.GetMachineCount())
	var requests sync.WaitGroup
	for index := range table.Machines {
		requests.Go(func() {
			if r.Exchange.GetValue(ctx, index, figuresName, &table.Machines[index]) != nil {
				table.Machines[index].Machine = -1
			}
		})
	}
	requests.Wait()
	table.CollectedAt, table.Machines = time.Now(), slices.DeleteFunc(table.Machines, func(figures report.MachineFigures) bool { return figures.Machine < 0 })
	return table
}

// recordAbort ends the windows of the record at abortedAt, so that the history so far can be checked.
func (r *runner) recordAbort(ctx context.Context, cause error) {
	end := timing.ToHistoryTime(*r.abortedAt.Load())
	r.record.AccessRecord(func(record *recording.Record) {
		record.AbortReason = cause.Error()
		for _, window := range []*report.Interval{&record.Input.Baseline, &record.Input.Attack, &record.Input.Recovery} {
			if window.End = min(window.End, end); window.IsEmpty() {
				*window = report.Interval{}
			}
		}
	})
	timing.SleepUntil(ctx, r.abortedAt.Load().Add(drainDuration))
}
