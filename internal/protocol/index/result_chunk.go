package index

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The offsets of the fields of a wire.WriteRecord in a resultRow. The ID is first, so rows sort like IDs.
const (
	fingerprintOffset = len(wire.WriteID{})
	versionOffset     = fingerprintOffset + 8
	saltOffset        = versionOffset + 8
	statusOffset      = saltOffset + 4
	isLateOffset      = statusOffset + 1
	resultRowSize     = isLateOffset + 1
)

type resultRow [resultRowSize]byte

func newResultRow(record wire.WriteRecord) (row resultRow) {
	copy(row[:], record.ID[:])
	binary.BigEndian.PutUint64(row[fingerprintOffset:], record.Fingerprint)
	binary.BigEndian.PutUint64(row[versionOffset:], uint64(record.Version))
	binary.BigEndian.PutUint32(row[saltOffset:], record.IDSalt)
	if row[statusOffset] = byte(record.Status); record.IsLate {
		row[isLateOffset] = 1
	}
	return row
}

func (row *resultRow) getRecord() wire.WriteRecord {
	return wire.WriteRecord{
		ID: wire.WriteID(row[:]), Fingerprint: binary.BigEndian.Uint64(row[fingerprintOffset:]), Version: wire.Version(binary.BigEndian.Uint64(row[versionOffset:])),
		IDSalt: binary.BigEndian.Uint32(row[saltOffset:]), Status: wire.Status(row[statusOffset]), IsLate: row[isLateOffset] != 0,
	}
}

func (row *resultRow) compareID(other *resultRow) int {
	return bytes.Compare(row[:fingerprintOffset], other[:fingerprintOffset])
}

// findDifferences returns a bit for each byte in which the rows differ.
func (row *resultRow) findDifferences(other *resultRow) (columns uint64) {
	for column := range row {
		if row[column] != other[column] {
			columns |= 1 << column
		}
	}
	return columns
}

// resultChunk is an immutable run of rows in ascending order. Neighbours share most of their time and version, and
// their status, so it stores only the bytes in which some rows differ: about 22 of each.
type resultChunk struct {
	first resultRow
	count uint16
	// columns has a bit for each byte of a row that data holds.
	columns uint64
	data    string
}

// newResultChunk needs at least one row.
func newResultChunk(rows []resultRow) resultChunk {
	chunk := resultChunk{first: rows[0], count: uint16(len(rows))}
	for index := range rows {
		chunk.columns |= chunk.first.findDifferences(&rows[index])
	}
	var data strings.Builder
	data.Grow(len(rows) * chunk.getWidth())
	for index := range rows {
		chunk.writeRow(&data, &rows[index])
	}
	chunk.data = data.String()
	return chunk
}

func (c *resultChunk) getCount() int { return int(c.count) }

func (c *resultChunk) getWidth() int { return bits.OnesCount64(c.columns) }

func (c *resultChunk) writeRow(data *strings.Builder, row *resultRow) {
	for columns := c.columns; columns != 0; columns &= columns - 1 {
		data.WriteByte(row[bits.TrailingZeros64(columns)])
	}
}

func (c *resultChunk) getRow(index int) resultRow {
	row := c.first
	for columns, offset := c.columns, index*c.getWidth(); columns != 0; columns, offset = columns&(columns-1), offset+1 {
		row[bits.TrailingZeros64(columns)] = c.data[offset]
	}
	return row
}

func (c *resultChunk) appendRows(rows []resultRow) []resultRow {
	for index := range c.getCount() {
		rows = append(rows, c.getRow(index))
	}
	return rows
}

// findRow returns the index of the first row whose ID is not below that of target.
func (c *resultChunk) findRow(target *resultRow) (index int, isFound bool) {
	// All rows share the bytes before their first difference, which are most of the time.
	sharedSize, width := min(bits.TrailingZeros64(c.columns), fingerprintOffset), c.getWidth()
	if order := bytes.Compare(target[:sharedSize], c.first[:sharedSize]); order != 0 {
		return max(order, 0) * c.getCount(), false
	}
	return sort.Find(c.getCount(), func(index int) int {
		for column, offset := sharedSize, index*width; column < fingerprintOffset; column++ {
			stored := c.first[column]
			if c.columns&(1<<column) != 0 {
				stored, offset = c.data[offset], offset+1
			}
			if target[column] != stored {
				return int(target[column]) - int(stored)
			}
		}
		return 0
	})
}

// canInsert reports whether insertRow can add row at index.
func (c *resultChunk) canInsert(index int, row *resultRow) bool {
	return index > 0 && c.first.findDifferences(row)&^c.columns == 0
}

// insertRow returns a copy with row at index, without decoding the other rows.
func (c *resultChunk) insertRow(index int, row *resultRow) resultChunk {
	var data strings.Builder
	data.Grow(len(c.data) + c.getWidth())
	data.WriteString(c.data[:index*c.getWidth()])
	c.writeRow(&data, row)
	data.WriteString(c.data[index*c.getWidth():])
	return resultChunk{c.first, c.count + 1, c.columns, data.String()}
}
