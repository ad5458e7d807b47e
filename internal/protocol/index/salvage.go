package index

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// StartReset returns the state from which the reset group of descriptor starts. s is the state of descriptor.Source.
func (s *State) StartReset(descriptor *wire.Descriptor) *State {
	next, empty, salvage := s.Clone(), NewResetState(descriptor), s.copySalvage()
	// A restore that was overwriting s has left it without some of the backup's keys.
	salvage.KeepsRecords = !descriptor.Source.IsOutdated && (salvage.KeepsRecords || !s.IsRestoring())
	salvage.KeepsDerivedResults = salvage.KeepsRecords && descriptor.Source.RetainsDerivedResults && (salvage.KeepsDerivedResults || !s.IsRestoring())
	salvage.HasResetSource = true
	salvage.UndecidedCount += descriptor.Source.UndecidedCount
	next.Epoch, next.Applied, next.Successor, next.salvage = empty.Epoch, empty.Applied, nil, &salvage
	next.TermEnds = nil
	next.imports, next.changes = newImportTable(nil), empty.changes
	if s.isLegacy() {
		// Another member may have started this group with the old program.
		next.getLegacyShard().StartReset(empty.Metadata.Version, descriptor)
		return next
	}
	next.raiseVersion(empty.Metadata.Version)
	next.raiseWriteIDFloor(empty.Metadata.WriteIDTime, true)
	return next
}

func (s *State) copySalvage() wire.Salvage {
	if s.salvage == nil {
		return wire.Salvage{}
	}
	return *s.salvage
}

// NeedsSalvage reports that a page, a value or a record in recent is still that of the reset's source.
func (s *State) NeedsSalvage() bool {
	generation := s.Epoch.GetGeneration()
	isOldPage := func(page *wire.Page) bool {
		return page.RecordCount > 0 && page.OldestEpoch.GetGeneration() < generation
	}
	isOldRecord := func(record *wire.Record) bool {
		return !record.IsTombstone && record.Version.GetGeneration() < generation
	}
	return s.copySalvage().HasResetSource && (slices.ContainsFunc(s.pages.Values(), isOldPage) || slices.ContainsFunc(s.recent.ListRecords(), isOldRecord))
}

// IsKeyLost reports whether key is in one of salvage.LostRanges.
func IsKeyLost(salvage wire.Salvage, key string) bool {
	return slices.ContainsFunc(salvage.LostRanges, func(lost wire.KeyRange) bool { return lost.ContainsKey(key) })
}

// applySwapToSalvage is the last check of swap, and records its lost ranges. It returns the records of merged that may
// leave recent: the tombstones of a lost range stay, because they keep the backup from recreating their keys.
func (s *State) applySwapToSalvage(swap *wire.Swap, merged []*wire.Record) (removable []*wire.Record, isAccepted bool) {
	salvage, isOfGeneration := s.copySalvage(), swap.Version.GetGeneration() == s.Metadata.Version.GetGeneration()
	if (swap.IsSalvage || salvage.KeepsRecords) && (!isOfGeneration || !s.IsRestoring()) {
		return nil, false
	}
	if swap.IsSalvage && len(swap.LostRanges) > 0 {
		salvage.LostRanges = slices.Concat(salvage.LostRanges, swap.LostRanges)
		s.salvage = new(salvage)
		s.imports.RecordRestore(s.Metadata.Version, true)
	}
	if !salvage.KeepsRecords {
		return merged, true
	}
	removable = slices.DeleteFunc(merged, func(record *wire.Record) bool { return record.IsTombstone && IsKeyLost(salvage, record.Key) })
	return removable, len(removable) == len(merged) || swap.IsSalvage || len(swap.ImportedKeys) > 0
}
