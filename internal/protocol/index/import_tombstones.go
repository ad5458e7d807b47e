package index

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxTombstoneSize limits the tombstones of an ImportTable. Above it, the table drops the oldest quarter, and so
// refuses the runs that started before them.
const MaxTombstoneSize = 4 << 20

func (t *ImportTable) isRetaining() bool { return t.header.MinStartVersion != 0 }

// RetainTombstones makes counter a valid start version, at least until the given time.
func (t *ImportTable) RetainTombstones(counter wire.Version, now, until wire.Timestamp) {
	if t.isEmpty() {
		t.header.UpdatedAt = now
	}
	t.header.MinStartVersion = cmp.Or(t.header.MinStartVersion, counter)
	t.header.MaxStartVersion, t.header.RetainedUntil = counter, max(t.header.RetainedUntil, until)
}

// RecordWrite retains record if it is a tombstone that a run may need.
func (t *ImportTable) RecordWrite(record *wire.Record) {
	if !t.isRetaining() || !record.IsTombstone {
		return
	}
	if t.storeTombstone(record); t.tombstoneSize <= MaxTombstoneSize {
		return
	}
	tombstones := t.tombstones.Values()
	slices.SortFunc(tombstones, func(first, second *wire.Record) int { return cmp.Compare(first.Version, second.Version) })
	for ; t.tombstoneSize > MaxTombstoneSize*3/4; tombstones = tombstones[1:] {
		t.header.MinStartVersion = max(t.header.MinStartVersion, tombstones[0].Version)
		t.deleteTombstone(tombstones[0].Key)
	}
}

func hashTombstone(record *wire.Record) uint64 { return xxhash.Sum64(wire.AppendValue(nil, record)) }

func (t *ImportTable) storeTombstone(record *wire.Record) {
	t.deleteTombstone(record.Key)
	t.tombstones.Set(record.Key, record)
	t.tombstoneSize += page.GetRecordSize(record)
	t.tombstoneHashSum += hashTombstone(record)
}

func (t *ImportTable) deleteTombstone(key string) {
	if record, exists := t.tombstones.Delete(key); exists {
		t.tombstoneSize -= page.GetRecordSize(record)
		t.tombstoneHashSum -= hashTombstone(record)
	}
}

// GetTombstoneHashSum returns the tombstones' part of the state's digest.
func (t *ImportTable) GetTombstoneHashSum() uint64 { return t.tombstoneHashSum }

// AscendTombstones visits the tombstones from the key start on, until visit returns false.
func (t *ImportTable) AscendTombstones(start string, visit func(key string, record *wire.Record) bool) {
	t.tombstones.Ascend(start, visit)
}

// GetRunView describes the run of request, for those of its keys that are less than end, unless end is empty.
func (t *ImportTable) GetRunView(request *wire.ViewRequest, end string) wire.ImportView {
	view := wire.ImportView{RestoredVersion: t.header.RestoredVersion}
	if view.Run, view.Status = t.FindRunAtFence(request.ImportRun, request.ImportFence); view.Status != wire.StatusApplied {
		return view
	}
	t.tombstones.Ascend(request.Key, func(key string, record *wire.Record) bool {
		isInRange := key <= request.LastImportKey && (end == "" || key < end)
		if isInRange && record.Version > view.Run.StartVersion {
			view.DeletedKeys = append(view.DeletedKeys, key)
		}
		return isInRange
	})
	return view
}
