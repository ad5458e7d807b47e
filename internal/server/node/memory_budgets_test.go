package node

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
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

// The sum is a lower bound: it omits the listener and the transport.
func TestMemoryBudgetsFitInTheMemoryLimit(t *testing.T) {
	const resultSize = 96
	divided := divideWithLargestCache(t)
	sum := divided.cacheSize + divided.storageCacheSize + divided.maxQueuedWriteBytes + resultSize*int64(index.ComputeResultLimit(divided.memoryLimit, 1))
	var violation error
	if sum > divided.memoryLimit {
		violation = fmt.Errorf("the budgets allow %d MiB, and memory_limit is %d MiB", sum>>20, divided.memoryLimit>>20)
	}
	knownbug.ExpectFailure(t, "bug-memory-budgets-exceed-limit", violation)
}
