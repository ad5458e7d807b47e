// Package machinespeed measures how much of its processors' time a machine gets.
package machinespeed

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// A host takes time mostly when a virtual processor wakes up, so an idle or a saturated machine shows little. This load
// resembles that of nodes: 4,000 wake-ups a second on each core, which is half busy.
const (
	workersPerCore = 4
	wakeUpInterval = time.Millisecond
	busyTime       = wakeUpInterval / workersPerCore / 2
)

// Counters holds the cumulative CPU seconds of the machine, and of this process.
type Counters struct {
	ReadAt    time.Time
	machine   procfs.CPUStat
	process   float64
	coreCount int
}

// Shares holds parts of the time of all processors.
type Shares struct{ Busy, Stolen, Process float64 }

// ReadCounters returns the current counters.
func ReadCounters() (Counters, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return Counters{}, err
	}
	machine, machineErr := fileSystem.Stat()
	cpuTime, usageErr := timing.GetCPUTime()
	return Counters{
		ReadAt: time.Now(), coreCount: len(machine.CPU),
		machine: machine.CPUTotal, process: cpuTime.Seconds(),
	}, errors.Join(machineErr, usageErr)
}

// GetSharesSince returns the shares between earlier and c.
func (c Counters) GetSharesSince(earlier Counters) Shares {
	available := c.ReadAt.Sub(earlier.ReadAt).Seconds() * float64(c.coreCount)
	return Shares{Busy: 1 - (c.getIdleSeconds()-earlier.getIdleSeconds())/available, Stolen: (c.machine.Steal - earlier.machine.Steal) / available, Process: (c.process - earlier.process) / available}
}

func (c Counters) getIdleSeconds() float64 { return c.machine.Idle + c.machine.Iowait }

// GetProcessSeconds returns the CPU time of this process.
func (c Counters) GetProcessSeconds() float64 { return c.process }

// Speed is the result of MeasureSpeed.
type Speed struct {
	StolenShare float64 `json:"stolen_share"`
	// These are percentiles of the time by which a wake-up was behind its schedule.
	LagP99  time.Duration `json:"lag_p99_ns"`
	LagP999 time.Duration `json:"lag_p999_ns"`
}

func (s Speed) String() string {
	return fmt.Sprintf("host steal %.1f%%, wake-up lag %v at p99 and %v at p99.9", 100*s.StolenShare, s.LagP99.Round(10*time.Microsecond), s.LagP999.Round(10*time.Microsecond))
}

// MeasureSpeed runs a load with many wake-ups for duration.
func MeasureSpeed(ctx context.Context, duration time.Duration) (Speed, error) {
	if duration < wakeUpInterval {
		return Speed{}, fmt.Errorf("the duration of the measurement is %v, expected at least %v", duration, wakeUpInterval)
	}
	before, beforeErr := ReadCounters()
	lags := make([][]time.Duration, workersPerCore*runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for worker := range lags {
		firstAt := time.Now().Add(wakeUpInterval * time.Duration(worker) / time.Duration(len(lags)))
		workers.Go(func() { lags[worker] = runWakeUps(ctx, firstAt, int(duration/wakeUpInterval)) })
	}
	workers.Wait()
	after, afterErr := ReadCounters()
	if err := errors.Join(ctx.Err(), beforeErr, afterErr); err != nil {
		return Speed{}, err
	}
	sorted := slices.Concat(lags...)
	slices.Sort(sorted)
	return Speed{StolenShare: after.GetSharesSince(before).Stolen, LagP99: sorted[len(sorted)*99/100], LagP999: sorted[len(sorted)*999/1000]}, nil
}

// runWakeUps keeps an open-loop schedule, so a stall makes every wake-up in it late. It sleeps in a system call, because
// the runtime would merge the timers of all workers.
func runWakeUps(ctx context.Context, firstAt time.Time, count int) (lags []time.Duration) {
	for scheduled := firstAt; len(lags) < count && ctx.Err() == nil; scheduled = scheduled.Add(wakeUpInterval) {
		for delay := time.Until(scheduled); delay > 0; delay = time.Until(scheduled) {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(delay))), nil) // The loop repeats an interrupted sleep.
		}
		startedAt := time.Now()
		for lags = append(lags, startedAt.Sub(scheduled)); time.Since(startedAt) < busyTime; {
			continue
		}
	}
	return lags
}
