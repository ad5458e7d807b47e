package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// createStoreWithCopies returns a store with a record, copyCount copies and another record in its tables.
func createStoreWithCopies(t *testing.T, copyCount, valueSize int) (*Store, []env.Mutation) {
	store, err := openAt(nil, t.TempDir(), testOwner)
	requireNoError(t, err)
	generator := newWorkload(1)
	mutations := []env.Mutation{newSet("holder", generator.newValue(valueSize))}
	for index := range copyCount {
		mutations = append(mutations, newSet(fmt.Sprintf("%s%05d-seed", env.CopyKeyPrefix, index), generator.newValue(valueSize)))
	}
	mutations = append(mutations, newSet("refilled", generator.newValue(valueSize)))
	mustWrite(t, store, mutations...)
	requireNoError(t, store.database.Flush())
	return store, mutations
}

// damageValue applies mask to a byte of value in the tables of directory, and keeps their modification times.
func damageValue(t *testing.T, directory string, value []byte, mask byte) {
	damageFiles(t, directory, "pebble/*.sst", func(path string) error {
		content, err := os.ReadFile(path)
		offset := bytes.Index(content, value)
		if offset < 0 {
			return err
		}
		info, err := os.Stat(path)
		requireNoError(t, err)
		return errors.Join(overwriteBytes(path, offset, []byte{value[0] ^ mask}), os.Chtimes(path, time.Time{}, info.ModTime()))
	})
}

func overwriteBytes(path string, offset int, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Close())
}

func watchDamage(store *Store) <-chan keyBounds {
	reports := make(chan keyBounds, 16)
	store.SetDamageHandler(func(firstKey, lastKey []byte) { reports <- keyBounds{string(firstKey), string(lastKey)} })
	return reports
}

func reopenStore(t *testing.T, store *Store) *Store {
	requireNoError(t, store.Close())
	store, err := openAt(nil, store.directory, testOwner)
	requireNoError(t, err)
	return store
}

// compactTables writes keys on both sides of every copy, so that the compaction cannot just move the tables.
func compactTables(t *testing.T, store *Store) error {
	mustWrite(t, store, newSet("a", nil), newSet("z", nil))
	return store.database.Compact(t.Context(), []byte("a"), []byte("zz"), false)
}

func TestDamagedBlockLosesOnlyItsOwnCopies(t *testing.T) {
	for _, detector := range []string{"read", "compaction", "start", "restart after the repair"} {
		for _, valueSize := range []int{200, 8000, 65_500, 300_000} {
			t.Run(fmt.Sprint(detector, " ", valueSize), func(t *testing.T) {
				store, mutations := createStoreWithCopies(t, 3_000_000/max(valueSize, 2000), valueSize)
				damaged := mutations[len(mutations)/2]
				damageValue(t, store.directory, damaged.Value, 0xff)
				switch detector {
				case "read":
					if _, err := readValue(t, store, string(damaged.Key)); !errors.Is(err, env.ErrDamaged) {
						t.Fatalf("the read returned %v", err)
					}
				case "compaction":
					// Its result depends on whether an automatic compaction finds the damage first.
					_ = compactTables(t, store)
				case "start":
					store = reopenStore(t, store)
				default:
					store = reopenStore(t, store)
					for deadline := time.Now().Add(testTimeout); compactTables(t, store) != nil && time.Now().Before(deadline); {
					}
					store = reopenStore(t, store)
				}
				lost := receiveValue(t, watchDamage(store))
				requireNoError(t, compactTables(t, store))
				store = reopenStore(t, store)
				lostCount := 0
				for _, mutation := range mutations {
					if value, err := readValue(t, store, string(mutation.Key)); !bytes.Equal(value, mutation.Value) {
						if lostCount++; string(mutation.Key) < lost.first || string(mutation.Key) > lost.last || errors.Is(err, env.ErrDamaged) {
							t.Errorf("%s is lost with error %v, and the reported keys are %q", mutation.Key, err, lost)
						}
					}
				}
				if lostCount == 0 || lostCount > 1+4096/valueSize {
					t.Errorf("%d copies are lost, expected those of one block", lostCount)
				}
				requireNoError(t, store.Close())
			})
		}
	}
}

func TestOneFlippedBitInARecordIsCorrected(t *testing.T) {
	store, mutations := createStoreWithCopies(t, 10, 1000)
	damageValue(t, store.directory, mutations[0].Value, 0x10)
	store = reopenStore(t, store)
	if scanAll(t, store)["holder"] != string(mutations[0].Value) {
		t.Error("the record has changed")
	}
	requireNoError(t, store.Close())
}

func TestRunningStoreNoticesModifiedFiles(t *testing.T) {
	// The explicit time makes the test independent of the resolution of the file system's clock.
	touchFile := func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)) }
	zeroFile := func(path string) error {
		content, err := os.ReadFile(path)
		return errors.Join(err, overwriteBytes(path, 0, make([]byte, len(content))), touchFile(path))
	}
	replaceFile := func(path string) error { return errors.Join(moveAside(path), os.WriteFile(path, nil, 0o600)) }
	for _, pattern := range []string{"pebble/*.sst", "pebble/*.log", "pebble/MANIFEST-*"} {
		for name, damage := range map[string]func(string) error{"zeroed": zeroFile, "replaced": replaceFile} {
			t.Run(name+" "+pattern, func(t *testing.T) {
				store, probes := createPopulatedStore(t), make(chan struct{}, 2)
				startProbe := func() { store.Probe(func() { probes <- struct{}{} }) }
				damageFiles(t, store.directory, pattern, touchFile)
				store.loop.Run(startProbe)
				receiveValue(t, probes)
				damageFiles(t, store.directory, pattern, damage)
				store.loop.Run(startProbe)
				receiveValue(t, store.Failed())
			})
		}
	}
}
