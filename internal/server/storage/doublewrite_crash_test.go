package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// crashWithTornSectors returns the result of a power loss that keeps a random subset of the unsynced sectors of the
// doublewrite files, and of the unsynced pages of the other files.
func crashWithTornSectors(t *testing.T, fileSystem *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	written := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
	keptShare := []float64{0.1, 0.5, 0.99, 1}[random.IntN(4)]
	for index := range doublewriteFileCount {
		path := fileSystem.PathJoin(testDirectory, fmt.Sprint("DOUBLEWRITE.", index))
		content, err := readWholeFile(crashed, path)
		if err != nil {
			continue
		}
		newContent, _ := readWholeFile(written, path)
		for offset := 0; offset < min(len(content), len(newContent)); offset += sectorSize {
			if random.Float64() < keptShare {
				copy(content[offset:], newContent[offset:][:sectorSize])
			}
		}
		replaceFile(t, crashed, path, content)
	}
	return crashed
}

// The writes fill both files more than once, grow one, and exceed the limit of one.
func TestPowerLossBeforeEverySyncOpensWithEveryAcknowledgedWrite(t *testing.T) {
	type crash struct {
		fileSystem        *vfs.MemFS
		acknowledgedCount int64
	}
	var mutex sync.Mutex
	var acknowledgedCount atomic.Int64
	var crashes []crash
	fileSystem, generator, random := vfs.NewCrashableMem(), newWorkload(3), rand.New(rand.NewPCG(3, 4))
	fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 480 << 20, AvailBytes: 480 << 20})
	store := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		// Tables and manifests have other goroutines, and their own tests.
		if isSync(operation) && !isTableName(operation.Path) && !strings.Contains(operation.Path, manifestPrefix) {
			count := acknowledgedCount.Load()
			crashes = append(crashes, crash{crashWithTornSectors(t, fileSystem, random), count})
		}
		return nil
	})))
	checkCrashes := func() {
		mutex.Lock()
		defer mutex.Unlock()
		for _, crashed := range crashes {
			reopened := mustOpen(t, crashed.fileSystem)
			(&workload{writes: generator.writes}).checkPrefix(t, reopened, crashed.acknowledgedCount)
			requireNoError(t, reopened.Close())
		}
		crashes = nil
	}
	cycle := []int{0, 700, 5000, 300 << 10, 0, 3000, 300 << 10}
	for _, size := range slices.Concat(cycle, cycle, cycle, []int{1200 << 10}, cycle, []int{4 << 20}, cycle) {
		var count int64
		for _, size := range []int{size, 100} {
			count = int64(len(generator.writes) + 1)
			mutations := []env.Mutation{newSet(writeCountKey, strconv.AppendInt(nil, count, 10)), newSet(fmt.Sprint("k", count%8), generator.newValue(size))}
			generator.writes = append(generator.writes, mutations)
			store.loop.Run(func() { store.Write(mutations, nil) })
		}
		mustWrite(t, store)
		acknowledgedCount.Store(count)
		checkCrashes()
	}
	if position, _ := readSmallFile(fileSystem, store.getPositionPath()); bytes.Equal(position, encodePosition(0, true)) {
		t.Error("no commit exceeded the limit of a doublewrite file")
	}
	requireNoError(t, store.Close())
	checkCrashes()
}

func TestSyncWritesNoPageOfAnAcknowledgedBatch(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem)
	var previous []byte
	for size := range 20 {
		mustWrite(t, store, newSet("key", make([]byte, size*300)))
		content, err := readWholeFile(fileSystem, store.getDoublewritePath(0))
		requireNoError(t, err)
		if !bytes.HasPrefix(content, previous) {
			t.Fatalf("the commit of %d bytes changed a page of an earlier one", size*300)
		}
		for bytes.HasSuffix(content, fillerSector) {
			content = content[:len(content)-sectorSize]
		}
		previous = content[:roundUpToPage(int64(len(content)))]
	}
	requireNoError(t, store.Close())
}
