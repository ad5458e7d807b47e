package storage

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func TestStoreFreesSpaceWithATenthOfItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := openWithDeletions(t, reservedBytes/10, 9)
		requireTableShare(t, store, 0.1, 0.12)
		requireNoError(t, store.Close())
	})
}

func TestUnflushedWritesDoNotKeepTheReserveExhausted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &sizedFileSystem{FS: vfs.NewMem()}
		fileSystem.availableBytes.Store(exhaustedBytes + 2*flushedTableSize)
		store := mustOpen(t, fileSystem)
		// The reclaimer's pass after Open would also flush the writes.
		time.Sleep(2 * reclaimDelay)
		for range flushedTableSize / reclaimValueSize {
			mustWrite(t, store, newSet("k", make([]byte, reclaimValueSize)))
		}
		if level := store.GetSpaceLevel(); level != env.SpaceExhausted {
			t.Errorf("the level before the flush is %v, expected SpaceExhausted", level)
		}
		time.Sleep(2 * reclaimDelay)
		if store.GetSpaceLevel() == env.SpaceExhausted {
			t.Error("the level is still SpaceExhausted")
		}
		requireNoError(t, store.Close())
	})
}

func TestCompactionStopsWithinATableWhenSpaceIsExhausted(t *testing.T) {
	fileSystem := &sizedFileSystem{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(reservedBytes)
	store := mustOpen(t, fileSystem)
	table, err := store.databaseOptions.FS.Create("output", compactionCategory)
	requireNoError(t, err)
	fileSystem.availableBytes.Store(exhaustedBytes - 1)
	if _, err := table.Write(make([]byte, spaceCheckBytes)); !errors.Is(err, errNoSpaceToCompact) {
		t.Errorf("Write returned %v, expected errNoSpaceToCompact", err)
	}
	requireNoError(t, errors.Join(table.Close(), store.Close()))
}

func TestExhaustedReserveFreesTheLogsThatAreKeptForReuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, fileSystem := openWithDeletions(t, 2*reservedBytes, 9)
		fileSystem.availableBytes.Store(exhaustedBytes - 1)
		time.Sleep(4 * reclaimRetryDelay)
		names, err := fileSystem.List(store.getDatabasePath())
		requireNoError(t, err)
		for _, name := range names {
			if info, err := fileSystem.Stat(fileSystem.PathJoin(store.getDatabasePath(), name)); err == nil && isLogName(name) && info.Size() > reclaimValueSize {
				t.Errorf("%s has %d bytes", name, info.Size())
			}
		}
		requireNoError(t, store.Close())
		requireNoError(t, mustOpen(t, fileSystem).Close())
	})
}
