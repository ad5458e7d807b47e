package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/attacker"
	"github.com/jorvik-press/shiftkv/internal/lab/faultplan"
	"github.com/jorvik-press/shiftkv/internal/lab/labnode"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// freezeDuration lets a rotation that started before the freeze complete.
	freezeDuration = 3 * time.Second
	// warmUpDuration is the least load before the baseline, which opens the clients' connections.
	warmUpDuration = 2 * time.Second
	// sweepMargin keeps every read of the sweep within the attack.
	sweepMargin      = 2 * time.Second
	progressInterval = 10 * time.Second
)

func (r *runner) getScheduleEnd() time.Time {
	schedule := r.Scenario.Schedule
	length := schedule.Startup + schedule.Preload + schedule.Snapshot + schedule.Rotation + schedule.Baseline +
		r.Scenario.Duration + schedule.Recovery + schedule.FinalRead
	if r.Scenario.Cluster.IsLayoutFrozen {
		length += freezeDuration
	}
	if r.Scenario.Workload.CapacityShare > 0 {
		length += schedule.Calibration
	}
	return r.getScheduleStart().Add(length)
}

// runPhase calls step with length as its timeout.
//
// On one machine the next phase starts when step returns, and a failure ends the run. On several machines
// the phase takes exactly length, a failure is recorded and the machine's nodes keep serving the others,
// and a phase that an earlier process completed is skipped.
func (r *runner) runPhase(ctx context.Context, name string, length time.Duration, step func(context.Context) error) error {
	if !r.Topology.IsMultiMachine() {
		r.phaseEnd = time.Now()
	}
	r.phaseEnd = r.phaseEnd.Add(length)
	isCompleted := false
	r.record.AccessRecord(func(record *recording.Record) { isCompleted = slices.Contains(record.CompletedPhases, name) })
	var err error
	if !isCompleted {
		start := time.Now()
		stepContext, cancel := context.WithDeadline(ctx, r.phaseEnd)
		defer cancel()
		if err = r.measurePhase(name, func() error { return step(stepContext) }); err != nil {
			err = fmt.Errorf("%s phase (schedule.%s is %v): %w", name, name, length, err)
		} else {
			r.logger.Printf("%s: completed in %v", name, time.Since(start).Round(100*time.Millisecond))
			r.record.AccessRecord(func(record *recording.Record) { record.CompletedPhases = append(record.CompletedPhases, name) })
			err = r.saveRecord()
		}
	}
	if !r.Topology.IsMultiMachine() || ctx.Err() != nil {
		r.phaseEnd = time.Now()
		return err
	}
	r.reportProblem(err)
	timing.SleepUntil(ctx, r.phaseEnd)
	return ctx.Err()
}

func (r *runner) runPhases(ctx context.Context) error {
	schedule := r.Scenario.Schedule
	if err := r.runPhase(ctx, "startup", schedule.Startup, r.waitUntilReady); err != nil {
		return err
	}
	if err := r.startMirror(ctx); err != nil {
		return err
	}
	if err := r.runPhase(ctx, "preload", schedule.Preload, r.preloadKeys); err != nil {
		return err
	}
	if r.Scenario.Cluster.IsLayoutFrozen {
		r.signalNodes(r.Scenario.NodeCount, labnode.SignalFreezeLayout)
		r.phaseEnd = r.phaseEnd.Add(freezeDuration)
		timing.SleepUntil(ctx, r.phaseEnd)
	}
	if err := r.runPhase(ctx, "snapshot", schedule.Snapshot, r.obtainSnapshot); err != nil {
		return err
	}
	snapshot, err := r.loadSnapshot(ctx)
	if err != nil {
		return err
	}
	if r.Scenario.Workload.CapacityShare > 0 {
		if err := r.runPhase(ctx, "calibration", schedule.Calibration, r.calibrateLoad); err != nil {
			return err
		}
	}
	if err := r.runLoadPhases(ctx, snapshot); err != nil {
		return err
	}
	// The history is complete without the final read, so its failure must not prevent the report.
	r.reportProblem(r.runPhase(ctx, "final_read", schedule.FinalRead, func(ctx context.Context) error {
		err := errors.Join(r.readFinalState(ctx), r.checkMirror(ctx))
		if r.hasIntruder() {
			err = errors.Join(err, r.checkIntruder(ctx))
		}
		return err
	}))
	return ctx.Err()
}

func (r *runner) preloadKeys(ctx context.Context) error {
	if r.generator == nil {
		return nil
	}
	return r.generator.Preload(ctx)
}

