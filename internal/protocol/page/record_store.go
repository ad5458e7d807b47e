package page

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// RecordStore holds the records of a shard that are not in a page, sorted by key. A stored record is never modified.
type RecordStore interface {
	// FindRecord returns nil for a key without a record.
	FindRecord(key string) *wire.Record
	// VisitRecords visits the keys from start up to end. An empty end means no upper bound.
	VisitRecords(start, end string, visit func(*wire.Record))
	// StoreRecord returns the record that it replaces, or nil.
	StoreRecord(*wire.Record) *wire.Record
	DeleteRecord(*wire.Record)
	// GetSize returns the sum of GetRecordSize.
	GetSize() int
}
