package storage

import (
	"errors"
	"os"
	"testing"
)

// damageSilently changes the start of the file at path, and keeps its modification time.
func damageSilently(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return errors.Join(overwriteBytes(path, 20, []byte("other")), setModificationTime(path, info.ModTime()))
}

func TestScrubReplacesADamagedLog(t *testing.T) {
	store := createPopulatedStore(t)
	mustWriteToLog(t, store, newSet("last", nil))
	keyCount := len(scanAll(t, store))
	requireNoError(t, damageSilently(store.inventory.currentLog.Load().path))
	scrubAndWait(t, store)
	requireNoError(t, store.Close())
	reopened, err := openAt(nil, store.directory, testOwner)
	requireNoError(t, err)
	if count := len(scanAll(t, reopened)); count != keyCount {
		t.Errorf("the store has %d keys, expected %d", count, keyCount)
	}
	requireNoError(t, reopened.Close())
}

func TestScrubFindsADamagedManifest(t *testing.T) {
	store := createPopulatedStore(t)
	damageFiles(t, store.directory, "pebble/MANIFEST-*", damageSilently)
	finished := make(chan struct{})
	store.loop.Run(func() { store.ScrubIfSmall(func() { close(finished) }) })
	select {
	case <-finished:
	case <-store.Failed():
	}
	requireStorageError(t, store.Close(), ExitCodePermanent, manifestPrefix)
}