// runLoadPhases sends the load from the cutoff to the end of the recovery window.
func (r *runner) runLoadPhases(ctx context.Context, snapshot attacker.Snapshot) error {
	resumeCollections, err := prepareHeapForIsolation(r.Scenario)
	if err != nil {
		return err
	}
	defer resumeCollections()
	var load sync.WaitGroup
	defer load.Wait()
	ctx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	s, events := r.Scenario, faultplan.Build(r.Scenario, snapshot, r.Topology.GetNodesOfOneMachine())
	r.startExposureMonitor(ctx, snapshot.Cutoff)
	if r.Topology.FloodIndex >= 0 {
		r.createFloodSender(snapshot.GetShardCount())
		defer r.recordFloodCounts()
	}
	if r.generator != nil {
		r.loadGenerator.Store(r.generator)
		if r.Topology.IsMultiMachine() {
			r.repeatInBackground(ctx, progressInterval, r.logProgress)
		}
		load.Go(func() { r.generator.RunLoad(ctx) })
		load.Go(func() { r.generator.RunShardFlood(ctx, snapshot.GetShardCount()) })
	}
	followers := r.startFollowers()
	defer r.stopFollowers(followers)
	warmUpEnd := time.Now().Add(s.GetRampUp() + warmUpDuration)
	r.logger.Printf("load started; waiting for the first groups after the cutoff")
	err = r.runPhase(ctx, "rotation", s.Schedule.Rotation, func(ctx context.Context) error {
		if r.restartCount == 0 {
			timing.SleepUntil(ctx, warmUpEnd)
		}
		return r.waitForRotation(ctx, snapshot.Cutoff)
	})
	if err != nil {
		return err
	}
	if s.Network.PeerLossPercent > 0 {
		r.reportProblem(r.firewall.StartPeerLoss(s.Network.PeerLossPercent))
	}
	attackStart := r.phaseEnd.Add(s.Schedule.Baseline)
	attackEnd := attackStart.Add(s.Duration)
	recoveryEnd := attackEnd.Add(s.Schedule.Recovery)
	r.record.AccessRecord(func(record *recording.Record) {
		record.Input.Cutoff = timing.ToHistoryTime(snapshot.Cutoff)
		record.Input.Baseline = newInterval(r.phaseEnd, attackStart)
		record.Input.Attack = newInterval(attackStart, attackEnd)
		record.Input.Recovery = newInterval(attackEnd, recoveryEnd)
	})
	if baselineStart := r.phaseEnd; s.Gates.HasHealthCheck && r.Topology.MachineIndex == 0 {
		load.Go(func() { r.runHealthChecks(ctx, baselineStart, attackStart) })
	}
	if r.mirror != nil {
		load.Go(func() { r.mirror.RunKills(ctx, attackStart) })
	}
	r.phaseEnd = recoveryEnd
	followers.setAttackStart(attackStart)
	if r.generator != nil {
		r.generator.SetAttackStart(attackStart)
		load.Go(func() { r.runSweep(ctx, attackStart) })
		if s.Workload.CapacityShare > 0 {
			load.Go(func() { r.reportProblem(r.collectBetweenBursts(ctx, attackStart)) })
			for _, burst := range s.Workload.Bursts {
				load.Go(func() { r.recordBurst(ctx, burst, attackStart) })
			}
		}
	}
	if timing.SleepUntil(ctx, attackStart) {
		r.logger.Printf("attack phase started: %d fault events in %v", len(events), s.Duration)
		r.reportProblem(r.measureCPU(func() {
			if s.Upgrade != nil {
				r.runUpgradePhase(ctx, events[0], attackStart)
			} else {
				r.runAttackPhase(ctx, events, attackStart)
			}
		}))
	}
	if ctx.Err() == nil {
		r.logger.Printf("attack phase ended; the load continues for %v", s.Schedule.Recovery)
	}
	timing.SleepUntil(ctx, r.phaseEnd)
	return ctx.Err()
}

// logProgress shows a collapse while the run lasts, and which generators have it.
func (r *runner) logProgress() {
	readCount, failedCount := r.generator.GetReadCounts()
	r.logger.Printf("%d of %d reads have failed; the generator's lag is %v at p99.9", failedCount, readCount, r.generator.GetLag())
}

func newInterval(start, end time.Time) report.Interval {
	return report.Interval{Start: timing.ToHistoryTime(start), End: timing.ToHistoryTime(end)}
}

// runSweep reads the cold keys during the first attack, or during the whole phase if there is none.
func (r *runner) runSweep(ctx context.Context, attackStart time.Time) {
	start, end := time.Duration(0), r.Scenario.Duration
	if attacks := r.Scenario.Attacks; len(attacks) > 0 && attacks[0].Start < end {
		start, end = attacks[0].Start, attacks[0].GetEnd(end)
	}
	margin := min(sweepMargin, (end-start)/4)
	r.record.AddCount("keys swept", r.generator.RunSweep(ctx, attackStart.Add(start+margin/2), attackStart.Add(end-margin)))
}

func (r *runner) readFinalState(ctx context.Context) error {
	if r.generator == nil {
		return nil
	}
	for name, count := range r.generator.GetCounts() {
		r.record.AddCount(name, count)
	}
	resolvedCount, err := r.generator.ReadFinalState(ctx)
	r.record.AddCount("unknown writes resolved after the load", resolvedCount)
	return err
}

// signalNodes sends signal to the local nodes whose ID is less than nodeCount.
func (r *runner) signalNodes(nodeCount int, signal syscall.Signal) {
	for id, process := range r.processes {
		if int(id) < nodeCount {
			r.reportProblem(process.SendSignal(signal))
		}
	}
}
