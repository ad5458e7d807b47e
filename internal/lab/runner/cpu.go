package runner

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// cpuSeconds holds cumulative counters of one machine.
type cpuSeconds struct{ available, idle, stolen, generator float64 }

// measureCPU records how the machine spent its processors during run. That tells a saturated machine or load
// generator from a slow cluster.
func (r *runner) measureCPU(run func()) error {
	startedAt := time.Now()
	before, beforeErr := readCPUSeconds(startedAt)
	run()
	after, afterErr := readCPUSeconds(startedAt)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	available := after.available - before.available
	usage := report.MachineUsage{
		Machine: r.Topology.MachineIndex, BusyShare: 1 - (after.idle-before.idle)/available,
		StolenShare: (after.stolen - before.stolen) / available, GeneratorShare: (after.generator - before.generator) / available,
	}
	r.record.AccessRecord(func(record *recording.Record) { record.Input.Machines = []report.MachineUsage{usage} })
	r.record.AddCount("CPU seconds of the generators in the attack phase", int(after.generator-before.generator))
	return nil
}

func readCPUSeconds(origin time.Time) (cpuSeconds, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuSeconds{}, err
	}
	machine, machineErr := fileSystem.Stat()
	cpuTime, usageErr := timing.GetCPUTime()
	return cpuSeconds{
		available: time.Since(origin).Seconds() * float64(len(machine.CPU)),
		idle:      machine.CPUTotal.Idle + machine.CPUTotal.Iowait,
		stolen:    machine.CPUTotal.Steal,
		generator: cpuTime.Seconds(),
	}, errors.Join(machineErr, usageErr)
}
