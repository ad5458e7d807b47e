package storage

import (
	"os"
	"testing"
)

func TestRefusedDirectoryOpensOnceItsLogIsRestored(t *testing.T) {
	original := createPopulatedStore(t)
	requireNoError(t, original.Close())
	contents := map[string][]byte{}
	damageFiles(t, original.directory, "pebble/*.log", func(path string) (err error) {
		if contents[path], err = os.ReadFile(path); err != nil {
			return err
		}
		return os.Truncate(path, int64(len(contents[path])*3/4))
	})
	for range 2 {
		_, err := openAt(nil, original.directory, testOwner)
		requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
	}
	for path, content := range contents {
		requireNoError(t, os.WriteFile(path, content, 0o600))
	}
	store, err := openAt(nil, original.directory, testOwner)
	requireNoError(t, err)
	requireNoError(t, store.Close())
	if store.lastSequence != original.lastSequence {
		t.Errorf("the store has %d batches, expected %d", store.lastSequence, original.lastSequence)
	}
}
