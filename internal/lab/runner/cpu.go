package runner

import (
	"errors"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/machinespeed"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
)

// measureCPU records how the machine spent its processors during run. That tells a saturated machine or load
// generator from a slow cluster.
func (r *runner) measureCPU(run func()) error {
	before, beforeErr := machinespeed.ReadCounters()
	r.attackCounters.Store(&before)
	run()
	after, afterErr := machinespeed.ReadCounters()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	shares := after.GetSharesSince(before)
	usage := report.MachineUsage{Machine: r.Topology.MachineIndex, BusyShare: shares.Busy, StolenShare: shares.Stolen, GeneratorShare: shares.Process}
	r.record.AccessRecord(func(record *recording.Record) { record.Input.Machines = []report.MachineUsage{usage} })
	r.record.AddCount("CPU seconds of the generators in the attack phase", int(after.GetProcessSeconds()-before.GetProcessSeconds()))
	return nil
}

// minPhaseDuration separates the phases that have work for a machine from those that it only waits out.
const minPhaseDuration = 100 * time.Millisecond

// measurePhase records how long run took, also if it failed, and how the machine spent that time.
func (r *runner) measurePhase(name string, run func() error) error {
	before, beforeErr := machinespeed.ReadCounts()
	startedAt := time.Now()
	runErr := run()
	duration := time.Since(startedAt)
	after, afterErr := machinespeed.ReadCounts()
	if duration >= minPhaseDuration {
		usage := report.PhaseUsage{Name: name, Duration: duration, Counts: after.GetIncrease(before)}
		r.record.AccessRecord(func(record *recording.Record) { record.Phases = append(record.Phases, usage) })
	}
	return errors.Join(runErr, beforeErr, afterErr)
}
