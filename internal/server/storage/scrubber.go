package storage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// The scrubber reads scrubRate bytes a second, and up to scrubBurstBytes at once. See journal/bug-approval-counts-damaged-copies.md.
	scrubRate       = 4 << 20
	scrubBurstBytes = 64 << 20
	// scrubInterval is the least time between the starts of two passes that nobody has requested.
	scrubInterval = time.Minute
	// A pass is overdue after scrubDelayFactor times the duration that scrubInterval and scrubRate give it.
	scrubDelayFactor = 4
)

// scrubber verifies all tables again and again, and passes the damaged ones to the tableChecker. A copy that nobody
// reads could otherwise decay, and still count when an operator asks whether a disk may be lost.
type scrubber struct {
	limiter    *rate.Limiter
	wakeSignal chan struct{}

	mutex sync.Mutex
	// tableBytes is the size of the last pass, and dueAt the time by which the next one must end.
	tableBytes int64
	dueAt      time.Time
	// onScrubbed, unless nil, runs after the next pass that starts.
	onScrubbed func()
}

func newScrubber() *scrubber {
	return &scrubber{
		limiter: rate.NewLimiter(scrubRate, scrubBurstBytes), wakeSignal: make(chan struct{}, 1),
		dueAt: time.Now().Add(scrubDelayFactor * scrubInterval),
	}
}

func (c *scrubber) isOverdue() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Now().After(c.dueAt)
}

// ScrubIfSmall calls done on the event loop. If the rate limit allows a whole pass at once, that pass comes first, and
// IsVerifying then reports any damage. It must be called on the event loop.
func (s *Store) ScrubIfSmall(done func()) {
	c := s.scrubber
	c.mutex.Lock()
	isAccepted := c.onScrubbed == nil && float64(c.tableBytes) <= c.limiter.Tokens()
	if isAccepted {
		c.onScrubbed = done
		sendSignal(c.wakeSignal)
	}
	c.mutex.Unlock()
	if !isAccepted {
		done()
	}
}

func (s *Store) runScrubber() {
	timer := time.NewTimer(scrubInterval)
	defer timer.Stop()
	for {
		select {
		case <-s.reclaimer.lifetime.Done():
			return
		case <-timer.C:
		case <-s.scrubber.wakeSignal:
		}
		timer.Reset(scrubInterval)
		if err := callRecovering(s.scrubTables); err != nil {
			s.failure.fail(describeOpenError(err))
			return
		}
	}
}

// scrubTables runs one pass. A compaction verifies the tables that it replaces meanwhile.
func (s *Store) scrubTables() error {
	c := s.scrubber
	tables, err := s.listTableFiles()
	if err != nil {
		return err
	}
	onScrubbed := c.startPass(s.database.Metrics().Total().TablesSize)
	// The order is constant, so that one pass separates two checks of a table.
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		isIntact := s.scrubTable(name)
		if s.reclaimer.lifetime.Err() != nil {
			return nil
		}
		if !isIntact && !s.isTableObsolete(name) {
			s.checker.queueCheck(name, nil)
		}
	}
	if err := s.scrubAppendedFiles(); err != nil {
		return err
	}
	s.scrubSmallFiles()
	c.finishPass()
	if onScrubbed != nil {
		s.loop.Run(onScrubbed)
	}
	return nil
}

// scrubAppendedFiles verifies the open log and manifest, whose damage would fail the next start. A flush makes a log obsolete.
func (s *Store) scrubAppendedFiles() error {
	for name, entry := range s.inventory.copyFiles() {
		if entry.appended == nil || entry.appended.isIntact() {
			continue
		}
		if !isLogName(name) {
			return fmt.Errorf("%s differs from the bytes that were written to it", entry.appended.path)
		}
		s.logger.Error("a database file is damaged", "path", entry.appended.path)
		if err := s.database.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// startPass returns the callback of the pass, or nil. An overdue scrubber stays so until the pass ends.
func (c *scrubber) startPass(tableBytes int64) (onScrubbed func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.Before(c.dueAt) {
		c.dueAt = now.Add(scrubDelayFactor * (scrubInterval + time.Duration(tableBytes/scrubRate)*time.Second))
	}
	onScrubbed, c.onScrubbed, c.tableBytes = c.onScrubbed, nil, tableBytes
	return onScrubbed
}

func (c *scrubber) finishPass() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dueAt = time.Now().Add(scrubDelayFactor * scrubInterval)
}

// scrubTable returns false after any error, which the tableChecker then examines.
func (s *Store) scrubTable(name string) (isIntact bool) {
	opened, err := s.fileSystem.Open(s.fileSystem.PathJoin(s.getDatabasePath(), name))
	if err != nil {
		return false
	}
	file := throttledFile{opened, s.reclaimer.lifetime, s.scrubber.limiter}
	reader, err := s.openTableReader(file)
	if err != nil {
		_ = file.Close() // The file was only read.
		return false
	}
	defer func() { _ = reader.Close() }() // The file was only read.
	return isTableIntact(file, reader)
}

// throttledFile waits for limiter before each read, and fails once lifetime has ended.
type throttledFile struct {
	vfs.File
	lifetime context.Context
	limiter  *rate.Limiter
}

func (f throttledFile) ReadAt(content []byte, offset int64) (int, error) {
	if err := f.limiter.WaitN(f.lifetime, min(len(content), f.limiter.Burst())); err != nil {
		return 0, err
	}
	return f.File.ReadAt(content, offset)
}
