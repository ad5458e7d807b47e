package storage

import (
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

// isWaitingForManifestLock reports whether a goroutine that testName started waits for the lock of Pebble's manifest.
func isWaitingForManifestLock(testName string) bool {
	stacks := make([]byte, 16<<20)
	stacks = stacks[:runtime.Stack(stacks, true)]
	return slices.ContainsFunc(strings.Split(string(stacks), "\n\n"), func(stack string) bool {
		return strings.Contains(stack, testName) && strings.Contains(stack, "(*versionSet).logLock") && strings.Contains(stack, "sync.(*Cond).Wait")
	})
}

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
	isBlocking.Store(true)
	_, err := store.database.AsyncFlush()
	requireNoError(t, err)
	receiveValue(t, blocked)
	go func() {
		store.GetStatistics()
		close(returned)
	}()
	var violation error
	for hasReturned := false; !hasReturned && violation == nil; {
		select {
		case <-returned:
			hasReturned = true
		case <-time.After(10 * time.Millisecond):
			if isWaitingForManifestLock(t.Name()) {
				violation = errors.New("GetStatistics waits for a blocked write of the manifest")
			}
		}
	}
	close(released)
	receiveValue(t, returned)
	requireNoError(t, store.Close())
	knownbug.ExpectFailure(t, "bug-hung-disk-blocks-metrics", violation)
}
