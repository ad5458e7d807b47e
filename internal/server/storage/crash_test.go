package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// writeCountKey holds the number of writes that a store has applied.
const writeCountKey = "n"

// workload generates random writes, and remembers them.
type workload struct {
	source *rand.ChaCha8
	random *rand.Rand
	writes [][]env.Mutation
}

func newWorkload(seed byte) *workload {
	source := rand.NewChaCha8([32]byte{seed})
	return &workload{source: source, random: rand.New(source)}
}

func (w *workload) newValue(size int) []byte {
	value := make([]byte, size)
	_, _ = w.source.Read(value) // ChaCha8.Read never fails.
	return value
}

func (w *workload) generateWrite() []env.Mutation {
	mutations := []env.Mutation{newSet(writeCountKey, []byte(strconv.Itoa(len(w.writes)+1)))}
	for range w.random.IntN(4) {
		index := w.random.IntN(200)
		key := fmt.Sprintf("k%03d", index)
		switch draw := w.random.IntN(200); {
		case draw < 10:
			mutations = append(mutations, env.Mutation{Kind: env.MutationDeleteRange, Key: []byte(key), End: fmt.Appendf(nil, "k%03d", index+10)})
		case draw < 30:
			mutations = append(mutations, env.Mutation{Kind: env.MutationDelete, Key: []byte(key)})
		case draw == 30:
			mutations = append(mutations, newSet(key, w.newValue(1<<20)))
		default:
			mutations = append(mutations, newSet(key, w.newValue(w.random.IntN(16<<10))))
		}
	}
	w.writes = append(w.writes, mutations)
	return mutations
}

// queueWrites queues count writes, of which some ask for a sync and raise acknowledgedCount.
func (w *workload) queueWrites(store *Store, count int, acknowledgedCount *atomic.Int64) {
	for range count {
		mutations := w.generateWrite()
		writeCount := int64(len(w.writes))
		acknowledge := func() { acknowledgedCount.Store(writeCount) }
		switch w.random.IntN(4) {
		case 0:
			store.loop.Run(func() { store.Write(mutations, acknowledge) })
		case 1:
			store.loop.Run(func() { store.Write(mutations, nil) })
			store.loop.Run(func() { store.Write(nil, acknowledge) })
		default:
			store.loop.Run(func() { store.Write(mutations, nil) })
		}
	}
}

// checkPrefix requires that store has exactly a prefix of the writes that includes the acknowledged ones,
// and discards the rest.
func (w *workload) checkPrefix(t *testing.T, store *Store, acknowledgedCount int64) {
	t.Helper()
	actual := scanAll(t, store)
	writeCount, _ := strconv.Atoi(actual[writeCountKey])
	if int64(writeCount) < acknowledgedCount {
		t.Fatalf("the store has %d writes, but %d were acknowledged", writeCount, acknowledgedCount)
	}
	w.writes = w.writes[:writeCount]
	expected := map[string]string{}
	for _, mutations := range w.writes {
		for _, mutation := range mutations {
			switch mutation.Kind {
			case env.MutationSet:
				expected[string(mutation.Key)] = string(mutation.Value)
			case env.MutationDelete:
				delete(expected, string(mutation.Key))
			case env.MutationDeleteRange:
				maps.DeleteFunc(expected, func(key, _ string) bool { return key >= string(mutation.Key) && key < string(mutation.End) })
			}
		}
	}
	if !maps.Equal(expected, actual) {
		t.Fatalf("the store differs from the result of its first %d writes", writeCount)
	}
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func TestCrashKeepsEveryAcknowledgedWrite(t *testing.T) {
	for seed := range byte(8) {
		generator := newWorkload(seed)
		fileSystem := vfs.NewCrashableMem()
		store := mustOpen(t, fileSystem)
		diskID := store.GetID()
		for range 6 {
			var acknowledgedCount atomic.Int64
			generator.queueWrites(store, generator.random.IntN(100), &acknowledgedCount)
			mustWrite(t, store)
			writeCount := int64(len(generator.writes))
			generator.queueWrites(store, generator.random.IntN(50), &acknowledgedCount)
			writeCount = max(writeCount, acknowledgedCount.Load())
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * generator.random.IntN(3), RNG: generator.random})
			requireNoError(t, store.Close())
			store = mustOpen(t, fileSystem)
			generator.checkPrefix(t, store, writeCount)
			if store.GetID() != diskID {
				t.Fatalf("seed %d: the disk ID changed in a crash", seed)
			}
		}
		requireNoError(t, store.Close())
	}
}

func TestDiskErrorStopsTheStoreAndLosesNoAcknowledgedWrite(t *testing.T) {
	isWrite := func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWrite }
	isCreate := func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpReuseForWrite
	}
	for _, test := range []struct {
		name, pathPart string
		matches        func(errorfs.Op) bool
		injected       error
		message        string
	}{
		{"log sync", ".log", isSync, syscall.EIO, "input/output error"},
		{"log write", ".log", isWrite, syscall.ENOSPC, "is full"},
		{"log creation", ".log", isCreate, syscall.ENOSPC, "is full"},
		{"table write", ".sst", isWrite, syscall.ENOSPC, "is full"},
		{"table sync", ".sst", isSync, syscall.EIO, "input/output error"},
		{"manifest write", "MANIFEST", isWrite, syscall.EDQUOT, "is full"},
		{"manifest sync", "MANIFEST", isSync, syscall.EIO, "input/output error"},
	} {
		t.Run(test.name, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			var isArmed atomic.Bool
			// The error occurs once, as with a kernel that drops the dirty pages and lets the next fsync succeed.
			store := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if test.matches(operation) && strings.Contains(operation.Path, test.pathPart) && isArmed.CompareAndSwap(true, false) {
					return test.injected
				}
				return nil
			})))
			generator := newWorkload(1)
			var acknowledgedCount atomic.Int64
			for round := 0; writeAndWait(t, store); round++ {
				switch round {
				case 3:
					isArmed.Store(true)
				case 1000:
					t.Fatal("the store did not fail")
				}
				generator.queueWrites(store, 5, &acknowledgedCount)
			}
			store.loop.Run(func() { store.Write(nil, func() { t.Error("onDurable ran after the failure") }) })
			requireStorageError(t, store.Close(), 1, test.message)

			store.loop.Close()
			reopened := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
			generator.checkPrefix(t, reopened, acknowledgedCount.Load())
			requireNoError(t, reopened.Close())
		})
	}
}

// openWithCrashes opens and closes the store, and returns possible results of a crash before each sync of Open.
func openWithCrashes(t *testing.T, fileSystem *vfs.MemFS) (crashed []*vfs.MemFS) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	store := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isSync(operation) {
			for _, percent := range []int{0, 30, 50, 50, 70, 100} {
				crashed = append(crashed, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})))
	requireNoError(t, store.Close())
	if len(crashed) == 0 {
		t.Fatal("Open did not sync")
	}
	return crashed
}

func TestCrashDuringOpenLosesNothing(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	generator := newWorkload(1)
	// The first round creates the directory, and the second replays a log.
	for range 2 {
		for _, crashed := range openWithCrashes(t, fileSystem) {
			reopened := mustOpen(t, crashed)
			generator.checkPrefix(t, reopened, int64(len(generator.writes)))
			requireNoError(t, reopened.Close())
		}
		store := mustOpen(t, fileSystem)
		mustWrite(t, store, generator.generateWrite()...)
		requireNoError(t, store.Close())
	}
}
