package storage

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

// createCopyTables flushes copyCount values of 1 KB and a range deletion.
func createCopyTables(t testing.TB, copyCount int) (*Store, []tableFile) {
	store, err := openAt(nil, t.TempDir(), testOwner)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	generator := newWorkload(1)
	mutations := []env.Mutation{{Kind: env.MutationDeleteRange, Key: []byte(env.CopyKeyPrefix + "0"), End: []byte(env.CopyKeyPrefix + "1")}}
	for index := range copyCount {
		mutations = append(mutations, newSet(fmt.Sprintf("%s%08d", env.CopyKeyPrefix, index), generator.newValue(1000)))
	}
	for batch := range slices.Chunk(mutations, 1000) {
		mustWrite(t, store, batch...)
	}
	requireNoError(t, store.database.Flush())
	tables, err := store.listTableFiles()
	requireNoError(t, err)
	return store, slices.DeleteFunc(slices.Collect(maps.Values(tables)), func(table tableFile) bool { return !table.keys.hasOnlyCopies() })
}

func TestScanOfATableFindsDamageInEveryKindOfBlock(t *testing.T) {
	store, tables := createCopyTables(t, 600)
	content, err := os.ReadFile(store.fileSystem.PathJoin(store.getDatabasePath(), tables[0].name))
	requireNoError(t, err)
	reader, err := store.openTableReader(vfs.NewMemFile(content))
	requireNoError(t, err)
	defer func() { requireNoError(t, reader.Close()) }()
	if len(content) < 2*tableScanSize || !isTableIntact(vfs.NewMemFile(content), reader) {
		t.Fatalf("expected that the table of %d bytes needs several reads, and is intact", len(content))
	}
	layout, err := reader.Layout()
	requireNoError(t, err)
	for _, handle := range listBlockHandles(layout) {
		for _, offset := range []uint64{handle.Offset, getBlockEnd(handle) - 1} {
			damaged := slices.Clone(content)
			if damaged[offset] ^= 1; isTableIntact(vfs.NewMemFile(damaged), reader) {
				t.Errorf("the scan missed a flipped bit at offset %d of %d", offset, len(content))
			}
		}
	}
}

func BenchmarkCheckTable(b *testing.B) {
	const copyCount = 2000
	store, tables := createCopyTables(b, copyCount)
	b.SetBytes(copyCount * 1000)
	for b.Loop() {
		for _, table := range tables {
			_, err := store.checkTable(table)
			requireNoError(b, err)
		}
	}
}
