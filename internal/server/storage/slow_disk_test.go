package storage

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// Each write and sync of every file blocks in turn, through rotations of the log and flushes. Pebble must hold no lock
// meanwhile that a read, or a call on the event loop, needs.
func TestReadsAndTheEventLoopWaitForNoWriteOrSync(t *testing.T) {
	const writeCount, valueSize = 24, 256 << 10
	var isBlocking atomic.Bool
	blockedPaths, releases, finished := make(chan string), make(chan struct{}), make(chan struct{})
	store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBlocking.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			select {
			case blockedPaths <- operation.Path:
				<-releases
			case <-finished:
			}
		}
		return nil
	})))
	mustWrite(t, store, newSet("flushed", []byte("flushed")))
	requireNoError(t, store.database.Flush())
	mustWrite(t, store, newSet("logged", []byte("logged")))
	isBlocking.Store(true)
	go func() {
		for index := range writeCount {
			writeAndWait(t, store, newSet(fmt.Sprint("key", index), bytes.Repeat([]byte{1}, valueSize)))
		}
		_ = store.database.Flush() // A failure shows in Close.
		close(finished)
	}()
	var blockedNames string
	for isRunning := true; isRunning; {
		select {
		case <-finished:
			isRunning = false
		case path := <-blockedPaths:
			blockedNames += filepath.Base(path) + " "
			levels := make(chan env.SpaceLevel, 1)
			go store.loop.Run(func() {
				_, _, _ = store.IsOverloaded(), store.IsQueueFull(), store.IsNearlyFull()
				levels <- store.GetSpaceLevel()
			})
			receiveValue(t, levels)
			for _, key := range []string{"flushed", "logged"} {
				if value, err := readValue(t, store, key); err != nil || string(value) != key {
					t.Errorf("while %s was blocked, the read of %q returned %q and %v", path, key, value, err)
				}
			}
			releases <- struct{}{}
		}
	}
	requireNoError(t, store.Close())
	for _, name := range []string{".log", ".sst", manifestPrefix, "DOUBLEWRITE"} {
		if !strings.Contains(blockedNames, name) {
			t.Errorf("no operation on a file like %s was blocked", name)
		}
	}
}
