//go:build cgo

package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// By default, glibc keeps freed blocks of up to 32 MiB in an arena for each thread. This runs before any thread starts.
__attribute__((constructor)) static void limitRetainedMemory(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
}
#endif
*/
import "C"

// estimateCHeapSize returns the memory that Pebble takes from malloc, which Go's memory limit does not count.
func estimateCHeapSize(memoryLimit int64) int64 {
	// uncachedSize covers the blocks that reads and a compaction hold. Pebble's cache stops growing at maxCacheSize.
	const uncachedSize, maxCacheSize = 8 << 20, 128 << 20
	return min(memoryLimit/storageMemoryDivisor, maxCacheSize) + uncachedSize
}
