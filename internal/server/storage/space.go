package storage

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// reservedBytes is the free space that is left to Raft logs and compactions. On a small file system the
	// reserve is a tenth of its size.
	reservedBytes = 256 << 20
	// exhaustedDivisor is the inverse of the share of the reserve below which it is exhausted.
	exhaustedDivisor  = 4
	freeSpaceInterval = time.Second
)

// freeSpaceMonitor measures free space on demand and off the event loop, so an idle node has no timer for it.
type freeSpaceMonitor struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	origin     time.Time

	// measuredAt is the time since origin at which the last measurement ended.
	measuredAt  atomic.Int64
	isMeasuring atomic.Bool
	level       atomic.Uint32
}

// getLevel returns the result of the last measurement, and starts another if that one is old.
func (m *freeSpaceMonitor) getLevel() env.SpaceLevel {
	age := time.Since(m.origin) - time.Duration(m.measuredAt.Load())
	if age >= freeSpaceInterval && m.isMeasuring.CompareAndSwap(false, true) {
		go func() {
			m.measureLevel()
			m.isMeasuring.Store(false)
		}()
	}
	return env.SpaceLevel(m.level.Load())
}

func (m *freeSpaceMonitor) measureLevel() env.SpaceLevel {
	// After an error the last result stands. A disk that is broken fails the next write.
	if usage, err := m.fileSystem.GetDiskUsage(m.directory); err == nil {
		level := env.SpaceSufficient
		if reserve := min(reservedBytes, usage.TotalBytes/10); usage.AvailBytes < reserve/exhaustedDivisor {
			level = env.SpaceExhausted
		} else if usage.AvailBytes < reserve {
			level = env.SpaceLow
		}
		if previous := env.SpaceLevel(m.level.Swap(uint32(level))); previous == env.SpaceSufficient && level != previous {
			m.logger.Warn("free disk space is low: the node declines new copies and groups",
				"directory", m.directory, "available_bytes", usage.AvailBytes)
		}
	}
	m.measuredAt.Store(int64(time.Since(m.origin)))
	return env.SpaceLevel(m.level.Load())
}

// GetSpaceLevel implements env.Disk.
func (s *Store) GetSpaceLevel() env.SpaceLevel { return s.freeSpace.getLevel() }

// MeasureSpaceLevel is GetSpaceLevel with a new measurement. It blocks, so it is not for the event loop.
func (s *Store) MeasureSpaceLevel() env.SpaceLevel { return s.freeSpace.measureLevel() }
