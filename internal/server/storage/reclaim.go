package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// reclaimDelay collects the deletions of one pass, and lets Pebble compute the statistics of new tables.
	reclaimDelay = 2 * time.Second
	// reclaimRetryDelay follows a compaction for which there was no space.
	reclaimRetryDelay = 30 * time.Second
	// Garbage is reclaimed above minGarbageBytes and the size of the tables over garbageDivisor, so a pass rewrites
	// about 3 bytes for each that it frees. Low free space divides that threshold by lowSpaceDivisor.
	minGarbageBytes = 16 << 20
	garbageDivisor  = 4
	lowSpaceDivisor = 64
)

var errNoSpaceToCompact = errors.New("too little free space remains for the output of a compaction")

// reclaimer compacts the tables that delete much data. Pebble flushes and compacts only as new writes arrive, so
// by itself it frees no space in a store that is idle or full. See journal/disk-health.md.
type reclaimer struct {
	freeSpace *freeSpaceMonitor
	// wakeSignal has a value while a pass is due. An idle store has no timer.
	wakeSignal chan struct{}
	// unflushedBytes is the size of the values that the memtable deletes, and at least 1 if it deletes any.
	unflushedBytes atomic.Uint64
	// isCompacting is set while a compaction of the reclaimer may be aborted.
	isCompacting atomic.Bool
}

func (r *reclaimer) requestPass() {
	select {
	case r.wakeSignal <- struct{}{}:
	default:
	}
}

// recordDeletions takes mutations that have been committed.
func (r *reclaimer) recordDeletions(mutations []env.Mutation) {
	for _, mutation := range mutations {
		if mutation.Kind != env.MutationSet {
			r.unflushedBytes.Add(uint64(max(1, mutation.DeletedSize)))
			r.requestPass()
		}
	}
}

// checkSpace aborts the reclaimer's compaction before it fills the disk, which would stop the node.
func (r *reclaimer) checkSpace() error {
	if r.isCompacting.Load() && r.freeSpace.measureLevel() == env.SpaceExhausted && r.isCompacting.CompareAndSwap(true, false) {
		return errNoSpaceToCompact
	}
	return nil
}

func (s *Store) runReclaimer(ctx context.Context) {
	for delay := reclaimDelay; waitForValue(ctx, s.reclaimer.wakeSignal) && waitForValue(ctx, time.After(delay)); {
		err := callRecovering(func() error { return s.reclaimer.runPass(ctx, s.database) })
		if delay = reclaimDelay; errors.Is(err, errNoSpaceToCompact) {
			s.logger.Warn("cannot free the space of deleted data, and will retry", "directory", s.directory, "error", err)
			delay = reclaimRetryDelay
		} else if err != nil && ctx.Err() == nil {
			s.failure.fail(describeRuntimeError(err))
			return
		}
	}
}

// waitForValue reports whether a value arrived before ctx ended.
func waitForValue[Value any](ctx context.Context, values <-chan Value) bool {
	select {
	case <-values:
		return true
	case <-ctx.Done():
		return false
	}
}

// runPass requests another pass if it has changed any table.
func (r *reclaimer) runPass(ctx context.Context, database *pebble.DB) error {
	metrics := database.Metrics()
	threshold := uint64(max(minGarbageBytes, metrics.Total().TablesSize/garbageDivisor))
	isLow := r.freeSpace.measureLevel() != env.SpaceSufficient
	if isLow {
		threshold /= lowSpaceDivisor
	}
	flushedBytes := metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate
	switch unflushedBytes := r.unflushedBytes.Load(); {
	// The size of a deleted range is known only after its flush.
	case unflushedBytes > 0 && flushedBytes < threshold && (isLow || flushedBytes+unflushedBytes >= threshold), unflushedBytes >= threshold:
		r.requestPass()
		return database.Flush()
	case flushedBytes >= threshold:
		r.requestPass()
		return r.compactGarbage(ctx, database, flushedBytes-threshold/2)
	}
	return nil
}

func getGarbageBytes(table pebble.SSTableInfo) uint64 {
	return table.TableStats.PointDeletionsBytesEstimate + table.TableStats.RangeDeletionsBytesEstimate
}

// compactGarbage compacts the tables that delete the most, until they cover targetBytes. It names each table by
// its first key, so that no compaction needs more temporary space than one of Pebble's own.
func (r *reclaimer) compactGarbage(ctx context.Context, database *pebble.DB, targetBytes uint64) error {
	levels, err := database.SSTables()
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(first, second pebble.SSTableInfo) int {
		return cmp.Compare(getGarbageBytes(second), getGarbageBytes(first))
	})
	defer r.isCompacting.Store(false)
	for coveredBytes := uint64(0); err == nil && coveredBytes < targetBytes && len(tables) > 0 && getGarbageBytes(tables[0]) > 0; tables = tables[1:] {
		coveredBytes += getGarbageBytes(tables[0])
		key := tables[0].Smallest.UserKey
		r.isCompacting.Store(true)
		err = database.Compact(ctx, key, append(slices.Clone(key), 0), false)
	}
	return err
}
