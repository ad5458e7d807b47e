package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	usageSampleInterval = 250 * time.Millisecond
	// clockTicksPerSecond is USER_HZ, the unit of the CPU times in /proc.
	clockTicksPerSecond = 100
	bytesPerMiB         = 1 << 20
)

// ProcessUsage is what one process used during the measurement.
type ProcessUsage struct {
	PID int `json:"pid,omitempty"`
	// CPUSeconds includes SystemSeconds.
	CPUSeconds    float64 `json:"cpu_seconds"`
	SystemSeconds float64 `json:"system_seconds"`
	// CoreShare is 1 for one fully used core.
	CoreShare float64 `json:"core_share"`
	// ResidentMiB is the greatest sample.
	ResidentMiB float64 `json:"resident_mib"`
}

func readProcessStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, fmt.Errorf("process %d is not running: %w", processID, err)
	}
	stat, err := process.Stat()
	if err == nil && stat.State == "Z" {
		err = fmt.Errorf("process %d has exited", processID)
	}
	return stat, err
}

// measureUsage samples the processes from now until end.
func measureUsage(ctx context.Context, processIDs []int, end time.Time) ([]ProcessUsage, error) {
	start := time.Now()
	usages, firstStats := make([]ProcessUsage, len(processIDs)), make([]procfs.ProcStat, len(processIDs))
	for sampleIndex := 0; ; sampleIndex++ {
		now := time.Now()
		for index, processID := range processIDs {
			stat, err := readProcessStat(processID)
			if err != nil {
				return nil, err
			}
			if sampleIndex == 0 {
				firstStats[index] = stat
			}
			cpuSeconds := stat.CPUTime() - firstStats[index].CPUTime()
			usages[index] = ProcessUsage{
				PID: processID, CPUSeconds: cpuSeconds, CoreShare: cpuSeconds / max(now.Sub(start), time.Nanosecond).Seconds(),
				SystemSeconds: float64(stat.STime-firstStats[index].STime) / clockTicksPerSecond,
				ResidentMiB:   max(usages[index].ResidentMiB, float64(stat.ResidentMemory())/bytesPerMiB),
			}
		}
		if !now.Before(end) {
			return usages, nil
		}
		if !timing.SleepUntil(ctx, now.Add(min(usageSampleInterval, end.Sub(now)))) {
			return nil, ctx.Err()
		}
	}
}
