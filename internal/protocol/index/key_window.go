package index

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// keyWindow has the keys of the newest changes, in the order of their sequences. A sequenceTable would take three times the
// memory. No element is ever modified, so clones share the array.
type keyWindow struct {
	keys []wire.ChangedKey
	// deletedCount is at least the number of elements of the array before keys.
	deletedCount int
	hashSum      uint64
	itemHasher
}

// newKeyWindow takes keys in any order, and does not keep the slice.
func newKeyWindow(keys []wire.ChangedKey) (w keyWindow) {
	w.keys = slices.Clone(keys)
	slices.SortFunc(w.keys, func(first, second wire.ChangedKey) int { return cmp.Compare(first.Sequence, second.Sequence) })
	for _, changed := range w.keys {
		w.hashSum += w.hashKey(changed)
	}
	return w
}

// clone returns an independent copy in constant time. Its first appendKey copies the array.
func (w *keyWindow) clone() keyWindow {
	return keyWindow{keys: slices.Clip(w.keys), deletedCount: w.deletedCount, hashSum: w.hashSum}
}

func (w *keyWindow) hashKey(changed wire.ChangedKey) uint64 {
	w.encodingBuffer, _ = changed.MarshalMsg(w.encodingBuffer[:0])
	return w.hashBuffer()
}

// appendKey also deletes the keys that changed is too far ahead of.
func (w *keyWindow) appendKey(changed wire.ChangedKey) {
	w.keys, w.hashSum = append(w.keys, changed), w.hashSum+w.hashKey(changed)
	for len(w.keys) > maxWindowCount || len(w.keys) > minWindowCount && w.keys[0].Time.Add(windowDuration) < changed.Time {
		w.keys, w.hashSum, w.deletedCount = w.keys[1:], w.hashSum-w.hashKey(w.keys[0]), w.deletedCount+1
	}
	if w.deletedCount > len(w.keys) {
		w.keys, w.deletedCount = slices.Clone(w.keys), 0
	}
}

// getNewestTime returns zero for an empty window.
func (w *keyWindow) getNewestTime() wire.Timestamp {
	if len(w.keys) == 0 {
		return 0
	}
	return w.keys[len(w.keys)-1].Time
}

// getKeysFrom returns the keys from the sequence start on, which the caller must not modify.
func (w *keyWindow) getKeysFrom(start uint64) []wire.ChangedKey {
	index, _ := slices.BinarySearchFunc(w.keys, start, func(changed wire.ChangedKey, start uint64) int { return cmp.Compare(changed.Sequence, start) })
	return w.keys[index:]
}

// encodeItems is that of sequenceTable.
func (w *keyWindow) encodeItems(start uint64, encodeItem func(wire.ChangedKey) bool) (next uint64, hasRoom bool) {
	for _, changed := range w.getKeysFrom(start) {
		if next = changed.Sequence; !encodeItem(changed) {
			return next, false
		}
	}
	return next, true
}
