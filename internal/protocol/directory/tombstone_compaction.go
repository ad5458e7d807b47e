package directory

import (
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/catalogtable"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// keptTombstoneSize is the size of the newest tombstones, about 150,000, which are never dropped.
	keptTombstoneSize = 8 << 20
	// compactionSlackSize is freed beyond the need, so that few creations have to raise the tombstone compaction.
	compactionSlackSize = 1 << 20
	// CreationSizeLimit is the size up to which new tokens may grow the catalog.
	CreationSizeLimit = catalogtable.MaxSize - reservedCatalogSize
	// ReplacementSizeLimit adds the part of reservedCatalogSize that replacements of tokens and tombstones of holders may use.
	ReplacementSizeLimit = CreationSizeLimit + 256<<10
)

// PlanCapacityForTokens returns records, with a tombstone compaction that drops the oldest tombstones if they need that space.
// hasCapacity reports whether they then fit into the catalog without using reservedCatalogSize.
func (c *Catalog) PlanCapacityForTokens(records []wire.Record) (_ []wire.Record, hasCapacity bool) {
	excessSize := -CreationSizeLimit
	c.visitRecords("", func(record wire.Record) { excessSize += page.GetRecordSize(&record) })
	for _, record := range records {
		excessSize += page.GetRecordSize(&record)
	}
	if excessSize <= 0 {
		return records, true
	}
	compaction := catalogtable.TombstoneCompaction{Version: c.Version, KeptTokens: c.genesisTokens}
	droppableSize, sizes := -keptTombstoneSize, map[wire.Version]int{}
	c.visitRecords("", func(record wire.Record) {
		if compaction.DropsRecord(&record) {
			droppableSize += page.GetRecordSize(&record)
			sizes[record.Version] += page.GetRecordSize(&record)
		}
	})
	droppedSize := 0
	for _, version := range slices.Sorted(maps.Keys(sizes)) {
		if droppedSize >= excessSize+compactionSlackSize || droppedSize+sizes[version] > droppableSize {
			break
		}
		compaction.Version, droppedSize = version, droppedSize+sizes[version]
	}
	if droppedSize < excessSize {
		return records, false
	}
	return append(records, compaction.EncodeRecord()), true
}

// HasCapacityForReplacement reports whether records free space, or leave room for a full audit log. Without that
// room, no action could be recorded, and so none could run.
func (c *Catalog) HasCapacityForReplacement(records []wire.Record) bool {
	size, addedSize := 0, 0
	c.visitRecords("", func(record wire.Record) {
		if !strings.HasPrefix(record.Key, catalogtable.AuditKeyPrefix) {
			size += page.GetRecordSize(&record)
		}
	})
	for _, record := range records {
		addedSize += page.GetRecordSize(&record)
		if stored, exists := c.records.Get(record.Key); exists {
			addedSize -= page.GetRecordSize(&stored)
		}
	}
	return addedSize <= 0 || size+addedSize <= ReplacementSizeLimit
}

func findTombstoneCompaction(view *wire.View) catalogtable.TombstoneCompaction {
	if recordIndex := slices.IndexFunc(view.Records, func(record wire.Record) bool { return record.Key == catalogtable.TombstoneCompactionKey }); recordIndex >= 0 {
		return catalogtable.DecodeTombstoneCompaction(&view.Records[recordIndex])
	}
	return catalogtable.TombstoneCompaction{}
}

// dropTombstones returns the deletions from the disk.
func (c *Catalog) dropTombstones(compaction catalogtable.TombstoneCompaction) (mutations []env.Mutation) {
	if compaction.Version == 0 {
		return nil
	}
	c.records.Copy().Scan(func(key string, record wire.Record) bool {
		if compaction.DropsRecord(&record) {
			c.records.Delete(key)
			mutations = append(mutations, env.Mutation{Kind: env.MutationDelete, Key: []byte(catalogDiskPrefix + key)})
		}
		return true
	})
	return mutations
}
