package index

import (
	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// recordTable holds the records that are not in a page yet, and keeps their sizes and their part of the digest up to
// date. It implements page.RecordStore. A stored record is never modified, because clones share it.
type recordTable struct {
	records *btree.Map[string, *wire.Record]
	// size is the sum of page.GetRecordSize, and freshSize that of GetFreshValueSize.
	size, freshSize int
	hashSum         uint64
	itemHasher
}

func newRecordTable() recordTable { return recordTable{records: new(btree.Map[string, *wire.Record])} }

// Clone returns an independent copy in constant time.
func (t *recordTable) Clone() recordTable {
	return recordTable{records: t.records.Copy(), size: t.size, freshSize: t.freshSize, hashSum: t.hashSum}
}

func (t *recordTable) GetSize() int       { return t.size }
func (t *recordTable) GetFreshSize() int  { return t.freshSize }
func (t *recordTable) GetHashSum() uint64 { return t.hashSum }

// ListRecords returns all records in key order.
func (t *recordTable) ListRecords() []*wire.Record { return t.records.Values() }

// FindRecord returns nil for a key without a record.
func (t *recordTable) FindRecord(key string) *wire.Record {
	record, _ := t.records.Get(key)
	return record
}

// IterateRecords returns an iterator in key order, which is valid until the table changes.
func (t *recordTable) IterateRecords() btree.MapIter[string, *wire.Record] { return t.records.Iter() }

// AscendRecords visits the records from the key start on, until visit returns false.
func (t *recordTable) AscendRecords(start string, visit func(key string, record *wire.Record) bool) {
	t.records.Ascend(start, visit)
}

// VisitRecords visits the records from start up to end. An empty end means no upper bound.
func (t *recordTable) VisitRecords(start, end string, visit func(*wire.Record)) {
	t.records.Ascend(start, func(key string, record *wire.Record) bool {
		if end != "" && key >= end {
			return false
		}
		visit(record)
		return true
	})
}

// StoreRecord returns the record that it replaces, or nil.
func (t *recordTable) StoreRecord(record *wire.Record) *wire.Record {
	previous, isReplaced := t.records.Set(record.Key, record)
	t.size += page.GetRecordSize(record)
	t.freshSize += GetFreshValueSize(record)
	t.hashSum += t.hashItem(record)
	if isReplaced {
		t.subtractRecord(previous)
	}
	return previous
}

// DeleteRecord deletes record, which must be stored.
func (t *recordTable) DeleteRecord(record *wire.Record) {
	t.records.Delete(record.Key)
	t.subtractRecord(record)
}

func (t *recordTable) subtractRecord(record *wire.Record) {
	t.size -= page.GetRecordSize(record)
	t.freshSize -= GetFreshValueSize(record)
	t.hashSum -= t.hashItem(record)
}
