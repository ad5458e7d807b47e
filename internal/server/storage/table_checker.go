package storage

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// damageFileName exists from before a repair until the writes of the damage handler are durable.
	damageFileName = "DAMAGED"
	// maxIntactCheckCount is the number of checks in a row that may find a table intact, although Pebble reports damage in it.
	maxIntactCheckCount = 16
	checkRetryDelay     = time.Second
)

// tableChecker verifies every table after Open, and each one again that Pebble or the scrubber finds damaged or another
// program modifies. Pebble cannot compact a table with a damaged block. See journal/bug-damaged-block-stops-node.md.
type tableChecker struct {
	mutex sync.Mutex
	// queued maps the name of each file that awaits a check to the error that Pebble reported for it, or to nil.
	queued   map[string]error
	onDamage func(firstKey, lastKey []byte)

	isBusy     atomic.Bool
	wakeSignal chan struct{}

	// unreported and intactCheckCounts belong to the goroutine that checks tables.
	unreported        *keyBounds
	intactCheckCounts map[string]int
}

func (c *tableChecker) queueCheck(name string, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued[name] = cause
	c.isBusy.Store(true)
	sendSignal(c.wakeSignal)
}

// checkUnreadableTable queues a check if err is an I/O error in reading a table, and reports whether it is. Pebble
// does not count that as corruption. isRetried means that Pebble repeats the read until it succeeds.
func (s *Store) checkUnreadableTable(err error, isRetried bool) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	if !isPathError || !isReadError(err) || !errors.Is(err, syscall.EIO) || !isTableName(pathError.Path) {
		return false
	}
	if !isRetried {
		err = nil
	}
	s.checker.queueCheck(s.fileSystem.PathBase(pathError.Path), err)
	return true
}

// SetDamageHandler implements env.Disk.
func (s *Store) SetDamageHandler(onDamage func(firstKey, lastKey []byte)) {
	s.checker.mutex.Lock()
	defer s.checker.mutex.Unlock()
	s.checker.onDamage = onDamage
	sendSignal(s.checker.wakeSignal)
}

// IsVerifying implements env.Disk.
func (s *Store) IsVerifying() bool { return s.checker.isBusy.Load() || s.scrubber.isOverdue() }

func (s *Store) getDamagePath() string { return s.fileSystem.PathJoin(s.directory, damageFileName) }

// startTableChecks checks the tables that a Scan may read, and queues the others.
func (s *Store) startTableChecks() error {
	if _, err := s.fileSystem.Stat(s.getDamagePath()); err == nil {
		s.checker.unreported = new(copyBounds)
		s.checker.isBusy.Store(true)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	tables, err := s.listTableFiles()
	if err != nil {
		return err
	}
	scanned := map[string]error{}
	for name, table := range tables {
		if table.keys.hasOnlyCopies() {
			s.checker.queueCheck(name, nil)
		} else {
			scanned[name] = nil
		}
	}
	return s.checkTables(scanned)
}

func (s *Store) runTableChecker() {
	c := &s.checker
	for waitForValue(s.reclaimer.lifetime, c.wakeSignal) {
		c.mutex.Lock()
		queued, onDamage := c.queued, c.onDamage
		c.queued = map[string]error{}
		c.mutex.Unlock()
		err := callRecovering(func() error { return s.checkTables(queued) })
		if err == nil && c.unreported != nil && onDamage != nil {
			err = s.reportDamage(onDamage)
		}
		if err != nil {
			s.failure.fail(describeOpenError(err))
			return
		}
		c.mutex.Lock()
		c.isBusy.Store(len(c.queued) > 0 || c.unreported != nil)
		c.mutex.Unlock()
	}
}

// checkTables takes entries of tableChecker.queued, and skips the files that a compaction has replaced.
func (s *Store) checkTables(queued map[string]error) error {
	tables, err := s.listTableFiles()
	if err != nil {
		return err
	}
	for name, cause := range queued {
		table, isLive := tables[name]
		if !isLive || s.reclaimer.lifetime.Err() != nil {
			continue
		}
		switch repairCount, err := s.checkTable(table); {
		case errors.Is(err, fs.ErrNotExist) && s.isTableObsolete(name):
		case isAnyError(err, syscall.EMFILE, syscall.ENFILE):
			s.checker.queueCheck(name, cause)
			waitForValue(s.reclaimer.lifetime, time.After(checkRetryDelay))
		case err != nil:
			return err
		case repairCount > 0:
			s.counters.repairedBlocks.Add(uint64(repairCount))
			delete(s.checker.intactCheckCounts, name)
			s.logger.Error("the node repaired damaged blocks, and refills their copies: check the disk", "directory", s.directory, "file", name, "block_count", repairCount)
		case cause != nil:
			if s.checker.intactCheckCounts[name]++; s.checker.intactCheckCounts[name] > maxIntactCheckCount {
				return &Error{Kind: KindDamaged, Cause: cause}
			}
		}
	}
	return nil
}

func (s *Store) isTableObsolete(name string) bool {
	tables, err := s.listTableFiles()
	_, isLive := tables[name]
	return err == nil && !isLive
}

// recordDamage must precede a repair within keys, after which no check can find the damage again.
func (s *Store) recordDamage(keys keyBounds) error {
	if previous := s.checker.unreported; previous != nil {
		*previous = keyBounds{min(previous.first, keys.first), max(previous.last, keys.last)}
		return nil
	}
	file, err := s.fileSystem.Create(s.getDamagePath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), syncDirectory(s.fileSystem, s.directory)); err != nil {
		return err
	}
	s.checker.unreported = &keys
	s.checker.isBusy.Store(true)
	return nil
}

func (s *Store) reportDamage(onDamage func(firstKey, lastKey []byte)) error {
	// Reserving the whole cache empties it. A cached block would hide the loss of its copies from the refill.
	s.databaseOptions.Cache.Reserve(int(s.databaseOptions.Cache.MaxSize()))()
	keys, durable := *s.checker.unreported, make(chan struct{})
	s.loop.Run(func() {
		onDamage([]byte(keys.first), []byte(keys.last))
		s.Write(nil, func() { close(durable) })
	})
	if !waitForValue(s.reclaimer.lifetime, durable) {
		return nil
	}
	s.checker.unreported = nil
	return s.fileSystem.Remove(s.getDamagePath())
}
