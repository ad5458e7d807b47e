package history

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"sync"
)

// MinValueSize is the size of a value's header: the key index, the value's size and its ID.
const MinValueSize = 16

var expectedValuePool = sync.Pool{New: func() any { return new([]byte) }}

// GetValueSizeRange returns the widest inclusive range of valid value sizes that is centered on mean.
func GetValueSizeRange(mean int) (minSize, maxSize int) {
	spread := min(mean-MinValueSize, wire.MaxValueSize-mean)
	return mean - spread, mean + spread
}

// GenerateValue returns the value of key with the given ID. Its length is max(size, MinValueSize). The
// bytes after the header are pseudorandom, so they do not compress.
func GenerateValue(key KeyIndex, id ValueID, size int) []byte {
	size = max(size, MinValueSize)
	return fillValue(make([]byte, 0, size+7), key, id, size)
}

// fillValue appends to value, which must be empty.
func fillValue(value []byte, key KeyIndex, id ValueID, size int) []byte {
	keyAndSize := uint64(key)<<32 | uint64(uint32(size))
	value = binary.BigEndian.AppendUint64(value, keyAndSize)
	value = binary.BigEndian.AppendUint64(value, uint64(id))
	filler := rand.NewPCG(keyAndSize, uint64(id))
	for len(value) < size {
		value = binary.BigEndian.AppendUint64(value, filler.Uint64())
	}
	return value[:size]
}

// VerifyValue returns the ID of value, and whether GenerateValue produces exactly these bytes for key.
func VerifyValue(key KeyIndex, value []byte) (ValueID, bool) {
	if len(value) < MinValueSize {
		return 0, false
	}
	id := ValueID(binary.BigEndian.Uint64(value[8:]))
	expected := expectedValuePool.Get().(*[]byte)
	defer expectedValuePool.Put(expected)
	if *expected = fillValue((*expected)[:0], key, id, len(value)); id == 0 || !bytes.Equal(value, *expected) {
		return 0, false
	}
	return id, true
}

// SetReadValue completes a get that returned value: it sets Value, and Outcome to OutcomeOK or
// OutcomeCorrupt.
func (o *Operation) SetReadValue(value []byte) {
	id, isValid := VerifyValue(o.Key, value)
	o.Value, o.Outcome = id, OutcomeOK
	if !isValid {
		o.Outcome = OutcomeCorrupt
	}
}
