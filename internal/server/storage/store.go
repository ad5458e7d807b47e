// Package storage implements env.Disk on Pebble.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/eventloop"
)

// Options select a data directory and name the node that uses it.
type Options struct {
	Directory string
	Owner     Owner
	// Loop runs the callbacks. Its Flush hook must call Store.Flush.
	Loop   *eventloop.Loop
	Logger *slog.Logger
	// CacheSize is the size of the node's cache of values and pages. Pebble's own memory grows with it.
	CacheSize int64
	// MaxQueuedWriteBytes limits the writes that wait for a slow disk. Zero selects defaultMaxQueuedWriteBytes.
	MaxQueuedWriteBytes int64
	// MaxOpenFiles limits the tables that stay open. Zero selects Pebble's default.
	MaxOpenFiles int
	// CounterFile, unless empty, is a path outside Directory at which the store records how far the directory has advanced.
	CounterFile string
	// RefilledKey is deleted from a directory that is behind CounterFile, before that gets a new disk ID.
	RefilledKey string
	// FileSystem is nil for that of the operating system.
	FileSystem vfs.FS
}

// Store is an open data directory.
//
// Write and Read only queue their work. Flush starts it, and the event loop calls Flush after each batch,
// so the writes of a batch share one fsync and its reads share one wake-up.
//
// Keys that start with a zero byte are reserved.
//
// After a failure the store runs no further onDurable, and the process must exit: Pebble cannot continue or
// be closed, so its goroutines stay blocked and the directory stays locked.
type Store struct {
	directory  string
	fileSystem vfs.FS
	loop       *eventloop.Loop
	logger     *slog.Logger
	lock       *pebble.Lock
	database   *pebble.DB
	// databaseOptions has the defaults filled in.
	databaseOptions *pebble.Options
	checker         tableChecker
	scrubber        *scrubber
	diskID          wire.DiskID
	counter         *rollbackCounter
	cacheSize       int64
	fileLimit       int

	writes      *workQueue[writeRequest]
	reads       *workQueue[readRequest]
	activeReads activeReads
	workers     sync.WaitGroup
	// queuedWriteBytes and pendingReadCount include the requests that a worker is processing.
	queuedWriteBytes    atomic.Int64
	pendingReadCount    atomic.Int64
	maxQueuedWriteBytes int64
	// lastSequence, hasUnsyncedWrites and inventoryCheckedAt belong to the writer goroutine.
	lastSequence       uint64
	hasUnsyncedWrites  bool
	inventoryCheckedAt time.Time
	inventory          fileInventory
	identity           identity
	smallFiles         atomic.Pointer[[]*linkedFile]
	position           syncedPosition
	doublewriter       doublewriter
	freeSpace          freeSpaceMonitor
	reclaimer          reclaimer
	// missingBatches holds, during Open, the batches after lastSequence that only the doublewrite files have.
	missingBatches [][]byte
	// syncedSequence is that of the last durable batch. It is stored before the batch's onDurable runs.
	syncedSequence atomic.Uint64
	writerStopped  chan struct{}
	// commitStartTime is nil while the writer is idle.
	commitStartTime atomic.Pointer[time.Time]

	failure  *failureState
	counters counters
	// closeMutex keeps a metrics scrape from using the database during or after Close.
	closeMutex    sync.RWMutex
	isClosed      bool
	diskSizeCalls singleflight.Group
}

var _ env.Disk = (*Store)(nil)

// Initialize creates a node's first data directory, with the initial disk ID of publicKey. The directory
// must not have been used before. The first Open assigns it to a cluster.
func Initialize(directory string, publicKey wire.PublicKey) error {
	fileSystem := vfs.Default
	store := newStore(Options{Directory: directory, FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)})
	return store.failure.runGuarded(describeOpenError, func() (err error) {
		for _, name := range []string{identityFileName, databaseDirectoryName} {
			if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, name)); err == nil {
				return &Error{Kind: KindRefused, Cause: errors.New("it is already initialized")}
			}
		}
		if err := store.lockDirectory(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, store.closeFiles()) }()
		if err := store.openDatabase(false); err != nil {
			return err
		}
		if err := store.openSyncedPosition(); err != nil {
			return err
		}
		return writeIdentity(fileSystem, directory, identity{FormatVersion: FormatVersion, DiskID: publicKey.GetInitialDiskID()})
	})
}

