package node

import (
	"cmp"
	"fmt"
	"math"
	"syscall"

	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
)

const (
	// fixedDescriptorCount covers 256 unauthenticated peer connections, 128 administration connections, and the
	// listeners, pipes and files of the process itself.
	fixedDescriptorCount = 256 + 128 + 64
	// The transport keeps up to 1,024 streams in each direction, and briefly two for one peer.
	descriptorsPerPeer     = 4
	maxPeerDescriptorCount = 2048
	minPublicConnections   = 128
	// maxDefaultStorageCacheSize keeps a large machine from enlarging Pebble's memtables, whose logs take disk space.
	maxDefaultStorageCacheSize = 32 << 20
	// storageMemoryDivisor keeps a large cache_size from also enlarging Pebble, which takes about as much memory again.
	storageMemoryDivisor = 16
)

// resources is the division of a node's memory and file descriptors.
type resources struct {
	memoryLimit, cacheSize, storageCacheSize int64
	maxQueuedWriteBytes                      int64
	maxStorageFiles, maxConnections          int
}

// getMaxFollowers leaves a fifth of the connections to other requests.
func (r resources) getMaxFollowers() int { return r.maxConnections - r.maxConnections/5 }

func getResources(configuration config.Node, nodeCount int) (resources, error) {
	// The Go runtime has already raised the soft limit to the hard limit.
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return resources{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	return divideResources(configuration, nodeCount, int(min(limit.Cur, math.MaxInt32)))
}

// divideResources gives clients only the descriptors that remain, because storage fails if it cannot open a file.
func divideResources(configuration config.Node, nodeCount, descriptorLimit int) (resources, error) {
	configuredCacheSize := configuration.CacheSize
	configuration.ApplyMemoryDefaults()
	storageFileCount := descriptorLimit / 4
	// The share of the limit leaves room for nodes that join later.
	peerCount := min(max(descriptorsPerPeer*nodeCount, descriptorLimit/16), maxPeerDescriptorCount)
	connectionCount := descriptorLimit - fixedDescriptorCount - storageFileCount - peerCount
	if connectionCount < minPublicConnections {
		return resources{}, fmt.Errorf("the limit on open files is %d, too low for a node in a cluster of %d: "+
			`raise it to 65536 with "ulimit -n", or with LimitNOFILE in the systemd unit`, descriptorLimit, nodeCount)
	}
	return resources{
		memoryLimit:         configuration.MemoryLimit,
		cacheSize:           configuration.CacheSize,
		storageCacheSize:    cmp.Or(min(configuredCacheSize, configuration.MemoryLimit/storageMemoryDivisor), min(configuration.CacheSize, maxDefaultStorageCacheSize)),
		maxQueuedWriteBytes: configuration.MemoryLimit / 8,
		maxStorageFiles:     storageFileCount,
		maxConnections:      min(cmp.Or(configuration.MaxConnections, listener.GetDefaultMaxConnections(configuration.MemoryLimit)), connectionCount),
	}, configuration.CheckMemory()
}
