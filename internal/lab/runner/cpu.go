package runner

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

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
	for name, seconds := range after {
		r.record.AddCount("CPU seconds in the attack phase: "+name, int(seconds-before[name]))
	}
	return nil
}

// readCPUSeconds returns cumulative counters by name.
func readCPUSeconds(origin time.Time) (map[string]float64, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	machine, machineErr := fileSystem.Stat()
	cpuTime, usageErr := timing.GetCPUTime()
	elapsed := time.Since(origin).Seconds()
	return map[string]float64{
		"available":          elapsed * float64(len(machine.CPU)),
		"idle":               machine.CPUTotal.Idle + machine.CPUTotal.Iowait,
		"stolen by the host": machine.CPUTotal.Steal,
		"load generator":     cpuTime.Seconds(),
	}, errors.Join(machineErr, usageErr)
}
