package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// closeWithFormat closes store, and labels its directory with formatVersion.
func closeWithFormat(t *testing.T, store *Store, formatVersion int) {
	t.Helper()
	stored := identity{FormatVersion: formatVersion, DiskID: store.GetID()}
	stored.setOwner(testOwner)
	requireNoError(t, errors.Join(store.Close(), writeIdentity(store.fileSystem, store.directory, stored)))
	if formatVersion < firstPositionFormat {
		requireNoError(t, store.fileSystem.Remove(store.getPositionPath()))
	}
}

func removeAllLogs(fileSystem vfs.FS) error {
	directory := fileSystem.PathJoin(testDirectory, databaseDirectoryName)
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if isLogName(name) {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return err
}

// captureStartStates returns the state after a kill and after a power loss before each write operation of a start.
func captureStartStates(t *testing.T, memory *vfs.MemFS) []*vfs.MemFS {
	t.Helper()
	var mutex sync.Mutex
	var states []*vfs.MemFS
	addState := func(unsyncedPercent int) *vfs.MemFS {
		states = append(states, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 1))}))
		return states[len(states)-1]
	}
	store := mustOpen(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			addState(0)
			addState(100)
		}
		if operation.Kind == errorfs.OpCreate && isLogName(operation.Path) {
			// Pebble deletes the replayed logs on another goroutine, which can finish first.
			return removeAllLogs(addState(100))
		}
		return nil
	})))
	mutex.Lock()
	captured := slices.Clone(states)
	mutex.Unlock()
	requireNoError(t, store.Close())
	return captured
}

func TestDirectoryOpensAfterAnInterruptedStart(t *testing.T) {
	for _, formatVersion := range []int{firstPositionFormat - 1, FormatVersion} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) {
			memory := vfs.NewCrashableMem()
			original := mustOpen(t, memory)
			mustWrite(t, original, newSet("key", []byte("value")))
			closeWithFormat(t, original, formatVersion)
			for index, state := range captureStartStates(t, memory) {
				store := mustOpen(t, state)
				if value := scanAll(t, store)["key"]; value != "value" {
					t.Fatalf("state %d has the value %q", index, value)
				}
				// The interrupted start must not hide a later loss.
				mustWrite(t, store, newSet("later", nil))
				closeWithFormat(t, store, formatVersion)
				requireNoError(t, removeAllLogs(state))
				_, err := openAt(state, testDirectory, testOwner)
				requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
			}
		})
	}
}

func TestLogDeletedAfterAManifestRotationIsRefused(t *testing.T) {
	store := createPopulatedStore(t)
	getManifestPath := func() string {
		description, err := pebble.Peek(store.getDatabasePath(), store.fileSystem)
		requireNoError(t, err)
		return description.ManifestFilename
	}
	// The manifest stores the first and the last key of each table.
	for index, initialPath := 0, getManifestPath(); getManifestPath() == initialPath; index++ {
		mustWrite(t, store, newSet(fmt.Sprintf("z%0500000d", index), nil))
		requireNoError(t, store.database.Flush())
	}
	mustWrite(t, store, newSet("last", nil))
	closeWithFormat(t, store, firstPositionFormat-1)
	damageFiles(t, store.directory, "pebble/*.log", os.Remove)
	_, err := openAt(nil, store.directory, testOwner)
	requireStorageError(t, err, ExitCodePermanent, moveAsideAdvice)
}
