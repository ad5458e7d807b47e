package node

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/tstore"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func divideWithLargestCache(t *testing.T) resources {
	t.Helper()
	divided, err := divideResources(config.Node{MemoryLimit: config.MinMemoryLimit, CacheSize: config.MinMemoryLimit / 2}, 8, 65536)
	if err != nil {
		t.Fatal(err)
	}
	return divided
}

func TestLargestCacheLeavesMemoryForTheWriteQueue(t *testing.T) {
	if divided := divideWithLargestCache(t); divided.cacheSize+divided.storageCacheSize+divided.maxQueuedWriteBytes >= divided.memoryLimit {
		t.Errorf("the caches and the write queue exceed memoryLimit: %+v", divided)
	}
}

// With the least cache, the other half is for the program, the listener, the transport, the logs and garbage.
func TestMemoryBudgetsFitInTheMemoryLimit(t *testing.T) {
	divided := divideWithLargestCache(t)
	minCacheSize := divided.computeCacheCapacity(divided.cacheSize, -divided.memoryLimit)
	sum := minCacheSize + divided.storageCacheSize + divided.maxQueuedWriteBytes + index.ResultMemorySize*int64(tstore.ComputeResultLimit(divided.memoryLimit, 1))
	if sum > divided.memoryLimit/2 {
		t.Errorf("the budgets allow %d MiB, and memory_limit is %d MiB", sum>>20, divided.memoryLimit>>20)
	}
	if maxSum := sum - minCacheSize + divided.cacheSize; maxSum > divided.memoryLimit {
		t.Errorf("with a full cache, the budgets allow %d MiB, and memory_limit is %d MiB", maxSum>>20, divided.memoryLimit>>20)
	}
}

func TestCacheGrowsBackToItsConfiguredSize(t *testing.T) {
	divided := divideWithLargestCache(t)
	if capacity := divided.computeCacheCapacity(0, 4*divided.cacheSize); capacity != divided.cacheSize {
		t.Errorf("the capacity is %d, expected %d", capacity, divided.cacheSize)
	}
}
