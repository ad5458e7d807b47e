package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const smallFileSystemBytes = 300 << 20

// smallFileSystem reports an empty file system of smallFileSystemBytes.
type smallFileSystem struct{ vfs.FS }

func (smallFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: smallFileSystemBytes, TotalBytes: smallFileSystemBytes}, nil
}

// Deletes free a full disk only if the output of a compaction of level 0 fits in the reserve.
func TestLevelZeroFitsInTheReserveOfASmallFileSystem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := mustOpen(t, smallFileSystem{vfs.NewMem()})
		for index := range 200 {
			mustWrite(t, store, newSet(fmt.Sprintf("k%03d", index), make([]byte, 500_000)))
			synctest.Wait()
		}
		time.Sleep(2 * reclaimDelay)
		size, reserve := uint64(store.database.Metrics().Levels[0].TablesSize), computeReserve(store.freeSpace.usage.Load())
		requireNoError(t, store.Close())
		if size > reserve {
			t.Errorf("level 0 has %d bytes, and the reserve %d", size, reserve)
		}
	})
}

// boundedFileSystem reports smallFileSystemBytes, less the size of the database's files.
type boundedFileSystem struct{ vfs.FS }

func (b boundedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	names, err := b.List(b.PathJoin(testDirectory, databaseDirectoryName))
	availableBytes := int64(smallFileSystemBytes)
	for _, name := range names {
		if info, err := b.Stat(b.PathJoin(testDirectory, databaseDirectoryName, name)); err == nil {
			availableBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(max(0, availableBytes)), TotalBytes: smallFileSystemBytes}, err
}

// Without a disk usage, the first store leaves level 0 as large as format 2 did.
func TestDeletesFreeASmallFileSystemWithALargeLevelZero(t *testing.T) {
	const keyCount, valueSize = 550, 500_000
	synctest.Test(t, func(t *testing.T) {
		fileSystem := boundedFileSystem{vfs.NewMem()}
		store := mustOpen(t, fileSystem.FS)
		for index := range keyCount {
			mustWrite(t, store, newSet(fmt.Sprintf("k%03d", index), make([]byte, valueSize)))
			synctest.Wait()
		}
		if size := store.database.Metrics().Levels[0].TablesSize; size < smallFileSystemBytes/2 {
			t.Errorf("level 0 has only %d MiB before the upgrade", size>>20)
		}
		requireNoError(t, store.Close())
		store = mustOpen(t, fileSystem)
		for index := 0; index < keyCount; index += 2 {
			mustWrite(t, store, env.Mutation{Kind: env.MutationDelete, Key: fmt.Appendf(nil, "k%03d", index), DeletedSize: valueSize})
		}
		time.Sleep(time.Minute)
		usage, err := fileSystem.GetDiskUsage(testDirectory)
		requireNoError(t, err)
		requireNoError(t, store.Close())
		if usage.AvailBytes < keyCount*valueSize/3 {
			t.Errorf("%d MiB are free a minute after half of the keys were deleted", usage.AvailBytes>>20)
		}
	})
}
