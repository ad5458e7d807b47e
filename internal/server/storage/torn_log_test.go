package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTornLogOfAnEarlierFormatOpens(t *testing.T) {
	const syncedMarker, pageSize = "an early synced value", 4096
	store, killedDirectory, generator := createPopulatedStore(t), t.TempDir(), newWorkload(2)
	// An empty memtable keeps the following writes in one log.
	requireNoError(t, store.database.Flush())
	mustWriteToLog(t, store, newSet("early", append([]byte(syncedMarker), generator.newValue(3*pageSize)...)))
	for range 8 {
		mustWriteToLog(t, store, newSet("synced", []byte("value")))
	}
	mustWriteToLog(t, store, newSet("torn", append([]byte(lastValueMarker), generator.newValue(70_000)...)))
	requireNoError(t, os.CopyFS(killedDirectory, os.DirFS(store.directory)))
	older := identity{FormatVersion: firstPositionFormat - 1, DiskID: store.GetID()}
	older.setOwner(testOwner)
	requireNoError(t, errors.Join(store.Close(), writeIdentity(vfs.Default, killedDirectory, older), os.Remove(filepath.Join(killedDirectory, positionFileName))))

	overwriteWith := func(replacement []byte) func([]byte, int) []byte {
		return func(content []byte, offset int) []byte {
			copy(content[offset:], replacement)
			return content
		}
	}
	for _, test := range []struct {
		name, marker string
		// modify receives the first page boundary after marker.
		modify func(content []byte, offset int) []byte
		isTorn bool
	}{
		{"partial write", lastValueMarker, func(content []byte, offset int) []byte { return content[:offset] }, true},
		{"partial write to a reused file", lastValueMarker, overwriteWith(generator.newValue(70_000)), true},
		{"unwritten end", lastValueMarker, overwriteWith(make([]byte, 80_000)), true},
		{"unwritten sector", lastValueMarker, overwriteWith(make([]byte, sectorSize)), true},
		{"unwritten page of a reused file", lastValueMarker, overwriteWith(generator.newValue(pageSize)), true},
		{"zeroed sector before later syncs", syncedMarker, overwriteWith(make([]byte, sectorSize)), false},
		{"truncation within a sector", lastValueMarker, func(content []byte, offset int) []byte { return content[:offset+100] }, false},
		{"flipped bit", lastValueMarker, func(content []byte, offset int) []byte { content[offset] ^= 4; return content }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := t.TempDir()
			requireNoError(t, os.CopyFS(directory, os.DirFS(killedDirectory)))
			damageFiles(t, directory, "pebble/*.log", func(path string) error {
				content, err := os.ReadFile(path)
				if offset := bytes.Index(content, []byte(test.marker)); offset >= 0 {
					return os.WriteFile(path, test.modify(content, offset+pageSize-offset%pageSize), 0o600)
				}
				return err
			})
			reopened, err := openAt(nil, directory, testOwner)
			if !test.isTorn {
				requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
				return
			}
			requireNoError(t, err)
			if contents := scanAll(t, reopened); contents["synced"] != "value" || contents["torn"] != "" {
				t.Errorf("the synced value is %q, and the torn one has %d bytes", contents["synced"], len(contents["torn"]))
			}
			requireNoError(t, reopened.Close())
		})
	}
}
