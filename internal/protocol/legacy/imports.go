package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxTombstoneSize limits the retained tombstones. Above it, the oldest quarter is dropped, which ends the runs that
// started before them.
const maxTombstoneSize = 4 << 20

// Imports is the run table of formats 2 to 6, which decides whether an import swap of those formats is applied. A member
// may store or send its state between any two entries, so the table is part of the state and of its digest until
// the first entry of a later format. The zero value has no table.
type Imports struct {
	// table is immutable, and encodedTable is its encoding. While it is not nil, tombstones gets every deletion.
	table         *importTable
	encodedTable  []byte
	tombstones    *btree.Map[string, *wire.Record]
	tombstoneSize int
	hashSum       uint64
}

// DecodeImports reverses GetEncodedTable. It retains tombstones, and StoreTombstone adds further ones.
func DecodeImports(encodedTable []byte, tombstones []wire.Record) (imports Imports, err error) {
	if len(encodedTable) > 0 {
		table := new(importTable)
		if err := wire.DecodeValue(encodedTable, table); err != nil {
			return imports, fmt.Errorf("import table of an earlier format: %w", err)
		}
		imports.storeTable(table)
	}
	for index := range tombstones {
		imports.StoreTombstone(&tombstones[index])
	}
	return imports, nil
}

// GetEncodedTable returns nil if there is no table. The caller must not modify the result.
func (i *Imports) GetEncodedTable() []byte { return i.encodedTable }

// GetTombstoneHashSum returns the tombstones' term of the state digest.
func (i *Imports) GetTombstoneHashSum() uint64 { return i.hashSum }

// Clone returns an independent copy in constant time.
func (i *Imports) Clone() Imports {
	clone := *i
	if i.tombstones != nil {
		clone.tombstones = i.tombstones.Copy()
	}
	return clone
}

// AscendTombstones visits the tombstones from the key start on, until visit returns false.
func (i *Imports) AscendTombstones(start string, visit func(key string, record *wire.Record) bool) {
	if i.tombstones != nil {
		i.tombstones.Ascend(start, visit)
	}
}

// StoreTombstone retains record, and replaces an earlier tombstone of its key.
func (i *Imports) StoreTombstone(record *wire.Record) {
	if i.tombstones == nil {
		i.tombstones = new(btree.Map[string, *wire.Record])
	}
	i.deleteTombstone(record.Key)
	i.tombstones.Set(record.Key, record)
	i.tombstoneSize += page.GetRecordSize(record)
	i.hashSum += xxhash.Sum64(wire.AppendValue(nil, record))
}

func (i *Imports) deleteTombstone(key string) {
	if record, exists := i.tombstones.Delete(key); exists {
		i.tombstoneSize -= page.GetRecordSize(record)
		i.hashSum -= xxhash.Sum64(wire.AppendValue(nil, record))
	}
}

// storeTable replaces the table. A nil table also deletes the tombstones.
func (i *Imports) storeTable(table *importTable) {
	if table == nil {
		*i = Imports{}
		return
	}
	i.table, i.encodedTable = table, wire.AppendValue(nil, table)
}

// endImports closes every run, so that its ID cannot start another import, and deletes the table.
func (s *Shard) endImports() {
	if s.Imports.table == nil {
		return
	}
	table := s.copyImportTable()
	for _, run := range s.Imports.table.Runs {
		s.closeRun(table, run.Run.ID)
	}
	s.Imports.storeTable(nil)
}

// retainTombstone retains record if it is a tombstone and the shard has a table.
func (s *Shard) retainTombstone(record *wire.Record) {
	imports := s.Imports
	if imports.table == nil || !record.IsTombstone {
		return
	}
	if imports.StoreTombstone(record); imports.tombstoneSize <= maxTombstoneSize {
		return
	}
	table, tombstones := s.copyImportTable(), imports.tombstones.Values()
	slices.SortFunc(tombstones, func(first, second *wire.Record) int { return cmp.Compare(first.Version, second.Version) })
	for ; imports.tombstoneSize > maxTombstoneSize*3/4; tombstones = tombstones[1:] {
		table.MinStartVersion = max(table.MinStartVersion, tombstones[0].Version)
		imports.deleteTombstone(tombstones[0].Key)
	}
	imports.storeTable(table)
}
