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
	// keptTombstoneWeight is the sum of computeRecordWeight for the newest tombstones, which are never dropped. They are about
	// 150,000, or 35,000 at a memory_limit of 128 MiB.
	keptTombstoneWeight = 8 << 20
	// compactionSlackSize is freed beyond the need, so that few creations have to raise the tombstone compaction.
	compactionSlackSize = 1 << 20
	// Besides its size, a record takes recordMemorySize in the catalog and in the state of the system shard. A revocation takes
	// tokenCopyMemorySize and twice the size for each token. journal/bug-token-catalog-exceeds-memory-limit.md has the measurements.
	recordMemorySize, tokenCopyMemorySize = 320, 600
	// CreationSizeLimit is the size up to which new tokens may grow the catalog.
	CreationSizeLimit = catalogtable.MaxSize - reservedCatalogSize
	// ReplacementSizeLimit adds the part of reservedCatalogSize that replacements of tokens and tombstones of holders may use.
	ReplacementSizeLimit = CreationSizeLimit + 256<<10
)

// computeRecordWeight returns the share of CreationSizeLimit that record takes: its size, or more if memoryLimit is small.
// The catalog may take half of that, with the copies of its tokens in a revocation of all. Zero is no limit.
func computeRecordWeight(record *wire.Record, memoryLimit int64) int {
	size := page.GetRecordSize(record)
	if memoryLimit == 0 {
		return size
	}
	memorySize := size + recordMemorySize
	if !record.IsTombstone && strings.HasPrefix(record.Key, tokenKeyPrefix) {
		memorySize += 2*size + tokenCopyMemorySize
	}
	return max(size, int(int64(memorySize)*CreationSizeLimit/(memoryLimit/2)))
}

// PlanCapacityForTokens returns records, with a tombstone compaction that drops the oldest tombstones if they need that space.
// sizeLimit is zero unless they then fit into memoryLimit, and into the catalog without using reservedCatalogSize. Otherwise it
// is the size up to which concurrent creations fit too.
func (c *Catalog) PlanCapacityForTokens(records []wire.Record, memoryLimit int64) (_ []wire.Record, sizeLimit int) {
	var total recordSum
	c.visitRecords("", func(record wire.Record) { total = total.addRecord(&record, memoryLimit) })
	for _, record := range records {
		total = total.addRecord(&record, memoryLimit)
		// The final import of a token replaces its provisional record.
		if stored, exists := c.records.Get(record.Key); exists && !stored.IsTombstone && !record.IsTombstone {
			total = recordSum{total.size - page.GetRecordSize(&stored), total.weight - computeRecordWeight(&stored, memoryLimit)}
		}
	}
	if total.weight <= CreationSizeLimit {
		return records, total.computeSizeLimit()
	}
	compaction := catalogtable.TombstoneCompaction{Version: c.Version, KeptTokens: c.genesisTokens}
	droppableWeight, sums := -keptTombstoneWeight, map[wire.Version]recordSum{}
	c.visitRecords("", func(record wire.Record) {
		if compaction.DropsRecord(&record) {
			droppableWeight += computeRecordWeight(&record, memoryLimit)
			sums[record.Version] = sums[record.Version].addRecord(&record, memoryLimit)
		}
	})
	for _, version := range slices.Sorted(maps.Keys(sums)) {
		dropped := sums[version]
		if droppableWeight -= dropped.weight; droppableWeight < 0 || total.weight <= CreationSizeLimit-compactionSlackSize {
			break
		}
		compaction.Version, total = version, recordSum{total.size - dropped.size, total.weight - dropped.weight}
	}
	if total.weight > CreationSizeLimit {
		return records, 0
	}
	return append(records, compaction.EncodeRecord()), total.computeSizeLimit()
}

// recordSum has the sums of page.GetRecordSize and of computeRecordWeight.
type recordSum struct{ size, weight int }

func (sum recordSum) addRecord(record *wire.Record, memoryLimit int64) recordSum {
	return recordSum{sum.size + page.GetRecordSize(record), sum.weight + computeRecordWeight(record, memoryLimit)}
}

// computeSizeLimit returns the size at which records of the same kinds would weigh CreationSizeLimit.
func (sum recordSum) computeSizeLimit() int {
	return int(int64(sum.size) * CreationSizeLimit / int64(sum.weight))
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
