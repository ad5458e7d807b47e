package storage

import (
	"sync/atomic"
	"time"
)

// diskSizeTimeout is how long GetStatistics waits for Pebble, whose lock a write of the manifest holds.
const diskSizeTimeout = 200 * time.Millisecond

type counters struct {
	// diskBytes is the last result of measureDiskSize.
	diskBytes                                   atomic.Uint64
	writes, syncs, syncNanoseconds, writeStalls atomic.Uint64
	reads, refusedReads, failedReads            atomic.Uint64
	repairedBlocks                              atomic.Uint64
}

// Statistics describe a store. The counts start at Open.
type Statistics struct {
	WriteCount, SyncCount, WriteStallCount       uint64
	SyncDuration                                 time.Duration
	ReadCount, RefusedReadCount, FailedReadCount uint64
	RepairedBlockCount                           uint64
	QueuedWriteBytes                             int64
	// DiskBytes is the size of the database's files, or an earlier one while the disk hangs. It is zero once the store has failed or is closed.
	DiskBytes    uint64
	IsOverloaded bool
}

// GetStatistics is safe on any goroutine. It may wait for diskSizeTimeout, so it is not for the event loop.
func (s *Store) GetStatistics() Statistics {
	select {
	case <-s.diskSizeCalls.DoChan("", s.measureDiskSize):
	case <-time.After(diskSizeTimeout):
	}
	return Statistics{
		DiskBytes:          s.counters.diskBytes.Load(),
		WriteCount:         s.counters.writes.Load(),
		SyncCount:          s.counters.syncs.Load(),
		WriteStallCount:    s.counters.writeStalls.Load(),
		SyncDuration:       time.Duration(s.counters.syncNanoseconds.Load()),
		ReadCount:          s.counters.reads.Load(),
		RefusedReadCount:   s.counters.refusedReads.Load(),
		FailedReadCount:    s.counters.failedReads.Load(),
		RepairedBlockCount: s.counters.repairedBlocks.Load(),
		QueuedWriteBytes:   s.queuedWriteBytes.Load(),
		IsOverloaded:       s.IsOverloaded(),
	}
}

func (s *Store) measureDiskSize() (any, error) {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	var size uint64
	if !s.isClosed && s.GetFailure() == nil {
		size = s.database.Metrics().DiskSpaceUsage()
	}
	s.counters.diskBytes.Store(size)
	return size, nil
}
