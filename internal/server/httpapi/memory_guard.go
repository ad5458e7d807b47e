package httpapi

import (
	"runtime/metrics"
	"time"
)

const memoryCheckInterval = 20 * time.Millisecond

// memoryGuard lowers the limit on connections while the process is short of memory. memoryPerConnection suits a
// reader, but a client can make the buffers of crypto/tls and net/http several times larger, and no budget counts those.
type memoryGuard struct {
	// maxLiveSize leaves the garbage collector room within the memory limit.
	maxLiveSize    uint64
	readMemory     func() (liveSize, collectionCount uint64)
	maxConnections int

	checkedAt       time.Time
	collectionCount uint64
}

func newMemoryGuard(memoryLimit int64, maxConnections int) *memoryGuard {
	return &memoryGuard{maxLiveSize: uint64(memoryLimit)/4*3 - 24<<20, readMemory: readLiveMemory, maxConnections: maxConnections}
}

func readLiveMemory() (liveSize, collectionCount uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64(), samples[2].Value.Uint64()
}

// adjustLimit returns the new limit of a table that has connectionCount connections. It takes one step for each garbage
// collection, because only that shows the effect of the last. Its floor keeps a node serving whose memory has other uses.
func (guard *memoryGuard) adjustLimit(limit, connectionCount int, now time.Time) int {
	if now.Sub(guard.checkedAt) < memoryCheckInterval {
		return limit
	}
	liveSize, collectionCount := guard.readMemory()
	isNew := collectionCount != guard.collectionCount
	guard.checkedAt, guard.collectionCount = now, collectionCount
	if !isNew {
		return limit
	}
	limit = connectionCount - connectionCount/8
	if liveSize < guard.maxLiveSize {
		limit = connectionCount + int((guard.maxLiveSize-liveSize)/(memoryPerConnection/2))
	}
	return min(max(limit, guard.maxConnections/16, 1), guard.maxConnections)
}
