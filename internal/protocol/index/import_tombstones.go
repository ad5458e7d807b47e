package index

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// MaxTombstoneSize limits the tombstones that a shard retains for imports, because a flush drops those of recent.
// Above it, the shard drops the oldest quarter, which ends the runs that started before them.
const MaxTombstoneSize = 4 << 20

// retainTombstone retains record if it is a tombstone and the shard has an import table.
func (s *State) retainTombstone(record *wire.Record) {
	if s.imports == nil || !record.IsTombstone {
		return
	}
	if s.storeTombstone(record); s.tombstoneSize <= MaxTombstoneSize {
		return
	}
	table, tombstones := s.copyImportTable(), s.tombstones.Values()
	slices.SortFunc(tombstones, func(first, second *wire.Record) int { return cmp.Compare(first.Version, second.Version) })
	for ; s.tombstoneSize > MaxTombstoneSize*3/4; tombstones = tombstones[1:] {
		table.MinStartVersion = max(table.MinStartVersion, tombstones[0].Version)
		s.deleteTombstone(tombstones[0].Key)
	}
	s.storeImportTable(table)
}

func (s *State) storeTombstone(record *wire.Record) {
	s.deleteTombstone(record.Key)
	s.tombstones.Set(record.Key, record)
	s.tombstoneSize += page.GetRecordSize(record)
	s.itemHashSum += s.hashItem(record)
}

func (s *State) deleteTombstone(key string) {
	if record, exists := s.tombstones.Delete(key); exists {
		s.tombstoneSize -= page.GetRecordSize(record)
		s.itemHashSum -= s.hashItem(record)
	}
}

// GetRequestedView answers request. The view has an ImportView only if the requested run accepts swaps.
func (s *State) GetRequestedView(request *wire.ViewRequest) *wire.View {
	view := s.GetView(request.Key, 1, request.AfterVersion)
	run := findActiveRun(s.imports, request.ImportRun)
	if run == nil {
		return view
	}
	view.Import = &wire.ImportView{StartVersion: run.StartVersion, RestoredVersion: s.imports.RestoredVersion, MaxUnrecordedVersion: run.ConfirmedVersion}
	if hasUnconfirmedSkip(run) {
		view.Import.MaxUnrecordedVersion = run.MinSkippedVersion - 1
	}
	s.tombstones.Ascend(request.Key, func(key string, record *wire.Record) bool {
		if key > request.LastImportKey || view.End != "" && key >= view.End {
			return false
		}
		if record.Version > run.StartVersion {
			view.Import.DeletedKeys = append(view.Import.DeletedKeys, key)
			view.Import.DeletedVersions = append(view.Import.DeletedVersions, record.Version)
		}
		return true
	})
	return view
}
