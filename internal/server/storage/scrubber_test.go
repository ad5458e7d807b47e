package storage

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func scrubAndWait(t testing.TB, store *Store) {
	finished := make(chan struct{})
	store.loop.Run(func() { store.ScrubIfSmall(func() { close(finished) }) })
	receiveValue(t, finished)
}

func TestRequestedScrubFindsDamageThatNobodyReads(t *testing.T) {
	store, mutations := createStoreWithCopies(t, 100, 8000)
	waitForStartupReads(t, store)
	if scrubAndWait(t, store); store.IsVerifying() {
		t.Fatal("IsVerifying = true after the scrub of intact tables")
	}
	damageValue(t, store.directory, mutations[50].Value, 1)
	if scrubAndWait(t, store); !store.IsVerifying() {
		t.Fatal("IsVerifying = false after the scrub of a damaged table")
	}
	if keys, key := receiveValue(t, watchDamage(store)), string(mutations[50].Key); key < keys.first || key > keys.last {
		t.Errorf("the damage is in %v, expected key %s", keys, key)
	}
	requireNoError(t, store.Close())
}

// openWithMemoryTables returns a store with copyCount copies of 256 KiB in tables, and the last of those values.
func openWithMemoryTables(t *testing.T, copyCount int) (store *Store, value []byte) {
	store, generator := mustOpen(t, vfs.NewMem()), newWorkload(1)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	for index := range copyCount {
		value = generator.newValue(256 << 10)
		mustWrite(t, store, newSet(fmt.Sprintf("%s%05d", env.CopyKeyPrefix, index), value))
	}
	requireNoError(t, store.database.Flush())
	synctest.Wait()
	return store, value
}

func TestBackgroundScrubFindsDamageThatNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, value := openWithMemoryTables(t, 4)
		tables, err := store.listTableFiles()
		requireNoError(t, err)
		for name := range tables {
			path := store.fileSystem.PathJoin(store.getDatabasePath(), name)
			content, err := readWholeFile(store.fileSystem, path)
			requireNoError(t, err)
			if offset := bytes.Index(content, value); offset >= 0 {
				file, err := store.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				_, err = file.WriteAt([]byte{value[0] ^ 1}, int64(offset))
				requireNoError(t, errors.Join(err, file.Close()))
			}
		}
		time.Sleep(scrubInterval + time.Second)
		if count := store.GetStatistics().RepairedBlockCount; count != 1 {
			t.Errorf("RepairedBlockCount = %d, expected 1", count)
		}
	})
}

func TestScrubKeepsToItsRateAndIsReportedWhileOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowRate = 4 << 10
		store, _ := openWithMemoryTables(t, 8)
		// The 2 MiB now take over 8 minutes.
		store.scrubber.limiter.SetBurst(512 << 10)
		store.scrubber.limiter.SetLimit(slowRate)
		time.Sleep(scrubDelayFactor * scrubInterval)
		startedAt := time.Now()
		if scrubAndWait(t, store); time.Since(startedAt) > 0 || store.IsVerifying() {
			t.Fatalf("the request has waited for %v, and IsVerifying = %t, expected neither", time.Since(startedAt), store.IsVerifying())
		}
		if time.Sleep(2 * scrubInterval); !store.IsVerifying() {
			t.Fatal("IsVerifying = false while the pass is overdue")
		}
		if time.Sleep(2 * scrubInterval); store.IsVerifying() {
			t.Fatal("IsVerifying = true after the pass")
		}
	})
}
