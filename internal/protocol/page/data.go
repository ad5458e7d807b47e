package page

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Data is the object of an index page. It holds the format version, a 16-bit record count, a 32-bit end offset for
// each record, and the records in key order, so a lookup decodes only one record.
//
// From firstPackedFormat on, the prefix that all keys share precedes the records, which are as appendRecord writes
// them. A flush writes a whole page for a few records, so this size sets its cost. Earlier formats use the wire encoding.
type Data []byte

const (
	firstPackedFormat = 7
	pageHeaderSize    = 3
	pageOffsetSize    = 4
)

var errMalformedPage = errors.New("index page is malformed")

// Encode is EncodeInFormat for wire.FirstRollingFormat, which every program reads.
func Encode(records []wire.Record) Data { return EncodeInFormat(records, wire.FirstRollingFormat) }

// EncodeInFormat encodes records, which must be sorted by key and fewer than 65,536. format is the node's active one.
func EncodeInFormat(records []wire.Record, format wire.Format) Data {
	prefix := ""
	if len(records) > 0 {
		first, last := records[0].Key, records[len(records)-1].Key
		prefix = first[:GetSharedLength(first, last)]
	}
	headerSize := pageHeaderSize + pageOffsetSize*len(records)
	data := make([]byte, headerSize, headerSize+getTotalSize(records)-len(prefix)*max(0, len(records)-1))
	data[0] = byte(format)
	binary.BigEndian.PutUint16(data[1:], uint16(len(records)))
	data = appendText(data, prefix)
	for index := range records {
		start := len(data)
		data = appendNextFormatChecksum(appendRecord(data, &records[index], len(prefix)), start)
		binary.BigEndian.PutUint32(data[pageHeaderSize+pageOffsetSize*index:], uint32(len(data)))
	}
	return data
}

// layout is the header of a page.
type layout struct {
	data        Data
	count       int
	isPacked    bool
	prefix      []byte
	firstOffset int
}

func (p Data) decodeLayout() (layout, error) {
	if len(p) < pageHeaderSize || !wire.IsReadableFormat(int(p[0])) {
		return layout{}, errMalformedPage
	}
	l := layout{data: p, count: int(binary.BigEndian.Uint16(p[1:])), isPacked: p[0] >= firstPackedFormat}
	r := reader{data: p[pageHeaderSize:]}
	if r.readBytes(uint64(pageOffsetSize * l.count)); l.isPacked {
		l.prefix = r.readText()
	}
	if l.firstOffset = len(p) - len(r.data); r.isMalformed || len(l.prefix) > wire.MaxKeySize {
		return layout{}, errMalformedPage
	}
	return l, nil
}

// getEncodedRecord returns nil, which no decoder accepts, if the offsets are out of range.
func (l *layout) getEncodedRecord(index int) []byte {
	offsets := l.data[pageHeaderSize:]
	start, end := l.firstOffset, int(binary.BigEndian.Uint32(offsets[pageOffsetSize*index:]))
	if index > 0 {
		start = int(binary.BigEndian.Uint32(offsets[pageOffsetSize*(index-1):]))
	}
	if start > end || end > len(l.data) {
		return nil
	}
	return l.data.trimNextFormatChecksum(l.data[start:end])
}

// getKeySuffix returns the key of a record without the prefix.
func (l *layout) getKeySuffix(index int) (suffix []byte, isValid bool) {
	r := reader{data: l.getEncodedRecord(index)}
	if l.isPacked {
		suffix = r.readText()
		return suffix, !r.isMalformed
	}
	_, fields, headerError := msgp.ReadArrayHeaderBytes(r.data)
	suffix, _, keyError := msgp.ReadStringZC(fields)
	return suffix, headerError == nil && keyError == nil
}

func (l *layout) decodeRecord(index int, record *wire.Record) error {
	r := reader{data: l.getEncodedRecord(index)}
	if !l.isPacked {
		return wire.DecodeValue(r.data, record)
	}
	if *record = r.readRecord(l.prefix); r.isMalformed || len(r.data) > 0 {
		return errMalformedPage
	}
	return nil
}

