package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// reclaimDelay collects the deletions of one pass, and lets Pebble compute the statistics of new tables.
	reclaimDelay = 2 * time.Second
	// reclaimRetryDelay follows a compaction for which there was no space.
	reclaimRetryDelay = 5 * time.Second
	// Garbage is reclaimed above minGarbageBytes and the size of the tables over garbageDivisor, so a pass rewrites
	// about 3 bytes for each that it frees. Low free space divides that threshold by lowSpaceDivisor.
	minGarbageBytes = 16 << 20
	garbageDivisor  = 4
	lowSpaceDivisor = 64
	// maxSplitKeyCount keeps one flush below the 500 tables at which Pebble compacts all of level 0.
	maxSplitKeyCount = 256
	// maxLogCount is the number of write-ahead logs that Pebble keeps: the current one, and MemTableStopWritesThreshold + 1 for reuse.
	maxLogCount     = 5
	spaceCheckBytes = 512 << 10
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
	// wasAborted is set from a compaction that had no space until the next one.
	wasAborted atomic.Bool
	// isStarved is set from an exhausted reserve until free space is sufficient. Old logs are then deleted, not reused.
	isStarved atomic.Bool
	// replacedLogCount counts the logs that runPass has replaced in that time.
	replacedLogCount int
	// lifetime ends at Close.
	lifetime context.Context
	stop     context.CancelFunc
	// splitKeys is sorted, and nil while free space is sufficient.
	splitKeys atomic.Pointer[[][]byte]
}

func (r *reclaimer) requestPass() {
	select {
	case r.wakeSignal <- struct{}{}:
	default:
	}
}

// recordDeletions takes mutations that have been committed.
func (r *reclaimer) recordDeletions(mutations []env.Mutation) {
	if r.freeSpace.needsFlush() {
		r.requestPass()
	}
	for _, mutation := range mutations {
		if mutation.Kind != env.MutationSet {
			r.unflushedBytes.Add(uint64(max(1, mutation.DeletedSize)))
			r.requestPass()
		}
	}
}

// checkSpace runs before each output table of a compaction. It aborts the compaction before that fills the disk,
// after which the node could not even start. Pebble retries at once, so the next compaction waits here.
func (r *reclaimer) checkSpace() error {
	if r.wasAborted.Swap(false) {
		waitForValue(r.lifetime, time.After(reclaimRetryDelay))
	}
	if r.freeSpace.measureLevel() == env.SpaceExhausted {
		r.wasAborted.Store(true)
		r.isStarved.Store(true)
		r.requestPass()
		return errNoSpaceToCompact
	}
	return nil
}

// compactionOutput repeats checkSpace within a table, which can be larger than the remaining reserve.
type compactionOutput struct {
	vfs.File
	reclaimer      *reclaimer
	uncheckedBytes int
}

func (c *compactionOutput) Write(content []byte) (int, error) {
	if c.uncheckedBytes += len(content); c.uncheckedBytes >= spaceCheckBytes {
		c.uncheckedBytes = 0
		if err := c.reclaimer.checkSpace(); err != nil {
			return 0, err
		}
	}
	return c.File.Write(content)
}

func (s *Store) runReclaimer() {
	ctx := s.reclaimer.lifetime
	for waitForValue(ctx, s.reclaimer.wakeSignal) && waitForValue(ctx, time.After(reclaimDelay)) {
		err := callRecovering(func() error { return s.reclaimer.runPass(ctx, s.database) })
		if err != nil && !isAnyError(err, errNoSpaceToCompact, context.DeadlineExceeded) && pebble.ExtractDataCorruptionInfo(err) == nil && !s.checkUnreadableTable(err, true) && ctx.Err() == nil {
			s.failure.fail(describeRuntimeError(err))
			return
		}
	}
}

// sendSignal does nothing if signal is full or nil.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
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
		if err := r.loadSplitKeys(database); err != nil {
			return err
		}
		if err := r.replaceLogsIfStarved(database); err != nil {
			return err
		}
		// A manual compaction waits as long as Pebble retries one of its own, which may need the space of the logs.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 2*reclaimRetryDelay)
		defer cancel()
	} else {
		r.isStarved.Store(false)
		r.replacedLogCount = 0
		r.splitKeys.Store(nil)
	}
	flushedBytes := metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate
	switch unflushedBytes := r.unflushedBytes.Load(); {
	// The size of a deleted range is known only after its flush.
	case unflushedBytes > 0 && flushedBytes < threshold && (isLow || flushedBytes+unflushedBytes >= threshold), unflushedBytes >= threshold, r.freeSpace.needsFlush():
		r.requestPass()
		return database.Flush()
	case flushedBytes >= threshold:
		r.requestPass()
		return r.compactGarbage(ctx, database, flushedBytes-threshold/2)
	}
	return nil
}

// replaceLogsIfStarved frees the space of the logs that Pebble keeps for reuse, each the size of a memtable. A flush replaces one.
func (r *reclaimer) replaceLogsIfStarved(database *pebble.DB) (err error) {
	if r.freeSpace.computeLevel() == env.SpaceExhausted {
		r.isStarved.Store(true)
	}
	for ; err == nil && r.isStarved.Load() && r.replacedLogCount < maxLogCount && r.freeSpace.hasSpaceForFlush(); r.replacedLogCount++ {
		err = database.Flush()
	}
	return err
}

// loadSplitKeys makes new tables end where existing ones start. One small table of deletions would otherwise span
// many large ones, and its compaction would need space for all their live values at once.
func (r *reclaimer) loadSplitKeys(database *pebble.DB) error {
	levels, err := database.SSTables()
	var firstKeys, splitKeys [][]byte
	for _, table := range slices.Concat(levels...) {
		if table.Size >= flushedTableSize/2 {
			firstKeys = append(firstKeys, table.Smallest.UserKey)
		}
	}
	slices.SortFunc(firstKeys, bytes.Compare)
	for keys := range slices.Chunk(firstKeys, len(firstKeys)/maxSplitKeyCount+1) {
		splitKeys = append(splitKeys, keys[0])
	}
	r.splitKeys.Store(&splitKeys)
	return err
}

// getSpanPolicy is a pebble.SpanPolicyFunc that ends a table at the next split key.
func (r *reclaimer) getSpanPolicy(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if keys := r.splitKeys.Load(); keys != nil {
		if index := slices.IndexFunc(*keys, func(key []byte) bool { return bytes.Compare(key, startKey) > 0 }); index >= 0 {
			endKey = (*keys)[index]
		}
	}
	return pebble.SpanPolicy{}, endKey, nil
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
	for coveredBytes := uint64(0); err == nil && coveredBytes < targetBytes && len(tables) > 0 && getGarbageBytes(tables[0]) > 0; tables = tables[1:] {
		coveredBytes += getGarbageBytes(tables[0])
		key := tables[0].Smallest.UserKey
		err = database.Compact(ctx, key, append(slices.Clone(key), 0), false)
	}
	return err
}
