package runner

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// collectionLeadTime lets a collection end before the next burst starts.
	collectionLeadTime = 2 * time.Second
	// minMemoryLimit applies when the page cache has left little memory free.
	minMemoryLimit = 4 << 30
	// maxReserveSize is what the reads of 10 s allocate at 50,000 a second.
	maxReserveSize = 8 << 30
	// allocationPerRead is the mean in bytes while a third of the readers is isolated for most of the load.
	allocationPerRead = 11 << 10
)

// suspendCollections stops the automatic garbage collections until the call of resume. The runtime still collects once this
// process uses half of freeSize.
func suspendCollections() (freeSize int64, resume func(), err error) {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return 0, nil, fmt.Errorf("read the size of the free memory: %w", err)
	}
	freeSize = int64(system.Freeram) * int64(system.Unit)
	memoryLimit, gcPercent := debug.SetMemoryLimit(max(freeSize/2, minMemoryLimit)), debug.SetGCPercent(-1)
	return freeSize, func() {
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(memoryLimit)
	}, nil
}

// prepareHeapForIsolation lets the load of s run without a garbage collection or a page fault until the call of resume, if s isolates
// a zone. Both would delay the other zones' reads while that zone's reads wait for their timeout (journal/zone-loss.md).
func prepareHeapForIsolation(s scenario.Scenario) (resume func(), err error) {
	if !slices.ContainsFunc(s.Faults, func(fault scenario.Fault) bool { return fault.Kind == scenario.FaultIsolateZone }) {
		return func() {}, nil
	}
	freeSize, resume, err := suspendCollections()
	if err != nil {
		return nil, err
	}
	loadDuration := s.Cluster.Epoch + s.Schedule.Baseline + s.Duration + s.Schedule.Recovery
	readCount := int64(s.Workload.ReadsPerNode * float64(s.NodeCount) * loadDuration.Seconds())
	runtime.KeepAlive(allocateResidentMemory(min(freeSize/3, readCount*allocationPerRead)))
	// This collection leaves the resident pages to the load.
	runtime.GC()
	return resume, nil
}

// collectBetweenBursts replaces the automatic garbage collections by one before each burst, until ctx ends. In a burst, a collection
// scans the stacks of all waiting reads, and new reads start late meanwhile (journal/overload-generator.md).
func (r *runner) collectBetweenBursts(ctx context.Context, attackStart time.Time) error {
	freeSize, resume, err := suspendCollections()
	if err != nil {
		return err
	}
	defer resume()
	bursts, reserve := r.Scenario.Workload.Bursts, allocateResidentMemory(min(freeSize/4, maxReserveSize))
	for index, burst := range bursts {
		if index == len(bursts)-1 {
			// The next collection leaves its pages to the last burst, whose page faults would otherwise delay the reads.
			runtime.KeepAlive(reserve)
			reserve = nil
		}
		if timing.SleepUntil(ctx, attackStart.Add(burst.Start-collectionLeadTime)) {
			runtime.GC()
		}
	}
	<-ctx.Done()
	return nil
}

func allocateResidentMemory(size int64) []byte {
	memory := make([]byte, size)
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	return memory
}