// FindRecord returns the record of key. Its version is zero if the page has none.
func (p Data) FindRecord(key string) (record wire.Record, err error) {
	l, err := p.decodeLayout()
	suffix, hasPrefix := strings.CutPrefix(key, string(l.prefix))
	if err != nil || !hasPrefix {
		return wire.Record{}, err
	}
	index := sort.Search(l.count, func(index int) bool {
		candidate, isValid := l.getKeySuffix(index)
		if !isValid {
			err = errMalformedPage
		}
		return string(candidate) >= suffix
	})
	if err != nil || index == l.count {
		return wire.Record{}, err
	}
	if err := l.decodeRecord(index, &record); err != nil || record.Key != key {
		return wire.Record{}, err
	}
	return record, nil
}

// DecodeRecords returns all records of the page.
func (p Data) DecodeRecords() ([]wire.Record, error) {
	l, err := p.decodeLayout()
	records := make([]wire.Record, l.count)
	for index := 0; err == nil && index < l.count; index++ {
		err = l.decodeRecord(index, &records[index])
	}
	return records, err
}

// The flags of a packed record share a varint with the size of its inline value.
const (
	tombstoneFlag = 1 << iota
	referenceFlag
	inlineSizeUnit
)

func appendText[Text ~string](data []byte, text Text) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func appendRecord(data []byte, record *wire.Record, prefixLength int) []byte {
	flags, reference := uint64(len(record.Inline))*inlineSizeUnit, record.Value
	if record.IsTombstone {
		flags |= tombstoneFlag
	}
	if reference != nil {
		flags |= referenceFlag
	}
	data = binary.AppendUvarint(appendText(data, record.Key[prefixLength:]), uint64(record.Version))
	if data = append(binary.AppendUvarint(data, flags), record.Inline...); reference == nil {
		return data
	}
	data = append(append(data, reference.Digest[:]...), reference.Seed[:]...)
	for _, field := range [...]uint64{uint64(reference.Size), uint64(reference.Epoch), uint64(reference.PlacedAt)} {
		data = binary.AppendUvarint(data, field)
	}
	holderLayout := reference.Holders.GetLayout()
	return reference.Holders.AppendPacked(binary.AppendUvarint(data, uint64(holderLayout)), holderLayout)
}

// reader returns zero values from the first read that exceeds data.
type reader struct {
	data        []byte
	isMalformed bool
}

func (r *reader) readVarint() uint64 {
	value, size := binary.Uvarint(r.data)
	r.data, r.isMalformed = r.data[max(0, size):], r.isMalformed || size <= 0
	return value
}

// readBytes returns nil if size is zero.
func (r *reader) readBytes(size uint64) (data []byte) {
	if size > uint64(len(r.data)) {
		r.data, r.isMalformed = nil, true
	} else if size > 0 {
		data, r.data = r.data[:size], r.data[size:]
	}
	return data
}

func (r *reader) readText() []byte { return r.readBytes(r.readVarint()) }

// readRecord is the inverse of appendRecord. The record shares no memory with the page.
func (r *reader) readRecord(prefix []byte) (record wire.Record) {
	record.Key, record.Version = string(prefix)+string(r.readText()), wire.Version(r.readVarint())
	flags := r.readVarint()
	if record.IsTombstone, record.Inline = flags&tombstoneFlag != 0, bytes.Clone(r.readBytes(flags/inlineSizeUnit)); flags&referenceFlag == 0 {
		return record
	}
	reference := new(wire.Reference)
	copy(reference.Digest[:], r.readBytes(uint64(len(reference.Digest))))
	copy(reference.Seed[:], r.readBytes(uint64(len(reference.Seed))))
	reference.Size, reference.Epoch, reference.PlacedAt = uint32(r.readVarint()), wire.Epoch(r.readVarint()), wire.Timestamp(r.readVarint())
	holderLayout := wire.HolderLayout(r.readVarint())
	reference.Holders, record.Value = holderLayout.UnpackHolders(r.readBytes(holderLayout.GetPackedSize())), reference
	return record
}
