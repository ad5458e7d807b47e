package storage

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestDamagedIndexOfATableOfCopiesLosesOnlyCopies(t *testing.T) {
	store, _ := createStoreWithCopies(t, 100, 8000)
	tables, err := store.listTableFiles()
	requireNoError(t, errors.Join(err, store.Close()))
	for name, table := range tables {
		if !table.keys.hasOnlyCopies() {
			continue
		}
		path := store.fileSystem.PathJoin(store.getDatabasePath(), name)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		reader, err := store.openTableReader(vfs.NewMemFile(content))
		requireNoError(t, err)
		layout, err := reader.Layout()
		requireNoError(t, errors.Join(err, reader.Close()))
		requireNoError(t, flipBit(path, int(layout.Index[0].Offset)))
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
