package legacy

import (
	"encoding/binary"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// applySwapOnce records the result of a swap that imports keys, and returns the range of its pages if it is applied.
func (s *Shard) applySwapOnce(swap *swapCommand, token wire.TokenTag) (imported *wire.KeyRange) {
	if len(swap.NewPages) == 0 || len(swap.OldSeeds) == 0 {
		return nil
	}
	if len(swap.ImportedKeys) == 0 {
		s.applySwap(swap)
		return nil
	}
	swapID := scopeWriteID(swap.ImportID, string(swap.NewPages[0].Object.Seed[:]))
	_, isDuplicate := s.findResult(swapID)
	_, isCancelled := s.findResult(scopeWriteID(swap.ImportID, ""))
	// An import of format 1 has no token, and had no limit.
	isFull := token != 0 && !s.HasRoomForResult(token)
	if isDuplicate || isCancelled || isFull || s.isSwapOfEndedRun(swap) {
		return nil
	}
	status := s.applySwap(swap)
	if s.StoreResult(wire.WriteRecord{ID: swapID, Status: status}); status != wire.StatusApplied {
		return nil
	}
	_, end := s.GetPageRun(swap.NewPages[0].Start, len(swap.NewPages))
	return &wire.KeyRange{Start: swap.NewPages[0].Start, End: end}
}

func (s *Shard) applySwap(swap *swapCommand) wire.Status {
	start := swap.NewPages[0].Start
	oldPages, end := s.GetPageRun(start, len(swap.OldSeeds))
	switch {
	case len(oldPages) == 0 || oldPages[0].Start != start:
		return wire.StatusOutdated
	case oldPages[0].Object.Seed == swap.NewPages[0].Object.Seed:
		return wire.StatusApplied
	}
	if status := s.checkSwap(swap, oldPages); status != wire.StatusApplied {
		return status
	}
	var merged []*wire.Record
	hasConflict := false
	s.Recent.VisitRecords(start, end, func(record *wire.Record) {
		if swap.replacesRecord(record) {
			merged = append(merged, record)
		} else {
			hasConflict = hasConflict || slices.Contains(swap.ImportedKeys, wire.HashKey(record.Key))
		}
	})
	if hasConflict {
		return wire.StatusOutdated
	}
	merged, isAccepted := s.applySwapToSalvage(swap, merged)
	if !isAccepted {
		return wire.StatusOutdated
	}
	for _, record := range merged {
		s.Recent.DeleteRecord(record)
	}
	for _, row := range oldPages {
		s.DeletePage(&row)
	}
	for _, row := range swap.NewPages {
		s.StorePage(&row)
	}
	if len(swap.ImportedKeys) > 0 {
		s.recordImportedKeys(swap)
	}
	return wire.StatusApplied
}

func (s *Shard) checkSwap(swap *swapCommand, oldPages []wire.Page) wire.Status {
	var seeds []wire.Seed
	var revisionSum uint32
	for _, row := range oldPages {
		seeds, revisionSum = append(seeds, row.Object.Seed), revisionSum+row.Revision
	}
	switch isImport := len(swap.ImportedKeys) > 0; {
	case !slices.Equal(seeds, swap.OldSeeds) || revisionSum != swap.OldRevisionSum:
		return wire.StatusOutdated
	case slices.ContainsFunc(swap.NewPages, func(row wire.Page) bool { return row.RecordCount > 0 && row.OldestEpoch < s.Watermark }):
		return wire.StatusBelowWatermark
	case (isImport || swap.CatalogVersion != 0) && swap.CatalogVersion < s.Metadata.CatalogVersion:
		return wire.StatusCatalogOutdated
	case isImport && swap.Version.GetGeneration() < s.Metadata.RestoringGeneration:
		return wire.StatusOutdated
	}
	return wire.StatusApplied
}

// replacesRecord reports whether the new pages replace record, which is in recent.
func (swap *swapCommand) replacesRecord(record *wire.Record) bool {
	switch {
	case record.Version > swap.Version:
		return false
	case !swap.ListsMergedValues || isStoredInPage(record) || slices.Contains(swap.FreshVersions, record.Version):
		return true
	}
	return record.Value != nil && slices.Contains(swap.MergedSeedPrefixes, binary.BigEndian.Uint64(record.Value.Seed[:]))
}

// isStoredInPage reports that record has neither a reference nor a fresh value.
func isStoredInPage(record *wire.Record) bool {
	const maxInlineValueSize = 128
	return record.Value == nil && len(record.Inline) <= maxInlineValueSize
}

// applySwapToSalvage records the lost ranges of swap, and returns the records of merged that leave recent.
func (s *Shard) applySwapToSalvage(swap *swapCommand, merged []*wire.Record) (removable []*wire.Record, isAccepted bool) {
	salvage, isOfRestore := s.GetSalvage(), s.IsRestoring() && swap.Version.GetGeneration() == s.Metadata.Version.GetGeneration()
	if (swap.IsSalvage || salvage.KeepsRecords) && !isOfRestore {
		return nil, false
	}
	if swap.IsSalvage && len(swap.LostRanges) > 0 {
		salvage.LostRanges = slices.Concat(salvage.LostRanges, swap.LostRanges)
		if s.SetSalvage(new(salvage)); s.Imports.table != nil {
			table := s.copyImportTable()
			table.MinStartVersion = s.Metadata.Version
			s.Imports.storeTable(table)
		}
	}
	removable = slices.DeleteFunc(merged, func(record *wire.Record) bool {
		isLost := slices.ContainsFunc(salvage.LostRanges, func(lost wire.KeyRange) bool { return lost.ContainsKey(record.Key) })
		return salvage.KeepsRecords && record.IsTombstone && isLost
	})
	return removable, len(removable) == len(merged) || swap.IsSalvage || len(swap.ImportedKeys) > 0
}

func (s *Shard) recordImportedKeys(swap *swapCommand) {
	if swap.ImportRun != (importRunID{}) {
		s.Metadata.Version++
	}
	s.Metadata.Version = max(s.Metadata.Version, swap.Version+1)
	s.recordImportSwap(swap)
	for _, hash := range swap.ImportedKeys {
		s.deleteKeyMarker(hash)
	}
}
