package storage

import (
	"sync/atomic"
	"time"
)

type counters struct {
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
	// DiskBytes is the size of the database's files. It is zero once the store has failed or is closed.
	DiskBytes    uint64
	IsOverloaded bool
}

// GetStatistics is safe on any goroutine. It may wait for Pebble's lock, so it is not for the event loop.
func (s *Store) GetStatistics() Statistics {
	statistics := Statistics{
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
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if !s.isClosed && s.GetFailure() == nil {
		statistics.DiskBytes = s.database.Metrics().DiskSpaceUsage()
	}
	return statistics
}
