// Package page encodes, splits and merges the index pages of a shard.
package page

import (
	"encoding/binary"
	"errors"
	"sort"

	"github.com/tinylib/msgp/msgp"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Data is the object of an index page. It holds the format version, a 16-bit record count, a 32-bit
// end offset for each record, and the records in key order, so a lookup decodes only one record.
type Data []byte

const (
	pageHeaderSize = 3
	pageOffsetSize = 4
)

var errMalformedPage = errors.New("index page is malformed")

// GetRecordSize returns the approximate size of record in a page.
func GetRecordSize(record *wire.Record) int {
	const recordOverhead, referenceOverhead = 16, 72
	size := recordOverhead + len(record.Key) + len(record.Inline)
	if record.Value != nil {
		size += referenceOverhead + len(record.Value.Holders)
	}
	return size
}

// Encode encodes records, which must be sorted by key and fewer than 65,536.
func Encode(records []wire.Record) Data {
	headerSize := pageHeaderSize + pageOffsetSize*len(records)
	data := make([]byte, headerSize, headerSize+getTotalSize(records))
	data[0] = wire.FormatVersion
	binary.BigEndian.PutUint16(data[1:], uint16(len(records)))
	for index := range records {
		data = wire.AppendValue(data, &records[index])
		binary.BigEndian.PutUint32(data[pageHeaderSize+pageOffsetSize*index:], uint32(len(data)))
	}
	return data
}

func (p Data) getRecordCount() (int, error) {
	if len(p) < pageHeaderSize || !wire.IsReadableFormat(int(p[0])) {
		return 0, errMalformedPage
	}
	count := int(binary.BigEndian.Uint16(p[1:]))
	if len(p) < pageHeaderSize+pageOffsetSize*count {
		return 0, errMalformedPage
	}
	return count, nil
}

// getEncodedRecord returns nil, which no decoder accepts, if the offsets are out of range.
func (p Data) getEncodedRecord(index, count int) []byte {
	offsets := p[pageHeaderSize:]
	start, end := pageHeaderSize+pageOffsetSize*count, int(binary.BigEndian.Uint32(offsets[pageOffsetSize*index:]))
	if index > 0 {
		start = int(binary.BigEndian.Uint32(offsets[pageOffsetSize*(index-1):]))
	}
	if start > end || end > len(p) {
		return nil
	}
	return p[start:end]
}

// FindRecord returns the record of key. Its version is zero if the page has none.
func (p Data) FindRecord(key string) (record wire.Record, err error) {
	count, err := p.getRecordCount()
	index := sort.Search(count, func(index int) bool {
		_, fields, headerError := msgp.ReadArrayHeaderBytes(p.getEncodedRecord(index, count))
		candidate, _, keyError := msgp.ReadStringZC(fields)
		if headerError != nil || keyError != nil {
			err = errMalformedPage
		}
		return string(candidate) >= key
	})
	if err != nil || index == count {
		return wire.Record{}, err
	}
	if err := wire.DecodeValue(p.getEncodedRecord(index, count), &record); err != nil || record.Key != key {
		return wire.Record{}, err
	}
	return record, nil
}

// DecodeRecords returns all records of the page.
func (p Data) DecodeRecords() ([]wire.Record, error) {
	count, err := p.getRecordCount()
	records := make([]wire.Record, count)
	for index := 0; err == nil && index < count; index++ {
		err = wire.DecodeValue(p.getEncodedRecord(index, count), &records[index])
	}
	return records, err
}

func getTotalSize(records []wire.Record) (size int) {
	for index := range records {
		size += GetRecordSize(&records[index])
	}
	return size
}

// SplitRecords divides records into the fewest runs of about equal size that stay near pageSize bytes.
// It returns one empty run for no records.
func SplitRecords(records []wire.Record, pageSize int) (runs [][]wire.Record) {
	totalSize := getTotalSize(records)
	runCount := (totalSize + pageSize - 1) / pageSize
	start, size := 0, 0
	for index := range records {
		if size*runCount >= totalSize*(len(runs)+1) {
			runs, start = append(runs, records[start:index]), index
		}
		size += GetRecordSize(&records[index])
	}
	return append(runs, records[start:])
}

// GetShortestSeparator returns the shortest prefix of next that sorts after previous, which must sort before
// next. As the start of a page, it shrinks the page table that every rotation copies.
func GetShortestSeparator(previous, next string) string {
	length := 0
	for length < len(previous) && previous[length] == next[length] {
		length++
	}
	return next[:length+1]
}

// MergeRecords overlays newer on older, both sorted by key, and drops tombstones. It also returns the
// values of the older records that were replaced.
func MergeRecords(older, newer []wire.Record) (merged []wire.Record, replaced []*wire.Reference) {
	merged = make([]wire.Record, 0, len(older)+len(newer))
	for _, record := range newer {
		for len(older) > 0 && older[0].Key <= record.Key {
			if older[0].Key < record.Key {
				merged = append(merged, older[0])
			} else if older[0].Value != nil {
				replaced = append(replaced, older[0].Value)
			}
			older = older[1:]
		}
		if !record.IsTombstone {
			merged = append(merged, record)
		}
	}
	return append(merged, older...), replaced
}
