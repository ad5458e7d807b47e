// Package catalogtable has the rules by which the system shard applies a change of the catalog: conditions,
// revocations, size limits, tombstone compaction and the audit log. Entries of every format replay under these rules, so a
// change to them needs a new command kind or field.
package catalogtable

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxSize limits the system shard, which is never flushed and keeps the tombstones of its tokens. Its
// view must fit one message.
const MaxSize = 48 << 20

// Table is the catalog at one version. No record has a later one.
type Table struct {
	records page.RecordStore
	version wire.Version
}

// New returns the table that has records at version.
func New(records page.RecordStore, version wire.Version) *Table { return &Table{records, version} }

// GetVersion returns the version of the last change.
func (t *Table) GetVersion() wire.Version { return t.version }

// Apply stores all records of change under the next version, or else changes nothing. It does not detect a repeated change.
func (t *Table) Apply(change *wire.CatalogChange) wire.Status {
	isOutdated := change.ExpectedVersion != 0 && change.ExpectedVersion != t.version || change.ChecksConflicts && t.hasConflict(change)
	if isOutdated || !t.hasTokens(change.RequiredTokens) || t.exceedsSizeLimit(change) {
		return wire.StatusPreconditionFailed
	}
	records := slices.Concat(change.Records, t.getLineageTombstones(change), t.getAuditRecords(change.AuditEntry, GetAuditRing(change.IsAuditEntryRestricted)))
	if change.SizeLimit == 0 && t.exceedsMaxSize(records) {
		return wire.StatusFull
	}
	t.version++
	for _, record := range records {
		record.Version = t.version
		t.storeRecord(&record)
	}
	return wire.StatusApplied
}

// exceedsMaxSize counts only the new keys with a value, so a full catalog still accepts updates and deletions.
func (t *Table) exceedsMaxSize(records []wire.Record) bool {
	addedSize := 0
	for index := range records {
		if record := &records[index]; !record.IsTombstone && t.records.FindRecord(record.Key) == nil {
			addedSize += page.GetRecordSize(record)
		}
	}
	return addedSize > 0 && t.records.GetSize()+addedSize > MaxSize
}

// CanUpdateCopy reports whether the records after version bring a copy of the catalog at that version up to date.
// Otherwise the copy may have a record that a divergence has lost, or lack a deletion whose tombstone was dropped.
func (t *Table) CanUpdateCopy(version wire.Version) bool {
	return !t.version.ReplacesCatalog(version) && version >= DecodeTombstoneCompaction(t.records.FindRecord(TombstoneCompactionKey)).Version
}
