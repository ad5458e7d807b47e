package archive

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

func newTestKey(seed byte) *signing.Key {
	return signing.NewKey(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)))
}

// forgeFile replaces a text in a base or a segment, and computes its checksums and its index again, without the key.
func (a *faultyArchive) forgeFile(name, text, replacement string) {
	content := readFiles(a.t.(*testing.T), a.directory)[name]
	var forged bytes.Buffer
	// A backup's header has the size of a segment's.
	output, err := frames.NewWriter(&forged, content[:len(segmentMagic)])
	for rest := content[len(segmentMagic):]; len(rest) > 0 && err == nil; rest = rest[sha256.Size:] {
		var frame []byte
		frame, rest, _ = entrycodec.CutField(rest)
		err = output.WriteFrame(bytes.ReplaceAll(frame, []byte(text), []byte(replacement)))
	}
	a.writeFile(name, forged.Bytes())
	loaded, loadError := loadManifest(a.directory)
	for _, file := range loaded.listFiles(a.directory) {
		if file.path == a.getPath(name) && !file.isActive {
			err = errors.Join(err, file.saveIndex(a.t.Context()))
		}
	}
	requireNoError(a.t, errors.Join(err, loadError))
}

func TestForgedFileOfArchiveIsRefused(t *testing.T) {
	for _, name := range []string{getBaseName(2), getSegmentName(2), getSegmentName(3)} {
		runFaultTest(t, func(t *testing.T, a *faultyArchive) {
			a.putValue("key/base", "genuine")
			a.startFollowing()
			a.putValue("key/sealed", "genuine")
			a.failBases()
			a.waitForFollower()
			a.stopFollowing()
			s, err := openStore(a.directory, nil, a.key, a.options.ReportEvent)
			requireNoError(t, errors.Join(err, s.resumeActiveSegment()))
			_, err = s.startBase()
			requireNoError(t, err)
			s.close()
			a.startFollowing()
			since := a.putValue("key/active", "genuine")
			for key := range a.getValues() {
				a.putValue(key, "stolen")
			}
			a.waitForFollower()
			a.stopFollowing()
			a.forgeFile(name, "genuine", "edited!")
			for _, prefix := range []string{"", "key/"} {
				_, err := a.readState(since, prefix)
				requireError(t, err, "signature does not match")
			}
			_, _, err = a.runUndo(UndoOptions{Since: since}, true)
			requireError(t, err, "signature does not match")
			// A follower signs nothing that it finds.
			a.startFollowing()
			a.stopFollowing()
			if values, err := a.readState(since, "key/"); err == nil || a.getStatus().UnusableFiles[name] == "" {
				t.Errorf("%s: got %q and %+v", name, values, a.getStatus())
			}
			a.key = nil
			if values, err := a.readState(since, ""); err != nil || strings.Count(strings.Join([]string{values["key/base"], values["key/sealed"], values["key/active"]}, ""), "edited!") != 1 {
				t.Errorf("%s: the forgery is no valid file: got %q and error %v", name, values, err)
			}
		})
	}
}

func TestFollowerDoesNotVouchForUnsignedManifest(t *testing.T) {
	runFaultTest(t, func(t *testing.T, a *faultyArchive) {
		a.startFollowing()
		before := a.putValue("key", "genuine")
		a.waitForFollower()
		a.stopFollowing()
		loaded, err := loadManifest(a.directory)
		requireNoError(t, errors.Join(err, saveSignedDocument(a.getPath(manifestName), manifestPurpose, loaded, newTestKey(2))))
		_, err = a.readState(before, "")
		requireError(t, err, "signature does not match")
		a.startFollowing()
		after := a.putValue("other", "value")
		a.waitForFollower()
		a.requireState(after, "", a.getValues())
		_, err = a.readState(before, "")
		requireError(t, err, "no signature")
		if result, err := a.verifyArchive(); err != nil || result.UnsignedFileCount != 3 {
			t.Errorf("got %+v and error %v", result, err)
		}
		a.stopFollowing()
		a.key = nil
		a.requireState(before, "", valueMap{"key": "genuine"})
	})
}

func TestLocationWithCRCIsRead(t *testing.T) {
	data := []byte("content")
	encoded := binary.BigEndian.AppendUint32(newLocation(0, data).appendTo(nil)[:locationRangeSize], crc32.Checksum(data, checksumTable))
	decoded, err := decodeLocation(encoded)
	if err != nil || !decoded.hasContent(data) || decoded.hasContent([]byte("damaged")) {
		t.Errorf("got %+v and error %v", decoded, err)
	}
}
