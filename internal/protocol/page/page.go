// Package page encodes, splits and merges the index pages of a shard.
package page

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// GetRecordSize returns the size by which record counts in recent and in a page. The limits of the state machine
// use it, so it must not change.
func GetRecordSize(record *wire.Record) int {
	const recordOverhead, referenceOverhead = 16, 72
	size := recordOverhead + len(record.Key) + len(record.Inline)
	if record.Value != nil {
		size += referenceOverhead + len(record.Value.Holders)
	}
	return size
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
	return next[:GetSharedLength(previous, next)+1]
}

// GetSharedLength returns the length of the common prefix. next must not sort before previous.
func GetSharedLength(previous, next string) (length int) {
	for length < len(previous) && previous[length] == next[length] {
		length++
	}
	return length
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
