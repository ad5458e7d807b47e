package runner

import (
	"errors"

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
