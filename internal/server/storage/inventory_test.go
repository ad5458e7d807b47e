package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func moveAside(path string) error { return os.Rename(path, path+".moved") }

func replaceWithCopy(path string) error {
	return errors.Join(moveAside(path), os.CopyFS(path, os.DirFS(path+".moved")))
}

func TestNoWriteIsDurableAfterItsLogWasLost(t *testing.T) {
	for _, test := range []struct {
		name, pattern string
		damage        func(path string) error
	}{
		{"deleted directory", "", os.RemoveAll},
		{"moved directory", "", moveAside},
		{"replaced directory", "", replaceWithCopy},
		{"emptied directory", "*", os.RemoveAll},
		{"replaced database", "pebble", replaceWithCopy},
		{"unlinked log", "pebble/*.log", os.Remove},
		{"truncated log", "pebble/*.log", truncateFile},
		{"unlinked doublewrite files", "DOUBLEWRITE.*", os.Remove},
		{"truncated doublewrite files", "DOUBLEWRITE.*", truncateFile},
	} {
		t.Run(test.name, func(t *testing.T) {
			store := createPopulatedStore(t)
			damageFiles(t, store.directory, test.pattern, test.damage)
			if writeAndWait(t, store, newSet("k", nil)) {
				t.Error("the next write became durable")
			}
			requireStorageError(t, store.Close(), 1, "while the node was running")
		})
	}
}

func TestInventoryFindsEveryOtherLostFile(t *testing.T) {
	for _, pattern := range []string{identityFileName, "pebble/*.sst", "pebble/MANIFEST-*", "pebble/marker.manifest.*"} {
		t.Run(pattern, func(t *testing.T) {
			original := createPopulatedStore(t)
			requireNoError(t, original.Close())
			// The first write after Open checks the inventory.
			store, err := openAt(nil, original.directory, testOwner)
			requireNoError(t, err)
			damageFiles(t, store.directory, pattern, os.RemoveAll)
			if writeAndWait(t, store, newSet("k", nil)) {
				t.Error("the next write became durable")
			}
		})
	}
}

func TestInventoryIgnoresUnrelatedFiles(t *testing.T) {
	original := createPopulatedStore(t)
	unrelatedPath := filepath.Join(original.getDatabasePath(), "notes.txt")
	requireNoError(t, errors.Join(original.Close(), os.WriteFile(unrelatedPath, nil, 0o600)))
	store, err := openAt(nil, original.directory, testOwner)
	requireNoError(t, errors.Join(err, os.Remove(unrelatedPath)))
	mustWrite(t, store, newSet("k", nil))
	requireNoError(t, store.Close())
}
