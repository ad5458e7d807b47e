package workload

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// burstBytesPerRead covers the garbage of a read, and the stacks of the reads that wait.
	burstBytesPerRead = 8 << 10
	// maxReservedShare limits the reservation to a share of the machine's memory.
	maxReservedShare = 0.125
	// collectionLeadTime lets a garbage collection end before its burst starts.
	collectionLeadTime = 2 * time.Second
)

// ReserveBurstMemory maps the heap that the largest burst needs, and raises the collector's goal above it. The
// generator represents many client processes. Their page faults and collections do not coincide, but its own stall
// all of its clients at once, and the goodput would show those stalls. See journal/overload.md.
func (g *Generator) ReserveBurstMemory() error {
	var machine unix.Sysinfo_t
	if err := unix.Sysinfo(&machine); err != nil {
		return fmt.Errorf("read the memory size: %w", err)
	}
	readCount := 0.0
	for _, burst := range g.workload.Bursts {
		duration := burst.GetEnd(g.config.Scenario.Duration) - burst.Start
		readCount = max(readCount, g.scaleRate(g.workload.ReadsPerNode)*burst.ReadFactor*duration.Seconds())
	}
	size := int(min(readCount*burstBytesPerRead, maxReservedShare*float64(machine.Totalram)*float64(machine.Unit)))
	g.ballast = make([]byte, size*100/GCPercent)
	var chunks sync.WaitGroup
	for chunk := range slices.Chunk(make([]byte, size), 512<<20) {
		chunks.Go(func() {
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 1
			}
		})
	}
	chunks.Wait()
	runtime.GC()
	return nil
}

// CollectGarbageBefore empties the reserved heap shortly before burst.
func CollectGarbageBefore(ctx context.Context, burst scenario.Burst, attackStart time.Time) {
	if timing.SleepUntil(ctx, attackStart.Add(burst.Start-collectionLeadTime)) {
		runtime.GC()
	}
}
