package storage

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reservedBytes is the free space that is left to Raft logs and compactions. On a small file system the
	// reserve is a tenth of its size.
	reservedBytes     = 256 << 20
	freeSpaceInterval = time.Second
)

// freeSpaceMonitor measures free space on demand and off the event loop, so an idle node has no timer for it.
type freeSpaceMonitor struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	origin     time.Time

	// measuredAt is the time since origin at which the last measurement ended.
	measuredAt     atomic.Int64
	isMeasuring    atomic.Bool
	isBelowReserve atomic.Bool
}

// isLow returns the result of the last measurement, and starts another if that one is old.
func (m *freeSpaceMonitor) isLow() bool {
	age := time.Since(m.origin) - time.Duration(m.measuredAt.Load())
	if age >= freeSpaceInterval && m.isMeasuring.CompareAndSwap(false, true) {
		go m.measure()
	}
	return m.isBelowReserve.Load()
}

func (m *freeSpaceMonitor) measure() {
	// After an error the last result stands. A disk that is broken fails the next write.
	if usage, err := m.fileSystem.GetDiskUsage(m.directory); err == nil {
		isLow := usage.AvailBytes < min(reservedBytes, usage.TotalBytes/10)
		if wasLow := m.isBelowReserve.Swap(isLow); isLow && !wasLow {
			m.logger.Warn("free disk space is low: the node declines new copies and groups",
				"directory", m.directory, "available_bytes", usage.AvailBytes)
		}
	}
	m.measuredAt.Store(int64(time.Since(m.origin)))
	m.isMeasuring.Store(false)
}
