package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const reclaimValueCount, reclaimValueSize = 400, 64 << 10

// openWithDeletions returns a store in which deletedCount of every 10 values have been deleted.
func openWithDeletions(t *testing.T, availableBytes uint64, deletedCount int) (*Store, *sizedFileSystem) {
	fileSystem := &sizedFileSystem{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(availableBytes)
	store := mustOpen(t, fileSystem)
	var deletions []env.Mutation
	for index := range reclaimValueCount {
		set := newSet(fmt.Sprintf("k%03d", index), make([]byte, reclaimValueSize))
		mustWrite(t, store, set)
		if index%10 < deletedCount {
			deletions = append(deletions, env.Mutation{Kind: env.MutationDelete, Key: set.Key, DeletedSize: reclaimValueSize})
		}
	}
	mustWrite(t, store, deletions...)
	return store, fileSystem
}

// requireTableShare advances the virtual clock, and compares the tables' size with that of all values.
func requireTableShare(t *testing.T, store *Store, minShare, maxShare float64) {
	t.Helper()
	time.Sleep(2 * reclaimRetryDelay)
	requireNoError(t, store.GetFailure())
	if share := float64(store.database.Metrics().Total().TablesSize) / (reclaimValueCount * reclaimValueSize); share < minShare || share > maxShare {
		t.Errorf("the tables have %.2f times the size of all values, expected %.2f to %.2f", share, minShare, maxShare)
	}
}

func TestIdleStoreFreesTheSpaceOfDeletedValues(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, fileSystem := openWithDeletions(t, 2*reservedBytes, 9)
			if isReopened {
				requireNoError(t, store.Close())
				store = mustOpen(t, fileSystem)
			}
			requireTableShare(t, store, 0.1, 0.45)
			requireNoError(t, store.Close())
		})
	}
}

func TestFullStoreFreesFewDeletionsUnlessItsReserveIsExhausted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, fileSystem := openWithDeletions(t, 0, 1)
		requireTableShare(t, store, 0.95, 1.05)
		fileSystem.availableBytes.Store(reservedBytes - 1)
		requireTableShare(t, store, 0.9, 0.92)
		requireNoError(t, store.Close())
	})
}

func TestQueuedWritesCountAgainstFreeSpace(t *testing.T) {
	fileSystem := &sizedFileSystem{FS: vfs.NewMem()}
	fileSystem.availableBytes.Store(reservedBytes + reclaimValueSize)
	store := mustOpen(t, fileSystem)
	mustWrite(t, store, newSet("k", make([]byte, reclaimValueSize)))
	unflushedLevel := store.GetSpaceLevel()
	requireNoError(t, store.database.Flush())
	requireNoError(t, store.Close())
	if flushedLevel := store.GetSpaceLevel(); unflushedLevel != env.SpaceLow || flushedLevel != env.SpaceSufficient {
		t.Errorf("the level was %d before the flush and %d after it, expected SpaceLow and SpaceSufficient", unflushedLevel, flushedLevel)
	}
}
