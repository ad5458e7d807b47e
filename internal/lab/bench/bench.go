// Package bench drives a running shiftkv or etcd cluster with one open-loop workload, checks every answer,
// and measures throughput, latency, and the CPU time and memory of the servers.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// Run overwrites the keys that options name, measures store, and checks the history of all phases. It writes
// a line to progress at the start of each phase. A wrong answer is not an error: it is in Result.Check.
func Run(ctx context.Context, store Store, options Options, progress io.Writer) (Result, error) {
	if err := options.Validate(); err != nil {
		return Result{}, err
	}
	for _, processID := range store.GetProcessIDs() {
		if _, err := readProcessStat(processID); err != nil {
			return Result{}, err
		}
	}
	driver := newDriver(store, options)
	result := Result{System: store.GetName(), Options: options}
	fmt.Fprintf(progress, "preloading %d keys\n", options.KeyCount)
	if err := driver.preloadKeys(ctx); err != nil {
		return Result{}, err
	}
	if !options.IsIdle {
		if err := driver.chooseRate(ctx, &result, progress); err != nil {
			return Result{}, err
		}
	}
	fmt.Fprintf(progress, "warming up for %v\n", options.WarmUp)
	driver.runLoad(ctx, result.Rate, options.WarmUp)
	fmt.Fprintf(progress, "measuring for %v\n", options.Duration)
	if err := driver.measureLoad(ctx, &result); err != nil {
		return Result{}, err
	}
	fmt.Fprintln(progress, "checking the answers")
	if err := driver.readWrittenKeys(ctx); err != nil {
		return Result{}, err
	}
	result.UncheckedHeadCount = resolveHeads(driver.operations)
	result.Check = history.Check(driver.operations, history.Options{})
	return result, nil
}

// runLoad runs a step that starts now. With a rate of zero it only waits.
func (d *driver) runLoad(ctx context.Context, rate float64, duration time.Duration) step {
	start := time.Now()
	if rate == 0 {
		timing.SleepUntil(ctx, start.Add(duration))
		return step{start: start, end: start.Add(duration)}
	}
	return d.runStep(ctx, rate, start, start.Add(duration))
}

// chooseRate sets result.Rate, after a saturation search if the options have no fixed rate.
func (d *driver) chooseRate(ctx context.Context, result *Result, progress io.Writer) error {
	if result.Rate = d.options.Rate; result.Rate > 0 {
		return nil
	}
	var peakThroughput float64
	result.Probes, peakThroughput = searchSaturation(func(rate float64) float64 {
		fmt.Fprintf(progress, "probing %.0f operations/s\n", rate)
		return d.runLoad(ctx, rate, d.options.ProbeDuration).getThroughput()
	})
	if result.Rate = d.options.LoadFactor * peakThroughput; result.Rate == 0 {
		return errors.Join(errors.New("the saturation search received no answer"), d.getLastError())
	}
	return ctx.Err()
}

func (d *driver) getLastError() error {
	if err := d.lastError.Load(); err != nil {
		return *err
	}
	return nil
}

// measureLoad runs the measured step at result.Rate, and fills in the figures of result.
func (d *driver) measureLoad(ctx context.Context, result *Result) error {
	d.lastError.Store(nil)
	start, firstRequestCount := time.Now(), d.store.GetRequestCount()
	group, ctx := errgroup.WithContext(ctx)
	var usages []ProcessUsage
	group.Go(func() (err error) {
		usages, err = measureUsage(ctx, append([]int{os.Getpid()}, d.store.GetProcessIDs()...), start.Add(d.options.Duration))
		return err
	})
	if d.options.LeaderPause > 0 {
		group.Go(func() (err error) {
			if timing.SleepUntil(ctx, start.Add(d.options.Duration/4)) {
				result.PausedPID, err = pauseLeader(ctx, d.store, d.keys.GetName(0), d.options.LeaderPause)
			}
			return err
		})
	}
	measured := d.runLoad(ctx, result.Rate, d.options.Duration)
	if err := group.Wait(); err != nil {
		return err
	}
	result.Generator, result.Servers = usages[0], usages[1:]
	result.RequestCount = d.store.GetRequestCount() - firstRequestCount
	result.summarizeStep(measured)
	if err := d.getLastError(); err != nil {
		result.LastError = err.Error()
	}
	return nil
}
