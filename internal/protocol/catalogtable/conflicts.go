package catalogtable

import (
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// HolderKeyPrefix starts the keys that date the revocations by holder.
const HolderKeyPrefix = "subject/holder/"

// hasConflict implements wire.CatalogChange.ChecksConflicts.
func (t *Table) hasConflict(change *wire.CatalogChange) bool {
	hasConflict := change.PlannedVersion > t.version || t.version.ReplacesCatalog(change.PlannedVersion)
	checkRecord := func(record *wire.Record) {
		hasConflict = hasConflict || record != nil && record.Version > change.PlannedVersion
	}
	start := ""
	for _, skipped := range slices.Sorted(slices.Values([]string{AuditKeyPrefix, HolderKeyPrefix, TokenKeyPrefix})) {
		t.records.VisitRecords(start, skipped, checkRecord)
		start = getKeyAfterPrefix(skipped)
	}
	t.records.VisitRecords(start, "", checkRecord)
	for _, record := range change.Records {
		checkRecord(t.records.FindRecord(record.Key))
	}
	for _, key := range change.DependencyKeys {
		checkRecord(t.records.FindRecord(key))
	}
	return hasConflict
}

// exceedsSizeLimit implements wire.CatalogChange.SizeLimit.
func (t *Table) exceedsSizeLimit(change *wire.CatalogChange) bool {
	if change.SizeLimit == 0 {
		return false
	}
	addedSize := 0
	for _, record := range change.Records {
		if compaction := DecodeTombstoneCompaction(&record); compaction.Version != 0 {
			for _, dropped := range t.selectDroppedRecords(compaction) {
				addedSize -= page.GetRecordSize(dropped)
			}
			continue
		}
		addedSize += page.GetRecordSize(&record)
		if stored := t.records.FindRecord(record.Key); stored != nil {
			addedSize -= page.GetRecordSize(stored)
		}
	}
	size := t.records.GetSize() + addedSize
	if addedSize <= 0 || size <= change.SizeLimit {
		return false
	}
	t.records.VisitRecords(AuditKeyPrefix, getKeyAfterPrefix(AuditKeyPrefix), func(record *wire.Record) { size -= page.GetRecordSize(record) })
	return size > change.SizeLimit
}

// getKeyAfterPrefix returns the least key after all that start with prefix, which must end with a slash.
func getKeyAfterPrefix(prefix string) string {
	return strings.TrimSuffix(prefix, "/") + string(rune('/'+1))
}
