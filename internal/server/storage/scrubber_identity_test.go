package storage

import (
	"os"
	"path/filepath"
	"testing"
)

func TestScrubReplacesADamagedSmallFile(t *testing.T) {
	for index, name := range []string{identityFileName, positionFileName, "DOUBLEWRITE.0", "DOUBLEWRITE.1"} {
		t.Run(name, func(t *testing.T) {
			store := createPopulatedStore(t)
			mustWrite(t, store, newSet("before", nil))
			// The mutex keeps the inventory's check from seeing the temporary modification time.
			file := store.getSmallFiles()[index]
			file.mutex.Lock()
			err := damageSilently(filepath.Join(store.directory, name))
			file.mutex.Unlock()
			requireNoError(t, err)
			scrubAndWait(t, store)
			for _, file := range store.getSmallFiles() {
				if !file.isIntact() {
					t.Errorf("%s is damaged after the scrub", file.path)
				}
			}
			mustWrite(t, store, newSet("after", nil))
			// The copy is the directory of a killed process.
			keyCount, killed := len(scanAll(t, store)), t.TempDir()
			requireNoError(t, os.CopyFS(killed, os.DirFS(store.directory)))
			requireNoError(t, store.Close())
			for _, directory := range []string{killed, store.directory} {
				reopened, err := openAt(nil, directory, testOwner)
				requireNoError(t, err)
				if count := len(scanAll(t, reopened)); count != keyCount || reopened.GetID() != store.GetID() {
					t.Errorf("the store has %d keys and disk ID %v, expected %d and %v", count, reopened.GetID(), keyCount, store.GetID())
				}
				requireNoError(t, reopened.Close())
			}
		})
	}
}

func TestDamagedOptionsFileDoesNotFailTheStart(t *testing.T) {
	store := createPopulatedStore(t)
	keyCount := len(scanAll(t, store))
	requireNoError(t, store.Close())
	damageFiles(t, store.directory, "pebble/OPTIONS-*", func(path string) error { return overwriteBytes(path, 20, []byte("\nx\n")) })
	reopened, err := openAt(nil, store.directory, testOwner)
	requireNoError(t, err)
	if count := len(scanAll(t, reopened)); count != keyCount {
		t.Errorf("the store has %d keys, expected %d", count, keyCount)
	}
	requireNoError(t, reopened.Close())
}
