package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// damageIndexes flips a bit in the last block of the index of each table.
func damageIndexes(t *testing.T, store *Store) {
	damageFiles(t, store.directory, "pebble/*.sst", func(path string) error {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		layout, err := store.readLayout(content)
		requireNoError(t, err)
		return flipBit(path, int(layout.Index[len(layout.Index)-1].Offset))
	})
}

func TestDamagedIndexLosesNoRecord(t *testing.T) {
	for _, valueSize := range []int{200, 8000, 300_000} {
		for _, isCompacted := range []bool{false, true} {
			t.Run(fmt.Sprint(valueSize, " compacted=", isCompacted), func(t *testing.T) {
				store, mutations := createStoreWithCopies(t, 1_500_000/valueSize, valueSize)
				mustWrite(t, store, env.Mutation{Kind: env.MutationDelete, Key: []byte(env.CopyKeyPrefix + "00002-other")})
				if requireNoError(t, store.database.Flush()); isCompacted {
					requireNoError(t, compactTables(t, store))
				}
				requireNoError(t, store.Close())
				damageIndexes(t, store)
				store, err := openAt(nil, store.directory, testOwner)
				requireNoError(t, err)
				for deadline := time.Now().Add(testTimeout); store.IsVerifying() && store.GetFailure() == nil && time.Now().Before(deadline); {
					time.Sleep(time.Millisecond)
				}
				requireNoError(t, store.GetFailure())
				for _, mutation := range mutations {
					if value, err := readValue(t, store, string(mutation.Key)); !bytes.Equal(value, mutation.Value) {
						t.Fatalf("%s is lost with error %v", mutation.Key, err)
					}
				}
				if store.GetStatistics().RepairedBlockCount == 0 {
					t.Error("no repair was counted")
				}
				requireNoError(t, errors.Join(compactTables(t, store), store.Close()))
			})
		}
	}
}

func TestDamagedPropertiesOfATableOfCopiesLoseOnlyCopies(t *testing.T) {
	store, _ := createStoreWithCopies(t, 100, 8000)
	tables, err := store.listTableFiles()
	requireNoError(t, errors.Join(err, store.Close()))
	for name, table := range tables {
		if path := store.fileSystem.PathJoin(store.getDatabasePath(), name); table.keys.hasOnlyCopies() {
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			layout, err := store.readLayout(content)
			requireNoError(t, err)
			requireNoError(t, flipBit(path, int(layout.Properties.Offset)))
		}
	}
	reopened, violation := openAt(nil, store.directory, testOwner)
	if violation == nil {
		select {
		case <-watchDamage(reopened):
		case <-reopened.Failed():
		}
		violation = reopened.Close()
	}
	knownbug.ExpectFailure(t, "bug-damaged-block-stops-node", violation)
}
