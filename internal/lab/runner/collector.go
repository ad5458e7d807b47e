package runner

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const (
	// collectionLeadTime lets a collection end before the next burst starts.
	collectionLeadTime = 2 * time.Second
	// minMemoryLimit applies when the page cache has left little memory free.
	minMemoryLimit = 4 << 30
	// maxReserveSize is what the reads of 10 s allocate at 50,000 a second.
	maxReserveSize = 8 << 30
)

// collectBetweenBursts replaces the automatic garbage collections by one before each burst, until ctx ends. In a burst, a collection
// scans the stacks of all waiting reads, and new reads start late meanwhile (journal/overload-generator.md). The runtime still
// collects once this process uses half of the free memory.
func (r *runner) collectBetweenBursts(ctx context.Context, attackStart time.Time) error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return fmt.Errorf("read the size of the free memory: %w", err)
	}
	freeSize := int64(system.Freeram) * int64(system.Unit)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(max(freeSize/2, minMemoryLimit)))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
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
