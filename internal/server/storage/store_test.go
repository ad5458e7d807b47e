package storage

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func TestMutationsReadsAndScans(t *testing.T) {
	store, err := openAt(nil, t.TempDir(), testOwner)
	requireNoError(t, err)
	for _, key := range []string{"a", "b1", "b2", "b3", "b4", "b\xff", "b\xff\xff", "c"} {
		mustWrite(t, store, newSet(key, []byte("value of "+key)))
	}
	mustWrite(t, store,
		env.Mutation{Kind: env.MutationDeleteRange, Key: []byte("b1"), End: []byte("b3")},
		env.Mutation{Kind: env.MutationDeleteRange, Key: []byte("c"), End: []byte("a")},
		env.Mutation{Kind: env.MutationDelete, Key: []byte("b4")},
		newSet("b2", nil))
	if value, err := readValue(t, store, "b3"); err != nil || string(value) != "value of b3" {
		t.Errorf("b3 = %q, %v", value, err)
	}
	if value, err := readValue(t, store, "b2"); err != nil || len(value) != 0 {
		t.Errorf("b2 = %q, %v, expected an empty value", value, err)
	}
	if _, err := readValue(t, store, "b1"); !errors.Is(err, env.ErrNotFound) {
		t.Errorf("the read of b1 returned %v, expected ErrNotFound", err)
	}
	for prefix, expected := range map[string][]string{"b": {"b2", "b3", "b\xff", "b\xff\xff"}, "b\xff": {"b\xff", "b\xff\xff"}, "\xff": nil} {
		var keys []string
		requireNoError(t, store.Scan([]byte(prefix), func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		}))
		if !slices.Equal(keys, expected) {
			t.Errorf("Scan(%q) visited %q, expected %q", prefix, keys, expected)
		}
	}
	visitErr := errors.New("stop")
	if err := store.Scan(nil, func(_, _ []byte) error { return visitErr }); !errors.Is(err, visitErr) {
		t.Errorf("Scan returned %v, expected the error of visit", err)
	}
	requireNoError(t, store.Close())
}

func TestWritesOfOneBatchShareOneSyncAndCompleteInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int32
		store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSync(operation) {
				syncCount.Add(1)
			}
			return nil
		})))
		synctest.Wait()
		syncCount.Store(0)
		var order []int
		store.loop.Run(func() {
			for index := range 100 {
				store.Write([]env.Mutation{newSet(fmt.Sprint("k", index), make([]byte, 1000))}, func() { order = append(order, index) })
			}
		})
		synctest.Wait()
		if len(order) != 100 || !slices.IsSorted(order) || syncCount.Load() != 1 {
			t.Errorf("%d syncs completed the writes %v, expected 1 sync and 100 writes in order", syncCount.Load(), order)
		}
		mustWrite(t, store)
		if syncCount.Load() != 1 {
			t.Error("an empty write synced although every earlier write was durable")
		}
		requireNoError(t, store.Close())
	})
}

// blockingInjector blocks the matching operations from block until unblock.
type blockingInjector struct {
	errorfs.InjectorFunc
	isBlocking atomic.Bool
	unblock    func()
}

func newBlockingInjector(matches func(errorfs.Op) bool) *blockingInjector {
	unblocked := make(chan struct{})
	injector := &blockingInjector{unblock: sync.OnceFunc(func() { close(unblocked) })}
	injector.InjectorFunc = func(operation errorfs.Op) error {
		if injector.isBlocking.Load() && matches(operation) {
			<-unblocked
		}
		return nil
	}
	return injector
}

func TestHungDiskOverloadsAndThenFillsTheQueueWithoutBlockingWrite(t *testing.T) {
	injector := newBlockingInjector(isSync)
	store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), injector))
	injector.isBlocking.Store(true)
	value := make([]byte, 1<<20)
	queueWrites := func(byteCount int) {
		store.loop.Run(func() {
			for range byteCount / len(value) {
				store.Write([]env.Mutation{newSet("k", value)}, func() {
					if injector.isBlocking.Load() {
						t.Error("a write became durable without a sync")
					}
				})
			}
		})
	}
	queueWrites(maxOverloadedWriteBytes / 2)
	if store.IsOverloaded() {
		t.Error("IsOverloaded is true at half of the limit")
	}
	queueWrites(maxOverloadedWriteBytes / 2)
	if !store.IsOverloaded() {
		t.Error("IsOverloaded is false at the limit")
	}
	for store.getCommitDuration() == 0 {
		runtime.Gosched()
	}
	store.commitStartTime.Store(new(time.Now().Add(time.Hour)))
	queueWrites(defaultMaxQueuedWriteBytes)
	if store.IsQueueFull() {
		t.Error("IsQueueFull is true before fullQueueTimeout")
	}
	store.commitStartTime.Store(new(time.Now().Add(-fullQueueTimeout)))
	queueWrites(len(value))
	if !store.IsQueueFull() {
		t.Error("IsQueueFull is false after fullQueueTimeout")
	}
	injector.isBlocking.Store(false)
	injector.unblock()
	mustWrite(t, store, newSet("k", value))
	if store.IsQueueFull() {
		t.Error("IsQueueFull is true after the queue has drained")
	}
	requireNoError(t, store.Close())
}

func TestHungSyncStallsTheStoreUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injector := newBlockingInjector(isSync)
		store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), injector))
		injector.isBlocking.Store(true)
		store.loop.Run(func() { store.Write([]env.Mutation{newSet("k", nil)}, func() {}) })
		time.Sleep(stallTimeout)
		if !store.IsStalled() || !store.IsOverloaded() {
			t.Errorf("IsStalled = %t and IsOverloaded = %t during a hung sync", store.IsStalled(), store.IsOverloaded())
		}
		injector.unblock()
		synctest.Wait()
		if store.IsOverloaded() {
			t.Error("IsOverloaded is true after the sync returned")
		}
		requireNoError(t, store.Close())
	})
}

func TestReadsBeyondTheLimitFailWithoutWaitingForTheDisk(t *testing.T) {
	injector := newBlockingInjector(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileReadAt })
	store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), injector))
	mustWrite(t, store, newSet("k", []byte("value")))
	requireNoError(t, store.database.Flush())
	injector.isBlocking.Store(true)
	const excessCount = 10
	results := make(chan error, maxPendingReads+excessCount)
	store.loop.Run(func() {
		for range cap(results) {
			store.Read([]byte("k"), func(_ []byte, err error) { results <- err })
		}
		if len(results) > 0 {
			t.Error("done ran inside Read")
		}
	})
	for range excessCount {
		if err := receiveValue(t, results); !errors.Is(err, ErrTooManyReads) {
			t.Fatalf("a read returned %v while the disk was blocked, expected ErrTooManyReads", err)
		}
	}
	injector.unblock()
	for range maxPendingReads {
		requireNoError(t, receiveValue(t, results))
	}
	_, err := readValue(t, store, "k")
	requireNoError(t, errors.Join(err, store.Close()))
}

type sizedFileSystem struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *sizedFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: f.availableBytes.Load()}, nil
}

func TestIsOverloadedFollowsFreeSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &sizedFileSystem{FS: vfs.NewMem()}
		fileSystem.availableBytes.Store(reservedBytes - 1)
		store := mustOpen(t, fileSystem)
		if !store.IsOverloaded() {
			t.Error("IsOverloaded is false below the reserve")
		}
		fileSystem.availableBytes.Store(reservedBytes)
		time.Sleep(freeSpaceInterval)
		store.IsOverloaded()
		synctest.Wait()
		if store.IsOverloaded() {
			t.Error("IsOverloaded is still true after space was freed")
		}
		requireNoError(t, store.Close())
	})
}

// Without its ticker, the compaction scheduler must still keep up, or writes would stall forever.
func TestCompactionsKeepUpAndReclaimDeletedRanges(t *testing.T) {
	store := mustOpen(t, vfs.NewMem())
	generator := newWorkload(1)
	const roundCount, roundBytes = 64, 1 << 20
	for round := range roundCount {
		for range 4 {
			var mutations []env.Mutation
			for range roundBytes / 4 / (16 << 10) {
				mutations = append(mutations, newSet(fmt.Sprintf("c%x/%03d", generator.random.Uint32(), round), generator.newValue(16<<10)))
			}
			mustWrite(t, store, mutations...)
		}
		if round%4 == 3 {
			mustWrite(t, store, env.Mutation{Kind: env.MutationDeleteRange, Key: []byte("c"), End: []byte("d")})
		}
	}
	if diskBytes := store.GetStatistics().DiskBytes; diskBytes == 0 || diskBytes > roundCount*roundBytes*3/4 {
		t.Errorf("the store uses %d bytes after %d were written and deleted", diskBytes, roundCount*roundBytes)
	}
	requireNoError(t, store.Close())
}
