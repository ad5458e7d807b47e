package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSpaceForAWriteIncludesItsTableAndPendingWrites(t *testing.T) {
	var monitor freeSpaceMonitor
	monitor.usage.Store(&vfs.DiskUsage{AvailBytes: 24 << 20, TotalBytes: 1 << 40})
	monitor.pendingBytes.Store(1 << 20)
	for byteCount, expected := range map[int]bool{3 << 20: true, 3<<20 + 1: false} {
		if monitor.hasSpaceFor(byteCount) != expected {
			t.Errorf("hasSpaceFor(%d) = %t", byteCount, !expected)
		}
	}
}
