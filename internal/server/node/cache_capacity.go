package node

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const (
	// A check costs as much as a read. So it waits for a checksPerCollection-th of the time since the last collection.
	checksPerCollection                          = 8
	minCacheCheckInterval, maxCacheCheckInterval = 10 * time.Millisecond, 200 * time.Millisecond
	// minCacheDivisor gives the share of the memory limit that the cache never has to release.
	minCacheDivisor = 32
)

// cacheCheck is the state of resizeCache. It belongs to the event loop.
type cacheCheck struct {
	nextCheckAt, collectedAt time.Duration
	collectionCount          uint64
}

// resizeCache gives the cache only the memory that nothing else needs. It takes one step for each garbage collection,
// because only that shows the effect of the last step.
func (n *Node) resizeCache() {
	now := n.loop.Now()
	if n.core == nil || now < n.cacheCheck.nextCheckAt {
		return
	}
	freeSize, collectionCount := listener.ReadFreeMemory()
	if collectionCount != n.cacheCheck.collectionCount {
		n.core.ResizeCache(func(usedSize int64) int64 { return n.resources.computeCacheCapacity(usedSize, freeSize) })
		n.cacheCheck.collectedAt, n.cacheCheck.collectionCount = now, collectionCount
	}
	n.cacheCheck.nextCheckAt = now + min(max((now-n.cacheCheck.collectedAt)/checksPerCollection, minCacheCheckInterval), maxCacheCheckInterval)
}

// computeCacheCapacity leaves half of a positive freeSize to other uses, which may grow before the next collection.
func (r resources) computeCacheCapacity(usedSize, freeSize int64) int64 {
	return min(max(usedSize+min(freeSize, freeSize/2), r.memoryLimit/minCacheDivisor), r.cacheSize)
}
