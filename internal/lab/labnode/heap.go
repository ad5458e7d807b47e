package labnode

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
)

const (
	// heapLogShare is the part of the memory limit from which the live heap is logged.
	heapLogShare    = 0.4
	loggedSiteCount = 12
)

// heapLogger logs what fills a large heap. The resident memory does not show that: garbage fills it up to the limit.
type heapLogger struct {
	logger *slog.Logger
	// threshold is the live size that causes the next line.
	threshold uint64
}

func newHeapLogger(logger *slog.Logger, memoryLimit int64) *heapLogger {
	return &heapLogger{logger: logger, threshold: uint64(heapLogShare * float64(memoryLimit))}
}

// checkHeap logs a line for each tenth that the live heap grows.
func (h *heapLogger) checkHeap() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if liveSize := samples[0].Value.Uint64(); liveSize >= h.threshold {
		h.threshold = liveSize + liveSize/10
		h.logger.Warn("the live heap is large", "live_mib", liveSize>>20, "sites_mib", describeAllocationSites())
	}
}

// describeAllocationSites lists the functions that have allocated most of the live heap.
func describeAllocationSites() string {
	const spareRecordCount = 100
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, count+spareRecordCount)
	count, _ = runtime.MemProfile(records, false)
	sizes := map[string]float64{}
	for _, record := range records[:min(count, len(records))] {
		if record.InUseObjects() > 0 {
			// The runtime samples an object with these odds.
			odds := -math.Expm1(-float64(record.InUseBytes()/record.InUseObjects()) / float64(runtime.MemProfileRate))
			sizes[findAllocationSite(record.Stack())] += float64(record.InUseBytes()) / odds
		}
	}
	sites := slices.SortedFunc(maps.Keys(sizes), func(first, second string) int { return cmp.Compare(sizes[second], sizes[first]) })
	sites = sites[:min(len(sites), loggedSiteCount)]
	for index, site := range sites {
		sites[index] = fmt.Sprintf("%s:%.0f", site, sizes[site]/(1<<20))
	}
	return strings.Join(sites, " ")
}

// findAllocationSite returns the innermost function of the server or of Pebble.
func findAllocationSite(stack []uintptr) string {
	for frames := runtime.CallersFrames(stack); ; {
		frame, hasMore := frames.Next()
		if strings.Contains(frame.Function, "/shiftkv/") || strings.Contains(frame.Function, "/pebble/") || !hasMore {
			name, _, _ := strings.Cut(frame.Function, "[")
			return name[strings.LastIndex(name, "/")+1:]
		}
	}
}
