package storage

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestStatisticsWaitForNoWriteOfTheManifest(t *testing.T) {
	var isBlocking atomic.Bool
	blocked, released, returned := make(chan struct{}), make(chan struct{}), make(chan struct{})
	store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isManifest := strings.HasPrefix(filepath.Base(operation.Path), manifestPrefix)
		if isManifest && operation.Kind == errorfs.OpFileWrite && isBlocking.CompareAndSwap(true, false) {
			close(blocked)
			<-released
		}
		return nil
	})))
	mustWrite(t, store, newSet("key", []byte("value")))
	_, _ = store.measureDiskSize()
	expectedSize := store.counters.diskBytes.Load()
	isBlocking.Store(true)
	_, err := store.database.AsyncFlush()
	requireNoError(t, err)
	receiveValue(t, blocked)
	go func() {
		if size := store.GetStatistics().DiskBytes; size != expectedSize {
			t.Errorf("DiskBytes is %d, expected the earlier %d", size, expectedSize)
		}
		close(returned)
	}()
	receiveValue(t, returned)
	close(released)
	requireNoError(t, store.Close())
}
