package listener

import (
	"runtime/metrics"
	"time"
)

const memoryCheckInterval = 10 * time.Millisecond

// memoryGuard lowers the limit on connections while the process is short of memory. memoryPerConnection suits a
// reader, but a client can make the buffers of crypto/tls and net/http many times larger, and no budget counts those.
type memoryGuard struct {
	readMemory     func() memoryUsage
	maxConnections int

	limit           int
	isShort         bool
	checkedAt       time.Time
	collectionCount uint64
}

// memoryUsage has sizes in bytes. liveSize is that of the last garbage collection, and limit is Go's soft limit.
type memoryUsage struct {
	liveSize, totalSize, limit, collectionCount uint64
}

// exceedsLimit allows for the margin by which the garbage collector misses its target.
func (usage memoryUsage) exceedsLimit() bool { return usage.totalSize > usage.limit+usage.limit/64 }

func newMemoryGuard(maxConnections int) memoryGuard {
	return memoryGuard{readMemory: readMemoryUsage, maxConnections: maxConnections, limit: maxConnections}
}

func readMemoryUsage() memoryUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	getValue := func(index int) uint64 { return samples[index].Value.Uint64() }
	return memoryUsage{liveSize: getValue(0) + getValue(1), totalSize: getValue(2) - getValue(3), limit: getValue(4), collectionCount: getValue(5)}
}

// ReadFreeMemory returns the bytes that a cache may add, or must release if they are negative, as of the garbage
// collection collectionCount. Caches reach that point before the guard evicts connections.
func ReadFreeMemory() (freeSize int64, collectionCount uint64) {
	usage := readMemoryUsage()
	return int64(usage.limit/5*3) - int64(usage.liveSize), usage.collectionCount
}

// IsMemoryShort reports that the caches could not release enough, so that fewer large requests may run.
func IsMemoryShort() bool {
	usage := readMemoryUsage()
	return usage.liveSize > usage.limit/10*7
}

// updateLimit takes one step for each garbage collection, because only that shows the effect of the last step. Its
// floor keeps a node serving whose memory has other uses.
func (guard *memoryGuard) updateLimit(connectionCount int, now time.Time) {
	if now.Sub(guard.checkedAt) < memoryCheckInterval {
		return
	}
	usage := guard.readMemory()
	// With less room, the garbage collector would run all the time.
	maxLiveSize := usage.limit / 5 * 4
	guard.checkedAt, guard.isShort = now, usage.liveSize > maxLiveSize || usage.exceedsLimit()
	if usage.collectionCount == guard.collectionCount {
		return
	}
	limit := connectionCount - connectionCount/8
	if usage.liveSize <= maxLiveSize {
		limit = connectionCount + int((maxLiveSize-usage.liveSize)/(memoryPerConnection/2))
	}
	guard.collectionCount, guard.limit = usage.collectionCount, min(max(limit, guard.maxConnections/16, 1), guard.maxConnections)
}
