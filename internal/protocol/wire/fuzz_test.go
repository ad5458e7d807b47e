package wire

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"runtime"
	"slices"
	"testing"
)

const (
	// allocationFactor is the limit that DecodeValue states, in bytes for each byte of input.
	allocationFactor = 256
	// allocationOverhead covers the empty value and an error.
	allocationOverhead = 2048
)

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

// requireAllocationLimit runs decode, and repeats it if it seems to exceed the limit, because the counter
// includes other goroutines.
func requireAllocationLimit(t *testing.T, inputSize int, decode func()) {
	t.Helper()
	limit, allocated := uint64(allocationFactor*inputSize+allocationOverhead), uint64(math.MaxUint64)
	for attempt := 0; attempt < 5 && allocated > limit; attempt++ {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decode()
		runtime.ReadMemStats(&after)
		allocated = after.TotalAlloc - before.TotalAlloc
	}
	if allocated > limit {
		t.Fatalf("decoding %d bytes allocated %d, and the limit is %d", inputSize, allocated, limit)
	}
}

func requireStableEncoding(t *testing.T, decoded Value) {
	t.Helper()
	encoded, again := AppendValue(nil, decoded), newValueOfType(decoded)
	if err := DecodeValue(encoded, again); err != nil || !bytes.Equal(AppendValue(nil, again), encoded) {
		t.Fatalf("%+v decoded again to %+v with error %v", decoded, again, err)
	}
}

// listLongArrays returns two encodings for each one-element array in encoded. In one the array claims
// 2^32-1 elements. In the other it starts with 4,096 nils, the shortest element that passes checkLengths.
func listLongArrays(encoded []byte) (variants [][]byte) {
	const oneElementHeader, array32Header, nilValue, nilCount = 0x91, 0xdd, 0xc0, 4096
	for offset, header := range encoded {
		if header == oneElementHeader {
			padded := append(binary.BigEndian.AppendUint32([]byte{array32Header}, nilCount+1), bytes.Repeat([]byte{nilValue}, nilCount)...)
			for _, replacement := range [][]byte{padded, binary.BigEndian.AppendUint32([]byte{array32Header}, math.MaxUint32)} {
				variants = append(variants, slices.Concat(encoded[:offset], replacement, encoded[offset+1:]))
			}
		}
	}
	return variants
}

func listSeeds(encoded []byte) [][]byte { return append(listLongArrays(encoded), encoded) }

func FuzzDecodeMessage(f *testing.F) {
	for _, example := range messageTypes {
		for _, seed := range listSeeds(EncodeMessage(Envelope{Body: newSample(example)})) {
			f.Add(seed)
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var envelope Envelope
		var err error
		requireAllocationLimit(t, len(payload), func() { envelope, err = DecodeMessage(payload) })
		if err == nil {
			requireStableEncoding(t, envelope.Body)
		}
	})
}

func FuzzDecodeCommand(f *testing.F) {
	for _, command := range listSampleCommands() {
		for _, seed := range listSeeds(EncodeCommand(command)) {
			f.Add(seed)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var command *Command
		var err error
		requireAllocationLimit(t, len(data), func() {
			GetCommandScope(data)
			command, err = DecodeCommand(data)
		})
		if err == nil {
			requireStableEncoding(t, command)
		}
	})
}

// FuzzDecodeDiskRecord decodes data as it is, and with a valid checksum.
func FuzzDecodeDiskRecord(f *testing.F) {
	for typeIndex, example := range diskRecordTypes {
		for _, seed := range listSeeds(AppendValue([]byte{FormatVersion}, newSample(example))) {
			f.Add(uint8(typeIndex), seed)
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		for _, record := range [][]byte{data, appendChecksum(slices.Clone(data))} {
			var value Value
			var err error
			requireAllocationLimit(t, len(record), func() {
				value = newValueOfType(diskRecordTypes[int(typeIndex)%len(diskRecordTypes)])
				err = DecodeDiskRecord(record, value)
			})
			if err == nil {
				requireStableEncoding(t, value)
			}
		}
	})
}
