package storage

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/eventloop"
)

const testRefilledKey = "refilled"

// openWithCounter opens directory with the counter file data.counter beside it.
func openWithCounter(t *testing.T, fileSystem vfs.FS, directory string) *Store {
	t.Helper()
	var opened atomic.Pointer[Store]
	store, err := Open(Options{
		Directory: directory, Owner: testOwner, Logger: slog.New(slog.DiscardHandler), FileSystem: fileSystem,
		Loop:        eventloop.New(eventloop.Hooks{Flush: func() { opened.Load().Flush() }}),
		CounterFile: filepath.Join(filepath.Dir(directory), "data.counter"),
		RefilledKey: testRefilledKey,
	})
	requireNoError(t, err)
	opened.Store(store)
	return store
}

// requireDiskAge opens and closes directory, which had diskID and testRefilledKey.
func requireDiskAge(t *testing.T, fileSystem vfs.FS, directory string, diskID wire.DiskID, expectsOld bool) {
	t.Helper()
	store := openWithCounter(t, fileSystem, directory)
	_, isRefilled := scanAll(t, store)[testRefilledKey]
	if hasNewID := store.GetID() != diskID; hasNewID != expectsOld || isRefilled == expectsOld {
		t.Errorf("hasNewID = %t and isRefilled = %t, but expectsOld = %t", hasNewID, isRefilled, expectsOld)
	}
	requireNoError(t, store.Close())
}

// createStoreWithOldCopy returns an open store with one write more than the copy at its directory plus ".old".
func createStoreWithOldCopy(t *testing.T) *Store {
	store := openWithCounter(t, nil, filepath.Join(t.TempDir(), "data"))
	mustWrite(t, store, newSet(testRefilledKey, nil))
	requireNoError(t, errors.Join(store.Close(), os.CopyFS(store.directory+".old", os.DirFS(store.directory))))
	store = openWithCounter(t, nil, store.directory)
	mustWrite(t, store, newSet("later", nil))
	return store
}

func restoreOldCopy(directory string) error {
	return errors.Join(moveAside(directory), os.Rename(directory+".old", directory))
}

func TestRollbackCounterIsNotAheadAfterAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openWithCounter(t, fileSystem, testDirectory)
	mustWrite(t, store, newSet(testRefilledKey, nil))
	requireNoError(t, store.Close())
	store = openWithCounter(t, fileSystem, testDirectory)
	counter := loadRollbackCounter(fileSystem, store.counter.path, testOwner)
	for index := range uint64(20) {
		mustWrite(t, store, newSet("synced", nil))
		requireNoError(t, store.commitGroup([]writeRequest{{mutations: []env.Mutation{newSet("unsynced", nil)}}}, false))
		requireNoError(t, counter.writeFile(store.GetID(), store.syncedSequence.Load(), false))
		crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(index%2) * 50, RNG: rand.New(rand.NewPCG(index, 0))})
		requireDiskAge(t, crashed, testDirectory, store.GetID(), false)
	}
	requireNoError(t, store.Close())
}

func TestCounterFileSurvivesAPowerLossAndNamesItsOwner(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	counter := loadRollbackCounter(fileSystem, "/data.counter", testOwner)
	counter.mayReplaceDisk.Store(true)
	for index := range uint64(2 * counterDiskCount) {
		diskID := ^wire.DiskID(index)
		requireNoError(t, errors.Join(counter.writeFile(diskID, 1, index == 0), counter.writeFile(diskID, 2, false)))
		loaded := loadRollbackCounter(fileSystem.CrashClone(vfs.CrashCloneCfg{}), counter.path, testOwner)
		if !loaded.isAheadOf(diskID, 1) || loaded.isAheadOf(diskID, 2) || loaded.diskIDs != counter.diskIDs {
			t.Fatalf("loaded sequence %d and disks %x, expected 2 and %x", loaded.sequence, loaded.diskIDs, counter.diskIDs)
		}
	}
	if size := len(counter.encodeFile()); size > sectorSize {
		t.Errorf("the file has %d bytes, expected at most %d", size, sectorSize)
	}
	if loadRollbackCounter(fileSystem, counter.path, Owner{NodeID: 2}).isAheadOf(counter.diskIDs[0], 1) {
		t.Error("the file of another owner is ahead")
	}
}

