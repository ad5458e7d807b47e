package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// The offsets of a block widen at 64 KiB, so no value size alone gives some of these block sizes.
func TestPlaceholderExistsForEveryBlockSizeNear64KiB(t *testing.T) {
	store := mustOpen(t, vfs.NewMem())
	var table objstorage.MemObj
	requireNoError(t, sstable.NewRawWriter(&table, store.databaseOptions.MakeWriterOptions(0, store.database.TableFormat())).Close())
	reader, err := sstable.NewMemReader(table.Data(), store.databaseOptions.MakeReaderOptions())
	requireNoError(t, err)
	for size := 65_400; size < 65_900; size++ {
		damaged := dataBlock{Handle: block.Handle{Length: uint64(size)}, keys: keyBounds{env.CopyKeyPrefix + "a", env.CopyKeyPrefix + "b"}}
		if content, err := store.buildPlaceholderBlock(reader, tableFile{}, damaged); err != nil || len(content) != size+block.TrailerLen || !hasValidChecksum(content) {
			t.Errorf("the placeholder for a block of %d bytes has %d bytes with its trailer, and error %v", size, len(content), err)
		}
	}
	requireNoError(t, errors.Join(reader.Close(), store.Close()))
}
