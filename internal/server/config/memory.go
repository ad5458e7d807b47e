package config

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

// The limits of memory_limit and cache_size.
const (
	MinMemoryLimit      = 128 << 20
	MinCacheSize        = 1 << 20
	maxDefaultCacheSize = 1 << 30
)

// GetDefaultMemoryLimit returns the memory limit of each of nodeCount nodes that share this machine or cgroup.
// It leaves a quarter to the kernel, for socket buffers and the page cache.
func GetDefaultMemoryLimit(nodeCount int) int64 {
	// An error comes with zero, and means that the source has no limit or does not exist here.
	machine, _ := memlimit.FromSystem()
	cgroup, _ := memlimit.FromCgroup()
	return max(int64(min(machine, cmp.Or(cgroup, machine)))/4*3/int64(max(nodeCount, 1))&^(1<<20-1), MinMemoryLimit)
}

// ApplyMemoryDefaults sets MemoryLimit and CacheSize, where they are zero.
func (node *Node) ApplyMemoryDefaults() {
	if node.MemoryLimit == 0 {
		node.MemoryLimit = GetDefaultMemoryLimit(1)
	}
	node.CacheSize = cmp.Or(node.CacheSize, min(node.MemoryLimit/16, maxDefaultCacheSize))
}

// CheckMemory fails if the cache leaves too little of MemoryLimit for the storage engine and the connections.
func (node *Node) CheckMemory() error {
	if node.CacheSize > node.MemoryLimit/2 {
		return fmt.Errorf("cache_size %s is more than half of memory_limit %s: lower the first, or raise the second",
			formatSize(node.CacheSize), formatSize(node.MemoryLimit))
	}
	return nil
}

func newSizeParser(minimum int64) func(string) (int64, error) {
	return func(text string) (int64, error) {
		// ParseBytes discards commas, so it would read the decimal comma of "1,5 GiB" as 15 GiB.
		size, err := humanize.ParseBytes(text)
		if err != nil || strings.Contains(text, ",") || size < uint64(minimum) || size > math.MaxInt64 {
			return 0, fmt.Errorf("expected a size of at least %s, such as 256 MiB or 1.5 GiB", formatSize(minimum))
		}
		return int64(size), nil
	}
}

func formatSize(size int64) string {
	switch {
	case size == 0:
		return ""
	case size%humanize.MiByte == 0:
		return strconv.FormatInt(size/humanize.MiByte, 10) + " MiB"
	default:
		return strconv.FormatInt(size, 10) + " B"
	}
}
