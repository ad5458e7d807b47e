package backup

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// encodeFrames computes the checksums of contents.
func encodeFrames(t *testing.T, contents ...[]byte) *bytes.Buffer {
	file := new(bytes.Buffer)
	output, err := frames.NewWriter(file, append([]byte(magic), formatVersion))
	for _, content := range contents {
		err = errors.Join(err, output.WriteFrame(content))
	}
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestEditedBackupWithNewChecksumsIsRefused(t *testing.T) {
	key, otherKey := signing.NewKey(ed25519.NewKeyFromSeed(make([]byte, 32))), signing.NewKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)))
	var signed bytes.Buffer
	output, err := newWriter(&signed)
	output.key = key
	if err = errors.Join(err, output.addEntries(sampleEntries), output.finish()); err != nil {
		t.Fatal(err)
	}
	content := signed.Bytes()
	entries, rest, _ := entrycodec.CutField(content[len(magic)+1:])
	summary, _, _ := entrycodec.CutField(rest[32:])
	for name, test := range map[string]struct {
		file     *bytes.Buffer
		key      *signing.Key
		expected error
	}{
		"genuine":        {encodeFrames(t, entries, summary), key, nil},
		"other key":      {encodeFrames(t, entries, summary), otherKey, signing.ErrInvalid},
		"edited value":   {encodeFrames(t, bytes.Replace(entries, []byte("one"), []byte("two"), 1), summary), key, signing.ErrInvalid},
		"edited summary": {encodeFrames(t, entries, bytes.Replace(summary, []byte(`"generation":0`), []byte(`"generation":1`), 1)), key, signing.ErrInvalid},
		"unsigned":       {bytes.NewBuffer(encodeBackup(t, sampleEntries)), key, signing.ErrUnsigned},
		"check waived":   {bytes.NewBuffer(encodeBackup(t, sampleEntries)), nil, nil},
	} {
		if _, err := ReadSigned(test.file, test.key, func(entrycodec.Entry) error { return nil }); !errors.Is(err, test.expected) {
			t.Errorf("%s: expected error %v, got %v", name, test.expected, err)
		}
	}
}
