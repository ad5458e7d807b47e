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
	// nearlyFullFactor is the multiple of the reserve below which a disk is nearly full.
	nearlyFullFactor = 4
	// veryLowDivisor is the inverse of the share of the reserve below which free space is very low.
	veryLowDivisor = 4
	// exhaustedBytes, or that share if it is less, is the free space that compactions leave to Raft logs.
	exhaustedBytes = 8 << 20
	// minRemainingBytes is the free space that FitsInFreeSpace leaves to Raft logs.
	minRemainingBytes = 2 << 20
	freeSpaceInterval = time.Second
)

// freeSpaceMonitor measures free space on demand and off the event loop, so an idle node has no timer for it.
// It counts a write from the moment that it is queued: a burst would otherwise fill the reserve between two measurements.
type freeSpaceMonitor struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	origin     time.Time

	// usage is the last measurement, and measuredAt the time since origin at which it ended.
	usage              atomic.Pointer[vfs.DiskUsage]
	measuredAt         atomic.Int64
	isMeasuring, isLow atomic.Bool
	// pendingBytes is the size of the writes that are in no table yet. flushingBytes is the part that is being flushed.
	pendingBytes, flushingBytes atomic.Int64
}

// getLevel uses the last measurement, and starts another if that one is old.
func (m *freeSpaceMonitor) getLevel() env.SpaceLevel {
	age := time.Since(m.origin) - time.Duration(m.measuredAt.Load())
	if age >= freeSpaceInterval && m.isMeasuring.CompareAndSwap(false, true) {
		go func() {
			m.measureLevel()
			m.isMeasuring.Store(false)
		}()
	}
	return m.computeLevel()
}

func computeReserve(usage *vfs.DiskUsage) uint64 { return min(reservedBytes, usage.TotalBytes/10) }

func (m *freeSpaceMonitor) computeLevel() env.SpaceLevel {
	usage := m.usage.Load()
	if usage == nil {
		return env.SpaceSufficient
	}
	// A write needs space in a log and in a table.
	switch reserve, pendingBytes := computeReserve(usage), 2*uint64(max(0, m.pendingBytes.Load())); {
	case usage.AvailBytes < pendingBytes+min(exhaustedBytes, reserve/veryLowDivisor):
		return env.SpaceExhausted
	case usage.AvailBytes < pendingBytes+reserve/veryLowDivisor:
		return env.SpaceVeryLow
	case usage.AvailBytes < pendingBytes+reserve:
		return env.SpaceLow
	default:
		return env.SpaceSufficient
	}
}

func (m *freeSpaceMonitor) measureLevel() env.SpaceLevel {
	// After an error the last result stands. A disk that is broken fails the next write.
	usage, err := m.fileSystem.GetDiskUsage(m.directory)
	if err == nil {
		m.usage.Store(&usage)
	}
	m.measuredAt.Store(int64(time.Since(m.origin)))
	level := m.computeLevel()
	if isLow := level != env.SpaceSufficient; !m.isLow.Swap(isLow) && isLow {
		m.logger.Warn("free disk space is low: the node declines new copies",
			"directory", m.directory, "available_bytes", usage.AvailBytes)
	}
	return level
}

// needsFlush reports that the reserve is exhausted only because pending writes count twice, and that their table fits.
func (m *freeSpaceMonitor) needsFlush() bool {
	pendingBytes := m.pendingBytes.Load()
	return m.computeLevel() == env.SpaceExhausted && pendingBytes >= flushedTableSize && m.usage.Load().AvailBytes >= uint64(pendingBytes)+exhaustedBytes
}

func (m *freeSpaceMonitor) hasSpaceForFlush() bool {
	return m.usage.Load().AvailBytes >= uint64(max(0, m.pendingBytes.Load()))+flushedTableSize
}

// logFile preallocates nothing on a full disk. Pebble asks for the size of a memtable, which may be all that is free.
type logFile struct {
	vfs.File
	freeSpace *freeSpaceMonitor
}

func (l logFile) Preallocate(offset, length int64) error {
	if l.freeSpace.computeLevel() != env.SpaceSufficient {
		return nil
	}
	return l.File.Preallocate(offset, length)
}

// startFlush takes the size of the writes that have not reached a memtable.
func (m *freeSpaceMonitor) startFlush(queuedBytes int64) {
	m.flushingBytes.Store(m.pendingBytes.Load() - queuedBytes)
}

func (m *freeSpaceMonitor) finishFlush() {
	m.pendingBytes.Add(-m.flushingBytes.Swap(0))
	m.measureLevel()
}

// IsNearlyFull implements env.Disk.
func (s *Store) IsNearlyFull() bool {
	usage := s.freeSpace.usage.Load()
	return s.GetSpaceLevel() != env.SpaceSufficient || usage != nil && usage.AvailBytes < nearlyFullFactor*computeReserve(usage)
}

// HasSpaceFor implements env.Disk.
func (s *Store) HasSpaceFor(byteCount int) bool { return s.freeSpace.hasSpaceFor(byteCount) }

// FitsInFreeSpace implements env.Disk.
func (s *Store) FitsInFreeSpace(byteCount int) bool {
	return s.freeSpace.leavesFreeBytes(byteCount, minRemainingBytes)
}

func (m *freeSpaceMonitor) hasSpaceFor(byteCount int) bool {
	return m.leavesFreeBytes(byteCount, 2*exhaustedBytes)
}

func (m *freeSpaceMonitor) leavesFreeBytes(byteCount int, remainingBytes uint64) bool {
	usage := m.usage.Load()
	return usage == nil || usage.AvailBytes >= 2*uint64(max(0, m.pendingBytes.Load())+int64(byteCount))+remainingBytes
}

// GetSpaceLevel implements env.Disk.
func (s *Store) GetSpaceLevel() env.SpaceLevel { return s.freeSpace.getLevel() }
