package workload

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// burstBytesPerRead covers the garbage of a read, and the stacks of the reads that wait.
	burstBytesPerRead = 6 << 10
	// maxReservedShare limits the reserve to a share of the machine's memory.
	maxReservedShare = 0.125
	// heapMargin is the garbage beyond the reserve from which the runtime collects by itself.
	heapMargin = 2 << 30
	// refillLeadTime lets a refill end before its burst starts.
	refillLeadTime                     = 3 * time.Second
	refillChunkSize, refillWorkerCount = 16 << 20, 4
)

// HeapReserve is mapped, free heap for a burst. The generator's page faults and garbage collections stall all of its
// clients at once, and the goodput would then measure the generator instead of the cluster. See journal/overload.md.
type HeapReserve struct {
	size, previousMemoryLimit int64
	previousGCPercent         int
}

// ReserveHeap maps the heap for the largest burst. It changes the collector's settings until Release.
func (g *Generator) ReserveHeap() (*HeapReserve, error) {
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return nil, fmt.Errorf("read the memory size: %w", err)
	}
	readCount := 0.0
	for _, burst := range g.workload.Bursts {
		duration := burst.GetEnd(g.config.Scenario.Duration) - burst.Start
		readCount = max(readCount, g.scaleRate(g.workload.ReadsPerNode)*burst.ReadFactor*duration.Seconds())
	}
	size := int64(min(readCount*burstBytesPerRead, maxReservedShare*float64(machine.Totalram)*float64(machine.Unit)))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	reserve := &HeapReserve{
		size: size, previousGCPercent: debug.SetGCPercent(-1), previousMemoryLimit: debug.SetMemoryLimit(int64(memory.Sys) + size + heapMargin),
	}
	reserve.refill()
	return reserve, nil
}

// Release restores the collector's settings.
func (reserve *HeapReserve) Release() {
	debug.SetGCPercent(reserve.previousGCPercent)
	debug.SetMemoryLimit(reserve.previousMemoryLimit)
}

// RefillBefore frees the reserve shortly before burstStart, unless ctx ends first.
func (reserve *HeapReserve) RefillBefore(ctx context.Context, burstStart time.Time) {
	if timing.SleepUntil(ctx, burstStart.Add(-refillLeadTime)) {
		reserve.refill()
	}
}

// refill fills the heap with garbage and collects it. The runtime keeps only as many pages mapped as were in use
// at its last collection.
func (reserve *HeapReserve) refill() {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	var workers errgroup.Group
	workers.SetLimit(refillWorkerCount)
	for range (reserve.size - int64(memory.HeapInuse)) / refillChunkSize {
		workers.Go(func() error {
			chunk := make([]byte, refillChunkSize)
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 1
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	runtime.GC()
}
