package index

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A chunk that exceeds maxChunkLength is divided, and one that falls below minChunkLength joins the next. The former
// bounds the bytes that an insertion copies, and the latter the overhead of each result.
const (
	minChunkLength = 48
	maxChunkLength = 128
)

// resultList is a set of results in the order of their IDs. A B-tree of single results takes 2.5 times the
// memory (journal/result-memory.md).
type resultList struct {
	// chunks do not overlap.
	chunks *btree.BTreeG[resultChunk]
	count  int
}

func newResultList() resultList {
	isLess := func(first, second resultChunk) bool { return first.first.compareID(&second.first) < 0 }
	return resultList{chunks: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// clone takes constant time.
func (l *resultList) clone() resultList { return resultList{l.chunks.Copy(), l.count} }

// findChunk returns the last chunk that does not start after row, or else the first one. It is empty if the list is.
func (l *resultList) findChunk(row *resultRow) (found resultChunk) {
	l.chunks.Descend(resultChunk{first: *row}, func(chunk resultChunk) bool {
		found = chunk
		return false
	})
	if found.count == 0 {
		found, _ = l.chunks.Min()
	}
	return found
}

// findNextChunk returns the first chunk that does not start before row, or an empty one.
func (l *resultList) findNextChunk(row *resultRow) (found resultChunk) {
	l.chunks.Ascend(resultChunk{first: *row}, func(chunk resultChunk) bool {
		found = chunk
		return false
	})
	return found
}

// addChunks stores rows, which overlap no chunk, in the fewest chunks of about equal length.
func (l *resultList) addChunks(rows []resultRow) {
	l.count += len(rows)
	for chunkCount := (len(rows) + maxChunkLength - 1) / maxChunkLength; chunkCount > 0; chunkCount-- {
		length := len(rows) / chunkCount
		l.chunks.Set(newResultChunk(rows[:length]))
		rows = rows[length:]
	}
}

// takeChunk removes chunk, which may be empty, and appends its rows to rows.
func (l *resultList) takeChunk(chunk *resultChunk, rows []resultRow) []resultRow {
	if chunk.count > 0 {
		l.chunks.Delete(*chunk)
		l.count -= chunk.getCount()
	}
	return chunk.appendRows(slices.Grow(rows, chunk.getCount()+1))
}

func (l *resultList) getRecord(id wire.WriteID) (_ wire.WriteRecord, isFound bool) {
	row := newResultRow(wire.WriteRecord{ID: id})
	chunk := l.findChunk(&row)
	index, isFound := chunk.findRow(&row)
	if !isFound {
		return wire.WriteRecord{}, false
	}
	row = chunk.getRow(index)
	return row.getRecord(), true
}

// storeRecord returns the record that it replaces.
func (l *resultList) storeRecord(record wire.WriteRecord) (previous wire.WriteRecord, isReplaced bool) {
	row := newResultRow(record)
	chunk := l.findChunk(&row)
	index, isReplaced := chunk.findRow(&row)
	if !isReplaced && chunk.count < maxChunkLength && chunk.canInsert(index, &row) {
		l.chunks.Set(chunk.insertRow(index, &row))
		l.count++
		return previous, false
	}
	rows := l.takeChunk(&chunk, nil)
	if isReplaced {
		previous, rows[index] = rows[index].getRecord(), row
	} else {
		rows = slices.Insert(rows, index, row)
	}
	l.addChunks(rows)
	return previous, isReplaced
}

// addRun adds records, if they ascend and no chunk overlaps their range. That holds for the pieces of a snapshot.
func (l *resultList) addRun(records []wire.WriteRecord) (isAdded bool) {
	rows := make([]resultRow, len(records))
	for index, record := range records {
		if rows[index] = newResultRow(record); index > 0 && rows[index-1].compareID(&rows[index]) >= 0 {
			return false
		}
	}
	if len(rows) > 0 && l.count > 0 {
		last := &rows[len(rows)-1]
		chunk := l.findChunk(last)
		if end := chunk.getRow(chunk.getCount() - 1); chunk.first.compareID(last) <= 0 && end.compareID(&rows[0]) >= 0 {
			return false
		}
	}
	l.addChunks(rows)
	return true
}

func (l *resultList) deleteRecord(id wire.WriteID) (deleted wire.WriteRecord, isFound bool) {
	row := newResultRow(wire.WriteRecord{ID: id})
	chunk := l.findChunk(&row)
	index, isFound := chunk.findRow(&row)
	if !isFound {
		return deleted, false
	}
	rows := l.takeChunk(&chunk, nil)
	deleted = rows[index].getRecord()
	if rows = slices.Delete(rows, index, index+1); len(rows) < minChunkLength {
		rows = l.takeChunk(new(l.findNextChunk(&row)), rows)
	}
	l.addChunks(rows)
	return deleted, true
}

// deleteOlderRecords deletes the records whose time precedes floor, and passes each to onDeleted.
func (l *resultList) deleteOlderRecords(floor wire.Timestamp, onDeleted func(wire.WriteRecord)) {
	var buffer []resultRow
	for chunk, exists := l.chunks.Min(); exists && chunk.first.getRecord().ID.GetTimestamp() < floor; chunk, exists = l.chunks.Min() {
		buffer = l.takeChunk(&chunk, buffer[:0])
		rows := buffer
		for ; len(rows) > 0 && rows[0].getRecord().ID.GetTimestamp() < floor; rows = rows[1:] {
			onDeleted(rows[0].getRecord())
		}
		l.addChunks(rows)
	}
}

// findNewestID returns the ID that has rank-1 later ones. It returns the zero ID if there is none, or if its time precedes
// minTime. Its cost follows the number of later IDs from minTime on.
func (l *resultList) findNewestID(rank int, minTime wire.Timestamp) (id wire.WriteID) {
	l.chunks.Reverse(func(chunk resultChunk) bool {
		if rank -= chunk.getCount(); rank > 0 {
			return chunk.first.getRecord().ID.GetTimestamp() >= minTime
		}
		if row := chunk.getRow(-rank); row.getRecord().ID.GetTimestamp() >= minTime {
			id = row.getRecord().ID
		}
		return false
	})
	return id
}

// visitRecords visits the records from start on, in ascending order if step is 1, and in descending order if it is -1.
func (l *resultList) visitRecords(start wire.WriteID, step int, visit func(wire.WriteRecord) bool) {
	startRow, visitChunks := newResultRow(wire.WriteRecord{ID: start}), l.chunks.Ascend
	if step < 0 {
		visitChunks = l.chunks.Descend
	}
	visitChunks(l.findChunk(&startRow), func(chunk resultChunk) bool {
		index, isFound := chunk.findRow(&startRow)
		if step < 0 && !isFound {
			index--
		}
		for ; index >= 0 && index < chunk.getCount(); index += step {
			if row := chunk.getRow(index); !visit(row.getRecord()) {
				return false
			}
		}
		return true
	})
}
