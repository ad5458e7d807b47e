package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const databaseDirectoryName = "pebble"

const (
	// A memtable is a quarter of Options.CacheSize, within these limits. Its size also sets the disk space that
	// Pebble preallocates for each write-ahead log.
	minMemTableSize = 2 << 20
	maxMemTableSize = 32 << 20
	// memTableSlack keeps the largest value below half a memtable. A larger batch forces a flush of its own.
	memTableSlack = 64 << 10
	// flushedTableSize is the size of a table in level 0. New copies have ascending keys, so most small tables
	// overlap no older one, and move down the levels without being rewritten. See journal/speed.md.
	flushedTableSize = 1 << 20
	// maxManifestSize is the size from which Pebble may rotate its manifest.
	maxManifestSize = 4 << 20
)

func (s *Store) getDatabasePath() string {
	return s.fileSystem.PathJoin(s.directory, databaseDirectoryName)
}

// lockDirectory creates the data directory if it is missing, and excludes other processes from it.
func (s *Store) lockDirectory() error {
	if err := createDirectory(s.fileSystem, s.getDatabasePath()); err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(s.getDatabasePath(), s.fileSystem)
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return err
	}
	if err != nil {
		return &Error{Kind: KindUnavailable, Cause: fmt.Errorf("another process holds its lock: %w", err)}
	}
	s.lock = lock
	return nil
}

// createDirectory is MkdirAll with an fsync of each parent that gains an entry.
func createDirectory(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(path)
	if parent == path {
		return &fs.PathError{Op: "mkdir", Path: path, Err: syscall.ENOENT}
	}
	if err := createDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// openDatabase requires an existing database if hasIdentity is set, and otherwise one that is missing or empty.
func (s *Store) openDatabase(hasIdentity bool) error {
	if err := s.loadInventory(hasIdentity); err != nil {
		return err
	}
	options := s.newPebbleOptions()
	options.ErrorIfNotExists = hasIdentity
	options.ErrorIfNotPristine = !hasIdentity
	options.Cache = pebble.NewCache(options.CacheSize)
	defer options.Cache.Unref()
	s.databaseOptions = options.Clone()
	s.databaseOptions.EnsureDefaults()
	database, err := pebble.Open(s.getDatabasePath(), options)
	if errors.Is(err, pebble.ErrDBNotPristine) {
		return fmt.Errorf("it has data but no %s file", identityFileName)
	}
	s.database = database
	return err
}

// newPebbleOptions tunes Pebble for a small process. journal/event-loop-and-storage.md has the measurements.
func (s *Store) newPebbleOptions() *pebble.Options {
	corruptionLog, spaceLog := &rate.Sometimes{Interval: time.Minute}, &rate.Sometimes{Interval: time.Minute}
	memTableSize := min(max(s.cacheSize/4, minMemTableSize), maxMemTableSize)
	options := &pebble.Options{
		// Setting FS omits Pebble's disk health checker, which has a ticker for each open file.
		FS:   guardedFileSystem{emptyOptionsFileSystem{s.fileSystem}, s.failure, &s.inventory, &s.reclaimer},
		Lock: s.lock,
		// Value separation stays disabled: Pebble 2.1 misses a lost blob file at Open, and panics on a damaged one.
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Pebble charges the active and the recycled memtable to the block cache. The rest is for filter and
		// index blocks. Data blocks come from the kernel's page cache.
		CacheSize:                   2*memTableSize + memTableSize*3/2,
		MaxOpenFiles:                s.fileLimit,
		MemTableSize:                uint64(memTableSize + memTableSlack),
		MemTableStopWritesThreshold: 3,
		// With small memtables and random keys, the defaults rewrite the whole base level for every 4 MiB written.
		L0CompactionThreshold: 8,
		L0StopWritesThreshold: 24,
		LBaseMaxBytes:         8 * memTableSize,
		FlushSplitBytes:       flushedTableSize,
		MaxManifestFileSize:   maxManifestSize,
		Logger:                pebbleLogger{s},
		EventListener: &pebble.EventListener{
			// Pebble retries a failed flush or compaction at once and without limit.
			BackgroundError: func(err error) {
				if (pebble.ExtractDataCorruptionInfo(err) != nil || s.checkUnreadableTable(err, true)) && s.GetFailure() == nil {
					return
				}
				if !errors.Is(err, errNoSpaceToCompact) {
					s.failure.failAndBlock(err)
				}
				spaceLog.Do(func() { s.logger.Warn("a compaction waits for free disk space", "directory", s.directory) })
			},
			// Each memtable has its own log.
			WALCreated:       func(pebble.WALCreateInfo) { s.reclaimer.unflushedBytes.Store(0) },
			FlushBegin:       func(pebble.FlushInfo) { s.freeSpace.startFlush(s.queuedWriteBytes.Load()) },
			FlushEnd:         func(pebble.FlushInfo) { s.freeSpace.finishFlush() },
			TableStatsLoaded: func(pebble.TableStatsInfo) { s.reclaimer.requestPass() },
			// The operation that found the damage also returns it, and the check repairs the table or fails the store.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				corruptionLog.Do(func() { s.logger.Error("a database file is damaged", "path", info.Path, "error", info.Details.Error()) })
				s.checker.queueCheck(s.fileSystem.PathBase(info.Path), info.Details)
			},
			WriteStallBegin: func(pebble.WriteStallBeginInfo) { s.counters.writeStalls.Add(1) },
		},
	}
	// One compaction can rewrite most of level 0, and its output must fit in the reserve of a small file system.
	if usage, err := s.fileSystem.GetDiskUsage(s.directory); err == nil && computeReserve(&usage) < reservedBytes {
		options.L0CompactionFileThreshold = max(options.L0CompactionThreshold, int(computeReserve(&usage)/flushedTableSize/2))
	}
	options.Experimental.CompactionScheduler = &serialScheduler{}
	options.Experimental.SpanPolicyFunc = s.getSpanPolicy
	options.Experimental.FileCacheShards = 1
	options.TargetFileSizes[0] = flushedTableSize
	// The other levels inherit from level 0. Every level has a filter, because reads of missing copies are common.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return options
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ store *Store }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.store.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.store.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would then report a failed commit as a success.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			l.store.failure.failAndBlock(cause)
		}
	}
	l.store.failure.failAndBlock(fmt.Errorf(format, arguments...))
}
