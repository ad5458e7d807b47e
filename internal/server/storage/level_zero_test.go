package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