func TestDirectoryThatIsReplacedWhileTheStoreIsIdleIsOld(t *testing.T) {
	store := createStoreWithOldCopy(t)
	requireNoError(t, restoreOldCopy(store.directory))
	requireStorageError(t, store.Close(), 1, "while the node was running")
	// A failed store keeps the lock of its path.
	requireNoError(t, os.Rename(store.directory, store.directory+".restarted"))
	requireDiskAge(t, nil, store.directory+".restarted", store.GetID(), true)
}

func TestDirectoryThatIsMovedWhileTheStoreRunsIsNotOld(t *testing.T) {
	store := createStoreWithOldCopy(t)
	requireNoError(t, moveAside(store.directory))
	if writeAndWait(t, store, newSet("refused", nil)) {
		t.Error("a write became durable after the move")
	}
	requireStorageError(t, store.Close(), 1, "while the node was running")
	requireDiskAge(t, nil, store.directory+".moved", store.GetID(), false)
}

func TestOldDirectoryStaysUnrefilledAfterAFailedStart(t *testing.T) {
	store := createStoreWithOldCopy(t)
	requireNoError(t, errors.Join(store.Close(), restoreOldCopy(store.directory)))
	requireNoError(t, openWithCounter(t, nil, store.directory).Close())
	requireDiskAge(t, nil, store.directory, store.GetID(), true)
}

func TestDiskIsOldOnceAnotherHasRetiredIt(t *testing.T) {
	for _, isRetired := range []bool{false, true} {
		store := createStoreWithOldCopy(t)
		requireNoError(t, errors.Join(store.Close(), moveAside(store.directory)))
		replacement := openWithCounter(t, nil, store.directory)
		if isRetired {
			replacement.RetireEarlierDisk()
		}
		requireNoError(t, replacement.Close())
		requireDiskAge(t, nil, store.directory+".moved", store.GetID(), isRetired)
	}
}

func TestDiskOfAProgramWithoutTheCounterIsNotOld(t *testing.T) {
	store := createStoreWithOldCopy(t)
	requireNoError(t, errors.Join(store.Close(), moveAside(store.directory)))
	replacement, err := openAt(nil, store.directory, testOwner)
	requireNoError(t, err)
	mustWrite(t, replacement, newSet(testRefilledKey, nil))
	requireNoError(t, replacement.Close())
	requireDiskAge(t, nil, store.directory, replacement.GetID(), false)
}

func TestNoticedOverwriteOfTheDoublewriteFileKeepsEarlierWrites(t *testing.T) {
	store := createPopulatedStore(t)
	path := store.getDoublewritePath(store.doublewriter.currentIndex)
	image, err := os.ReadFile(path)
	requireNoError(t, err)
	mustWrite(t, store, newSet("earlier", []byte("value")))
	requireNoError(t, overwriteBytes(path, 0, image))
	if writeAndWait(t, store, newSet("later", nil)) {
		t.Error("the next write became durable")
	}
	requireStorageError(t, store.Close(), 1, "while the node was running")
	restartedDirectory := filepath.Join(t.TempDir(), "data")
	requireNoError(t, os.CopyFS(restartedDirectory, os.DirFS(store.directory)))
	restarted, err := openAt(nil, restartedDirectory, testOwner)
	requireNoError(t, err)
	if value := scanAll(t, restarted)["earlier"]; value != "value" {
		t.Errorf("the acknowledged key has the value %q, expected \"value\"", value)
	}
	requireNoError(t, restarted.Close())
}
