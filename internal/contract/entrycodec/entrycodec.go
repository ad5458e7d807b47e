// Package entrycodec is the binary encoding of a sequence of keys and values. Bulk requests, sort files and
// backups share it. An entry is two fields, key and value, and a field is a uvarint length and its bytes.
package entrycodec

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Limits on an entry, in bytes.
const (
	MaxKeySize   = 1024
	MaxValueSize = 1 << 20
	// MaxOverhead bounds the two lengths.
	MaxOverhead = 5
)

// Entry is one key and its value.
type Entry struct {
	Key   string
	Value []byte
}

// GetSize returns an upper bound on the encoded size.
func (entry Entry) GetSize() int { return len(entry.Key) + len(entry.Value) + MaxOverhead }

// Validate checks the sizes of the key and the value.
func (entry Entry) Validate() error {
	if len(entry.Key) == 0 || len(entry.Key) > MaxKeySize {
		return fmt.Errorf("the key has %d bytes, and must have 1 to %d", len(entry.Key), MaxKeySize)
	}
	if len(entry.Value) > MaxValueSize {
		return fmt.Errorf("the value has %d bytes, and must have at most %d", len(entry.Value), MaxValueSize)
	}
	return nil
}

// AppendField appends one field to buffer.
func AppendField[Field string | []byte](buffer []byte, field Field) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// CutField returns the first field of data, as a part of data.
func CutField(data []byte) (field, rest []byte, err error) {
	length, headerSize := binary.Uvarint(data)
	if headerSize <= 0 || length > uint64(len(data)-headerSize) {
		return nil, nil, errors.New("a length is invalid, or exceeds the remaining data")
	}
	end := headerSize + int(length)
	return data[headerSize:end:end], data[end:], nil
}

// ReadField reads one field of at most maxSize bytes. It returns io.EOF only if input has no byte left.
func ReadField(input *bufio.Reader, maxSize int) ([]byte, error) {
	length, err := binary.ReadUvarint(input)
	if err != nil {
		return nil, err
	}
	if length > uint64(maxSize) {
		return nil, fmt.Errorf("a length is %d, and must be at most %d", length, maxSize)
	}
	field := make([]byte, length)
	if _, err = io.ReadFull(input, field); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return field, err
}

// Append appends the encoding of entries to buffer.
func Append(buffer []byte, entries ...Entry) []byte {
	for _, entry := range entries {
		buffer = AppendField(AppendField(buffer, entry.Key), entry.Value)
	}
	return buffer
}

// Cut returns the first entry of data, if it is valid. Its value is a part of data.
func Cut(data []byte) (entry Entry, rest []byte, err error) {
	key, rest, err := CutField(data)
	if err != nil {
		return Entry{}, nil, err
	}
	if entry.Value, rest, err = CutField(rest); err != nil {
		return Entry{}, nil, err
	}
	entry.Key = string(key)
	return entry, rest, entry.Validate()
}

// Decode returns all entries of data, which may have at most maxCount. Their values are parts of data.
func Decode(data []byte, maxCount int) ([]Entry, error) {
	var entries []Entry
	for len(data) > 0 {
		if len(entries) == maxCount {
			return nil, fmt.Errorf("there are more than %d entries", maxCount)
		}
		entry, rest, err := Cut(data)
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", len(entries)+1, err)
		}
		entries, data = append(entries, entry), rest
	}
	return entries, nil
}
