package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

var sampleEntries = []entrycodec.Entry{{Key: "a", Value: []byte("one")}, {Key: "\xff", Value: []byte{}}}

func encodeBackup(t testing.TB, entries []entrycodec.Entry) []byte {
	var file bytes.Buffer
	output, err := newWriter(&file)
	if err != nil || output.addEntries(entries) != nil || output.finish() != nil {
		t.Fatal("writing to a buffer failed")
	}
	return file.Bytes()
}

func decodeBackup(file []byte) (entries []entrycodec.Entry, summary Summary, err error) {
	summary, err = Read(bytes.NewReader(file), func(entry entrycodec.Entry) error {
		entries = append(entries, entry)
		return nil
	})
	return entries, summary, err
}

// A failure of this test means that existing backups may have become unreadable.
func TestFormatVersionOneIsStable(t *testing.T) {
	digest := sha256.Sum256(encodeBackup(t, sampleEntries))
	if actual := hex.EncodeToString(digest[:8]); actual != "8c508435eef967dd" {
		t.Errorf("the encoding has changed to %s", actual)
	}
}

func TestEveryDamageIsDetected(t *testing.T) {
	file := encodeBackup(t, sampleEntries)
	if entries, summary, err := decodeBackup(file); err != nil || summary.KeyCount != 2 || !reflect.DeepEqual(entries, sampleEntries) {
		t.Fatalf("got %q, %+v and error %v", entries, summary, err)
	}
	damagedFiles := [][]byte{append(slices.Clone(file), 0)}
	for offset := range file {
		damagedFiles = append(damagedFiles, file[:offset])
		for bit := range 8 {
			flipped := slices.Clone(file)
			flipped[offset] ^= 1 << bit
			damagedFiles = append(damagedFiles, flipped)
		}
	}
	for _, damaged := range damagedFiles {
		if _, _, err := decodeBackup(damaged); err == nil {
			t.Fatalf("accepted %q", damaged)
		}
	}
}

// The checksums need no secret, so the editor of a file can compute them again.
func TestLargestEntriesRoundTripAndMissingFrameIsDetected(t *testing.T) {
	largest := entrycodec.Entry{Key: strings.Repeat("k", entrycodec.MaxKeySize), Value: make([]byte, entrycodec.MaxValueSize)}
	expected := []entrycodec.Entry{{Key: "a", Value: make([]byte, targetFrameSize-16)}, largest, largest}
	file := encodeBackup(t, expected)
	if entries, _, err := decodeBackup(file); err != nil || !reflect.DeepEqual(entries, expected) {
		t.Fatalf("got %d entries and error %v", len(entries), err)
	}
	header := file[:len(magic)+1]
	_, rest, _ := entrycodec.CutField(file[len(header):])
	if entries, _, err := decodeBackup(slices.Concat(header, rest[sha256.Size:])); err == nil || len(entries) > 0 {
		t.Fatalf("without its first frame, the backup gave %d entries and error %v", len(entries), err)
	}
}

// FuzzRead also wraps its input in frames with valid checksums, which random bytes would never have.
func FuzzRead(f *testing.F) {
	f.Add(encodeBackup(f, sampleEntries), []byte{})
	f.Add([]byte("E\x01a\x01v"), []byte(`S{"key_count":1,"byte_count":2}`))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var framed bytes.Buffer
		output, err := newWriter(&framed)
		if err != nil || output.writeFrame(first) != nil || output.writeFrame(second) != nil {
			t.Fatal("writing to a buffer failed")
		}
		for _, file := range [][]byte{first, framed.Bytes()} {
			if entries, summary, err := decodeBackup(file); err == nil && summary.KeyCount != int64(len(entries)) {
				t.Fatalf("accepted %d entries with the summary %+v", len(entries), summary)
			}
		}
	})
}
