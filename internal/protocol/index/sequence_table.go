package index

import (
	"github.com/tidwall/btree"
)

// sequenceTable orders items by a sequence number, and keeps their part of the digest up to date.
type sequenceTable[Item any] struct {
	items   *btree.Map[uint64, hashedItem[Item]]
	hashSum uint64
}

type hashedItem[Item any] struct {
	item Item
	hash uint64
}

func newSequenceTable[Item any]() sequenceTable[Item] {
	return sequenceTable[Item]{items: new(btree.Map[uint64, hashedItem[Item]])}
}

// clone returns an independent copy in constant time.
func (t *sequenceTable[Item]) clone() sequenceTable[Item] {
	return sequenceTable[Item]{t.items.Copy(), t.hashSum}
}

func (t *sequenceTable[Item]) getCount() int { return t.items.Len() }

// storeItem returns the item that it replaces, if any.
func (t *sequenceTable[Item]) storeItem(sequence uint64, item Item, hash uint64) (previous Item, isReplaced bool) {
	replaced, isReplaced := t.items.Load(sequence, hashedItem[Item]{item, hash})
	t.hashSum += hash - replaced.hash
	return replaced.item, isReplaced
}

// findItem returns the item that has exactly sequence.
func (t *sequenceTable[Item]) findItem(sequence uint64) (item Item, exists bool) {
	found, exists := t.items.Get(sequence)
	return found.item, exists
}

func (t *sequenceTable[Item]) getOldest() (item Item, exists bool) {
	_, oldest, exists := t.items.Min()
	return oldest.item, exists
}

// deleteOldestWhile deletes items from the oldest on, until isDeleted returns false for one.
func (t *sequenceTable[Item]) deleteOldestWhile(isDeleted func(Item) bool) {
	for _, oldest, exists := t.items.Min(); exists && isDeleted(oldest.item); _, oldest, exists = t.items.Min() {
		t.items.PopMin()
		t.hashSum -= oldest.hash
	}
}

// ascendItems visits the items from the sequence start on, until visit returns false.
func (t *sequenceTable[Item]) ascendItems(start uint64, visit func(Item) bool) {
	t.items.Ascend(start, func(_ uint64, stored hashedItem[Item]) bool { return visit(stored.item) })
}

func (t *sequenceTable[Item]) listItems() (items []Item) {
	t.ascendItems(0, func(item Item) bool {
		items = append(items, item)
		return true
	})
	return items
}

// encodeItems passes encodeItem the items from the sequence start on. If one does not fit, it returns its sequence.
func (t *sequenceTable[Item]) encodeItems(start uint64, encodeItem func(Item) bool) (next uint64, hasRoom bool) {
	hasRoom = true
	t.items.Ascend(start, func(sequence uint64, stored hashedItem[Item]) bool {
		next, hasRoom = sequence, encodeItem(stored.item)
		return hasRoom
	})
	return next, hasRoom
}
