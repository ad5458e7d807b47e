package index

import (
	"runtime"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestWindowOfAnImportTakesLittleMemory(t *testing.T) {
	const shardCount, maxSizePerKey = 8, 40
	logs, sizeBefore := make([]ChangeLog, shardCount), measureLiveHeap()
	for index := range logs {
		logs[index] = newChangeLog(&wire.State{})
		for key := range wire.KeyHash(3 * maxWindowCount) {
			logs[index].appendKey(key, 1)
		}
	}
	if size := (measureLiveHeap() - sizeBefore) / (shardCount * maxWindowCount); size > maxSizePerKey {
		t.Errorf("a key of the window takes %d bytes, expected at most %d", size, maxSizePerKey)
	}
	runtime.KeepAlive(logs)
}

func TestWindowAndItsCloneChangeIndependently(t *testing.T) {
	var original keyWindow
	for sequence := range uint64(2*minWindowCount + 1) {
		original.appendKey(wire.ChangedKey{Sequence: sequence, Time: 1})
	}
	clone, next := original.clone(), uint64(len(original.keys))
	clone.appendKey(wire.ChangedKey{Sequence: next, Key: 1, Time: 1})
	original.appendKey(wire.ChangedKey{Sequence: next, Key: 2, Time: wire.Timestamp(2).Add(windowDuration)})
	for key, window := range map[wire.KeyHash]keyWindow{1: clone, 2: original} {
		reversed := slices.Clone(window.keys)
		slices.Reverse(reversed)
		if loaded := newKeyWindow(reversed); window.getKeysFrom(next)[0].Key != key || loaded.hashSum != window.hashSum || !slices.Equal(loaded.keys, window.keys) {
			t.Errorf("the window with key %d has another key, or differs from its loaded copy", key)
		}
	}
}