// Open opens a data directory. If it is missing or empty, Open creates it with a random disk ID.
// Every error is an *Error.
func Open(options Options) (*Store, error) {
	store := newStore(options)
	err := store.failure.runGuarded(describeOpenError, func() error {
		if err := store.lockDirectory(); err != nil {
			return err
		}
		if err := store.openAs(options); err != nil {
			return errors.Join(err, store.closeFiles())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	store.workers.Go(store.runReclaimer)
	store.workers.Go(store.runWriter)
	store.workers.Go(store.runTableChecker)
	store.workers.Go(store.runScrubber)
	if store.counter != nil {
		store.workers.Go(store.runRollbackCounter)
	}
	for range readerCount {
		store.workers.Go(store.runReader)
	}
	return store, nil
}

func newStore(options Options) *Store {
	if options.FileSystem == nil {
		options.FileSystem = vfs.Default
	}
	store := &Store{
		directory:     options.Directory,
		fileSystem:    options.FileSystem,
		loop:          options.Loop,
		logger:        options.Logger,
		cacheSize:     options.CacheSize,
		fileLimit:     options.MaxOpenFiles,
		writes:        newWorkQueue[writeRequest](),
		reads:         newWorkQueue[readRequest](),
		activeReads:   activeReads{deferred: map[string][]readRequest{}},
		failure:       newFailureState(options.Directory),
		inventory:     fileInventory{files: map[string]inventoryEntry{}},
		checker:       tableChecker{queued: map[string]error{}, intactCheckCounts: map[string]int{}, wakeSignal: make(chan struct{}, 1)},
		scrubber:      newScrubber(),
		writerStopped: make(chan struct{}),
		freeSpace: freeSpaceMonitor{
			fileSystem: options.FileSystem, directory: options.Directory, logger: options.Logger, origin: time.Now(),
		},
	}
	lifetime, stop := context.WithCancel(context.Background())
	store.maxQueuedWriteBytes = cmp.Or(options.MaxQueuedWriteBytes, defaultMaxQueuedWriteBytes)
	store.reclaimer = reclaimer{freeSpace: &store.freeSpace, wakeSignal: make(chan struct{}, 1), lifetime: lifetime, stop: stop}
	return store
}

// openAs writes the identity file after the database exists. So a database that is missing beside an
// identity file is damage, and never an empty store under a disk ID that peers know.
func (s *Store) openAs(options Options) error {
	owner := options.Owner
	stored, exists, err := readIdentity(s.fileSystem, s.directory)
	if err != nil {
		return err
	}
	claimed := identity{FormatVersion: FormatVersion, DiskID: stored.DiskID}
	claimed.setOwner(owner)
	isEmpty := !exists || stored.predatesKeyReplacement(owner)
	if isEmpty {
		claimed.DiskID = drawDiskID()
	} else if err := stored.checkOwner(owner); err != nil {
		return err
	} else if err := s.checkBatchesReadOnly(stored.FormatVersion); err != nil {
		return err
	}
	if err := s.openDatabase(exists); err != nil {
		return err
	}
	if err := s.startTableChecks(); err != nil {
		return err
	}
	if err := s.checkBatches(stored.FormatVersion); err != nil {
		return err
	}
	if err := s.commitMissingBatches(); err != nil {
		return err
	}
	if err := s.openSyncedPosition(); err != nil {
		return err
	}
	s.syncedSequence.Store(s.lastSequence)
	if options.CounterFile != "" {
		s.counter = loadRollbackCounter(s.fileSystem, options.CounterFile, owner)
		if s.counter.isAheadOf(claimed.DiskID, s.lastSequence) {
			if err := s.resetOldDisk(options); err != nil {
				return err
			}
			claimed.DiskID = drawDiskID()
		}
	}
	s.diskID = claimed.DiskID
	if isEmpty {
		s.logger.Warn("the data directory was missing or empty: the node refills it from its peers", "directory", s.directory)
	}
	if claimed != stored {
		if err := writeIdentity(s.fileSystem, s.directory, claimed); err != nil {
			return err
		}
	}
	s.identity = claimed
	return s.startSmallFiles()
}

// GetID implements env.Disk.
func (s *Store) GetID() wire.DiskID { return s.diskID }

// Flush starts the queued writes and reads. It does not wait for them, and is safe on any goroutine.
func (s *Store) Flush() {
	s.writes.wakeWorker()
	s.reads.wakeWorker()
}

// Failed returns a channel that is closed when the store has failed.
func (s *Store) Failed() <-chan struct{} { return s.failure.failed }

// GetFailure returns the *Error that stopped the store, or nil.
func (s *Store) GetFailure() error { return s.failure.getError() }

// Close completes the queued requests, syncs and releases the directory. It returns the store's failure, if
// there is one. It must be called at most once, and not on the event loop.
func (s *Store) Close() error {
	s.writes.close()
	s.reads.close()
	s.reclaimer.stop()
	if s.counter != nil {
		defer s.counter.waitUntilStopped()
	}
	return s.failure.runGuarded(describeRuntimeError, func() error {
		s.workers.Wait()
		if err := s.GetFailure(); err != nil {
			return err
		}
		s.closeMutex.Lock()
		s.isClosed = true
		s.closeMutex.Unlock()
		return s.closeFiles()
	})
}

func (s *Store) closeFiles() error {
	var databaseErr error
	if s.database != nil {
		databaseErr = s.database.Close()
	}
	if err := errors.Join(databaseErr, s.closeDoublewriteFiles(databaseErr == nil), s.position.closeFile(), s.lock.Close()); err != nil {
		return fmt.Errorf("close the database: %w", err)
	}
	return nil
}
