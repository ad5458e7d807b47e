package catalogtable

import (
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// recordMap implements page.RecordStore.
type recordMap map[string]*wire.Record

func (m recordMap) FindRecord(key string) *wire.Record { return m[key] }

func (m recordMap) VisitRecords(start, end string, visit func(*wire.Record)) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if (wire.KeyRange{Start: start, End: end}).ContainsKey(key) {
			visit(m[key])
		}
	}
}

func (m recordMap) StoreRecord(record *wire.Record) (previous *wire.Record) {
	previous, m[record.Key] = m[record.Key], record
	return previous
}

func (m recordMap) DeleteRecord(record *wire.Record) { delete(m, record.Key) }

func (m recordMap) GetSize() (size int) {
	for _, record := range m {
		size += page.GetRecordSize(record)
	}
	return size
}

func newEmptyTable() *Table { return New(recordMap{}, 1) }
