package node

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const (
	cacheCheckInterval = 10 * time.Millisecond
	// minCacheDivisor gives the share of the memory limit that the cache never has to release.
	minCacheDivisor = 32
)

// cacheCheck is the last call of resizeCache. It belongs to the event loop.
type cacheCheck struct {
	checkedAt       time.Duration
	collectionCount uint64
}

// resizeCache gives the cache only the memory that nothing else needs. It takes one step for each garbage collection,
// because only that shows the effect of the last step.
func (n *Node) resizeCache() {
	now := n.loop.Now()
	if n.core == nil || now-n.cacheCheck.checkedAt < cacheCheckInterval {
		return
	}
	freeSize, collectionCount := listener.ReadFreeMemory()
	if collectionCount != n.cacheCheck.collectionCount {
		n.core.ResizeCache(func(usedSize int64) int64 { return n.resources.computeCacheCapacity(usedSize, freeSize) })
	}
	n.cacheCheck = cacheCheck{now, collectionCount}
}

// computeCacheCapacity leaves half of a positive freeSize to other uses, which may grow before the next collection.
func (r resources) computeCacheCapacity(usedSize, freeSize int64) int64 {
	return min(max(usedSize+min(freeSize, freeSize/2), r.memoryLimit/minCacheDivisor), r.cacheSize)
}
