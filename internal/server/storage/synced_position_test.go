package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestLossOfTheLastSyncedBatchIsDamage(t *testing.T) {
	lastValue := []byte("the last synced value")
	for name, damage := range map[string]func(path string, offset int) error{
		"flipped":   flipBit,
		"truncated": func(path string, offset int) error { return os.Truncate(path, int64(offset)) },
		"deleted":   func(path string, _ int) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			store, killedDirectory := createPopulatedStore(t), t.TempDir()
			mustWriteToLog(t, store, newSet("last", lastValue))
			requireNoError(t, os.CopyFS(killedDirectory, os.DirFS(store.directory)))
			requireNoError(t, store.Close())
			for _, directory := range []string{killedDirectory, store.directory} {
				damageFiles(t, directory, "pebble/*.log", func(path string) error {
					content, err := os.ReadFile(path)
					if offset := bytes.Index(content, lastValue); offset >= 0 {
						return damage(path, offset)
					}
					return err
				})
				// The first attempt must not make the second succeed.
				for range 2 {
					_, err := openAt(nil, directory, testOwner)
					requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
				}
			}
		})
	}
}

func TestOnlyOlderFormatsOpenWithoutThePositionFile(t *testing.T) {
	original := createPopulatedStore(t)
	requireNoError(t, original.Close())
	requireNoError(t, os.Remove(filepath.Join(original.directory, positionFileName)))
	_, err := openAt(nil, original.directory, testOwner)
	requireStorageError(t, err, ExitCodePermanent, "SYNCED file is missing")

	older := identity{FormatVersion: firstPositionFormat - 1, DiskID: original.GetID()}
	older.setOwner(testOwner)
	requireNoError(t, writeIdentity(original.fileSystem, original.directory, older))
	for range 2 {
		store, err := openAt(nil, original.directory, testOwner)
		requireNoError(t, err)
		requireNoError(t, store.Close())
	}
}
