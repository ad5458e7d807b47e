package node

import (
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func TestConnectionsLeaveDescriptorsForStorageAndPeers(t *testing.T) {
	for descriptorLimit, nodeCount := range map[int]int{1024: 3, 4096: 4096, 65536: 4096} {
		divided, err := divideResources(config.Node{MemoryLimit: 64 << 30, MaxConnections: 1 << 20}, nodeCount, descriptorLimit)
		if err != nil || divided.maxConnections+divided.maxStorageFiles+fixedDescriptorCount+min(2*nodeCount, 2048) > descriptorLimit {
			t.Errorf("%d descriptors and %d nodes: got %+v and error %v", descriptorLimit, nodeCount, divided, err)
		}
	}
	if _, err := divideResources(config.Node{}, 3, 512); err == nil || !strings.Contains(err.Error(), "ulimit -n") {
		t.Errorf("expected advice for a limit of 512 descriptors, got %v", err)
	}
}

func TestMemoryLimitSizesTheCacheAndTheConnections(t *testing.T) {
	// Four times one node's share of 2 million readers with three connections each.
	const expectedConnections = 4 * 3 * 2_000_000 / 4096
	divided, err := divideResources(config.Node{MemoryLimit: 256 << 20}, 4096, 65536)
	if err != nil || divided.cacheSize != 16<<20 || divided.maxConnections < expectedConnections {
		t.Errorf("got %+v and error %v", divided, err)
	}
	if _, err := divideResources(config.Node{MemoryLimit: 256 << 20, CacheSize: 200 << 20}, 3, 65536); err == nil {
		t.Error("expected an error for a cache_size of 200 MiB in a memory_limit of 256 MiB")
	}
}
