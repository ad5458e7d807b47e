package entrycodec

import (
	"bufio"
	"bytes"
	"reflect"
	"strings"
	"testing"
)

func TestLargestEntryFitsItsSize(t *testing.T) {
	entry := Entry{Key: strings.Repeat("k", MaxKeySize), Value: make([]byte, MaxValueSize)}
	data := Append(nil, entry)
	if decoded, err := Decode(data, 1); err != nil || len(data) > entry.GetSize() || !reflect.DeepEqual(decoded, []Entry{entry}) {
		t.Fatalf("got %d bytes for a size of %d, and error %v", len(data), entry.GetSize(), err)
	}
	for _, invalid := range []Entry{{Key: ""}, {Key: entry.Key + "k"}, {Key: "k", Value: make([]byte, MaxValueSize+1)}} {
		if _, err := Decode(Append(nil, invalid), 1); err == nil {
			t.Errorf("accepted a key of %d and a value of %d bytes", len(invalid.Key), len(invalid.Value))
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, Entry{Key: "a", Value: []byte("v")}, Entry{Key: "\xff"}))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		field, _, cutError := CutField(data)
		streamed, readError := ReadField(bufio.NewReader(bytes.NewReader(data)), len(data))
		if (cutError == nil) != (readError == nil) || cutError == nil && !bytes.Equal(field, streamed) {
			t.Fatalf("CutField returned %q and %v, and ReadField %q and %v", field, cutError, streamed, readError)
		}
		entries, err := Decode(data, 8)
		if err != nil {
			return
		}
		if again, err := Decode(Append(nil, entries...), 8); err != nil || !reflect.DeepEqual(again, entries) {
			t.Fatalf("expected %q, got %q and error %v", entries, again, err)
		}
	})
}
