package shardsort

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryMemorySizeSortsAndKeepsLastEntry(t *testing.T) {
	const shardCount, entryCount = 4, 3000
	digests := map[uint64]bool{}
	for _, memorySize := range []int{1, 500, 20_000, 1 << 20} {
		directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
		sorter, err := New(Config{ShardCount: shardCount, MemorySize: memorySize, TemporaryDirectory: directory})
		requireNoError(t, err)
		defer sorter.Close()
		expected := [shardCount + 1]map[string]string{nil, {}, {}, {}, {}}
		for index := range entryCount {
			// The last shard stays empty.
			number := random.IntN(1000)
			shard, key := 1+number%(shardCount-1), strconv.Itoa(number)
			expected[shard][key] = strconv.Itoa(index)
			requireNoError(t, sorter.Add(shard, entrycodec.Entry{Key: key, Value: []byte(expected[shard][key])}))
		}
		requireNoError(t, sorter.Finish())
		digests[sorter.GetDigest()] = true
		totalCount := 0
		for shard := 1; shard <= shardCount; shard++ {
			reader, err := sorter.NewReader(shard, 2)
			requireNoError(t, err)
			for _, key := range append(slices.Sorted(maps.Keys(expected[shard])), "") {
				entry, addedCount, err := reader.ReadEntry()
				if totalCount += addedCount; err != nil || entry.Key != key || string(entry.Value) != expected[shard][key] {
					t.Fatalf("memory size %d: expected %q=%q, got %q and error %v", memorySize, key, expected[shard][key], entry, err)
				}
			}
		}
		if files, err := os.ReadDir(directory); err != nil || len(files) > 0 || totalCount != entryCount {
			t.Errorf("memory size %d: got %d entries, files %v and error %v", memorySize, totalCount, files, err)
		}
	}
	if len(digests) != 1 {
		t.Errorf("expected one digest for the same input, got %v", digests)
	}
}

func TestDeleteRemovesOnlyEarlierEntries(t *testing.T) {
	for _, memorySize := range []int{1, 500, 1 << 20} {
		sorter, err := New(Config{ShardCount: 1, MemorySize: memorySize, TemporaryDirectory: t.TempDir()})
		requireNoError(t, err)
		defer sorter.Close()
		expected, random := map[string]string{}, rand.New(rand.NewPCG(1, 1))
		for range 1000 {
			if key := strconv.Itoa(random.IntN(200)); random.IntN(2) == 0 {
				delete(expected, key)
				requireNoError(t, sorter.Delete(1, key))
			} else {
				// The lengths 0 and 128 are the nearest to the encoding of a deletion.
				expected[key] = string(make([]byte, []int{0, 1, 128}[random.IntN(3)]))
				requireNoError(t, sorter.Add(1, entrycodec.Entry{Key: key, Value: []byte(expected[key])}))
			}
		}
		requireNoError(t, sorter.Finish())
		reader, err := sorter.NewReader(1, 1)
		requireNoError(t, err)
		for _, key := range append(slices.Sorted(maps.Keys(expected)), "") {
			if entry, _, err := reader.ReadEntry(); err != nil || entry.Key != key || string(entry.Value) != expected[key] {
				t.Fatalf("memory size %d: expected %q=%q, got %q and error %v", memorySize, key, expected[key], entry, err)
			}
		}
	}
}
