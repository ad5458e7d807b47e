package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// probeAndWait reports whether a probe became durable before the store failed.
func probeAndWait(store *Store) bool {
	durable := make(chan struct{})
	store.loop.Run(func() { store.Probe(func() { close(durable) }) })
	select {
	case <-durable:
		return true
	case <-store.Failed():
		return false
	}
}

func setModificationTime(path string, modifiedAt time.Time) error {
	return os.Chtimes(path, time.Time{}, modifiedAt)
}

func TestOverwriteOfAnyFileFailsTheStoreAndANewTimeDoesNot(t *testing.T) {
	for _, pattern := range []string{"DOUBLEWRITE.0", "DOUBLEWRITE.1", identityFileName, positionFileName, "pebble/*.log", "pebble/MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			store := createPopulatedStore(t)
			damageFiles(t, store.directory, pattern, func(path string) error { return setModificationTime(path, time.Unix(1, 0)) })
			if !probeAndWait(store) {
				t.Fatal(store.GetFailure())
			}
			damageFiles(t, store.directory, pattern, func(path string) error {
				return errors.Join(overwriteBytes(path, 2, []byte("other")), setModificationTime(path, time.Unix(2, 0)))
			})
			if probeAndWait(store) {
				t.Error("the next probe became durable")
			}
			requireStorageError(t, store.Close(), 1, "while the node was running")
		})
	}
}

// An overwrite within the same tick of the kernel's clock as a commit leaves the modification time as it was.
func TestOlderImageOfTheDoublewriteFileFailsTheNextWrite(t *testing.T) {
	store := createPopulatedStore(t)
	path := filepath.Join(store.directory, "DOUBLEWRITE.0")
	image, err := os.ReadFile(path)
	requireNoError(t, err)
	mustWrite(t, store, newSet("earlier", nil))
	info, err := os.Stat(path)
	requireNoError(t, err)
	requireNoError(t, errors.Join(overwriteBytes(path, 0, image), setModificationTime(path, info.ModTime())))
	if writeAndWait(t, store, newSet("later", nil)) {
		t.Error("the next write became durable")
	}
	requireStorageError(t, store.Close(), 1, "while the node was running")
}

func TestGapBeforeASyncedBatchOfTheDoublewriteFileIsDamage(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem)
	for index := range 4 {
		mustWrite(t, store, newSet(fmt.Sprint("key", index), nil))
	}
	crashed, path := fileSystem.CrashClone(vfs.CrashCloneCfg{}), store.getDoublewritePath(0)
	requireNoError(t, store.Close())
	content, err := readWholeFile(crashed, path)
	requireNoError(t, err)
	// The second batch is as if it had never been written.
	for offset := pageSize; offset < 2*pageSize; offset += sectorSize {
		copy(content[offset:], fillerSector)
	}
	replaceFile(t, crashed, path, content)
	_, err = openAt(crashed, testDirectory, testOwner)
	requireStorageError(t, err, ExitCodePermanent, "DOUBLEWRITE")
}
