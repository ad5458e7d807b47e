package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const moveAsideAdvice = "Move the directory aside"

// createPopulatedStore returns a store with one table of keys k000 to k099, and a log of many syncs.
func createPopulatedStore(t *testing.T) *Store {
	t.Helper()
	store, err := openAt(nil, t.TempDir(), testOwner)
	requireNoError(t, err)
	generator := newWorkload(1)
	var mutations []env.Mutation
	for index := range 100 {
		mutations = append(mutations, newSet(fmt.Sprintf("k%03d", index), generator.newValue(500)))
	}
	mustWrite(t, store, mutations...)
	requireNoError(t, store.database.Flush())
	for index := range 20 {
		mustWrite(t, store, newSet(fmt.Sprint("l", index), generator.newValue(8000)))
	}
	return store
}

// damageFiles applies damage to every file of directory that matches pattern.
func damageFiles(t *testing.T, directory, pattern string, damage func(path string) error) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		requireNoError(t, damage(path))
	}
}

func flipBit(path string, offset int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[offset] ^= 1
	return os.WriteFile(path, content, 0o600)
}

func flipEarlyBit(path string) error { return flipBit(path, 20) }

// flipMiddleValue damages the block of k050 in the table of createPopulatedStore.
func flipMiddleValue(path string) error { return flipBit(path, 26_000) }

func truncateFile(path string) error { return os.Truncate(path, 10) }

func TestDamageAtOpenOrScanSaysWhatToDo(t *testing.T) {
	for _, test := range []struct {
		name, pattern string
		damage        func(path string) error
	}{
		{"flipped identity", identityFileName, flipEarlyBit},
		{"missing identity", identityFileName, os.Remove},
		{"missing database", "pebble", os.RemoveAll},
		{"missing manifest", "pebble/MANIFEST-*", os.Remove},
		{"missing manifest marker", "pebble/marker.manifest.*", os.Remove},
		{"flipped manifest", "pebble/MANIFEST-*", flipEarlyBit},
		{"truncated manifest", "pebble/MANIFEST-*", truncateFile},
		{"missing table", "pebble/*.sst", os.Remove},
		{"truncated table", "pebble/*.sst", truncateFile},
		{"flipped first block", "pebble/*.sst", flipEarlyBit},
		{"flipped log", "pebble/*.log", flipEarlyBit},
	} {
		t.Run(test.name, func(t *testing.T) {
			original := createPopulatedStore(t)
			requireNoError(t, original.Close())
			damageFiles(t, original.directory, test.pattern, test.damage)
			store, err := openAt(nil, original.directory, testOwner)
			if err == nil {
				err = store.Scan(nil, func(_, _ []byte) error { return nil })
			}
			requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
		})
	}
}

// Pebble takes damage at the end of its manifest for a torn write, and replays the newest log on an old set
// of tables. Recovery tolerates an old state, but not one that never existed.
func TestTruncatedManifestGivesAnOldStateOrAnError(t *testing.T) {
	original := t.TempDir()
	store, err := openAt(nil, original, testOwner)
	requireNoError(t, err)
	generator := newWorkload(3)
	for round := range 3 {
		for range 10 {
			mustWrite(t, store, generator.generateWrite()...)
		}
		if round < 2 {
			requireNoError(t, store.database.Flush())
		}
	}
	requireNoError(t, store.Close())
	allWrites := generator.writes
	for lostBytes := int64(1); lostBytes < 300; lostBytes += 20 {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
		damageFiles(t, directory, "pebble/MANIFEST-*", func(path string) error {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			return os.Truncate(path, max(0, info.Size()-lostBytes))
		})
		store, err := openAt(nil, directory, testOwner)
		if err != nil {
			requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
			continue
		}
		generator.writes = allWrites
		generator.checkPrefix(t, store, 0)
		requireNoError(t, store.Close())
	}
}

func TestScanOfADamagedValueFailsTheStore(t *testing.T) {
	store := createPopulatedStore(t)
	damageFiles(t, store.directory, "pebble/*.sst", flipMiddleValue)
	requireStorageError(t, store.Scan([]byte("k"), func(_, _ []byte) error { return nil }), ExitCodePermanent, moveAsideAdvice)
	receiveValue(t, store.Failed())
}

func TestLostFileOfLargeValuesIsFoundAtOpen(t *testing.T) {
	original, err := openAt(nil, t.TempDir(), testOwner)
	requireNoError(t, err)
	mustWrite(t, original, newSet("k", newWorkload(1).newValue(100_000)))
	requireNoError(t, errors.Join(original.database.Flush(), original.Close()))
	damageFiles(t, original.directory, "pebble/0*", func(path string) error {
		if info, err := os.Stat(path); err != nil || info.Size() < 100_000 || filepath.Ext(path) == ".log" {
			return err
		}
		return os.Remove(path)
	})
	_, err = openAt(nil, original.directory, testOwner)
	requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
}

func TestReadOfADamagedRecordFailsTheStore(t *testing.T) {
	store := createPopulatedStore(t)
	damageFiles(t, store.directory, "pebble/*.sst", flipMiddleValue)
	if _, err := readValue(t, store, "k050"); !errors.Is(err, env.ErrDamaged) {
		t.Fatalf("the read of a damaged value returned %v", err)
	}
	receiveValue(t, store.Failed())
	requireStorageError(t, store.Close(), ExitCodePermanent, moveAsideAdvice)
}
