package index

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// minCopyReplacementInterval keeps a stream of identical requests from superseding each reference before a reader has fetched it.
const minCopyReplacementInterval = 3 * time.Second

// needsNewCopies reports whether the key of record, which repeats its current value, depends on copies that may be blocked or lost.
func (s *State) needsNewCopies(record *wire.Record) bool {
	recent := s.FindRecent(record.Key)
	if recent == nil {
		return !record.IsTombstone
	}
	return recent.Value != nil && (record.Value == nil || record.Value.PlacedAt.ToTime().Sub(recent.Value.PlacedAt.ToTime()).Abs() >= minCopyReplacementInterval)
}

// replaceCopies stores record at the key's current version. A swap with the superseded reference must not remove record
// from recent. Before wire.SafetyFormat, isRecordMerged cannot tell that for a small value, so a new revision rejects the swap.
func (s *State) replaceCopies(record *wire.Record, effect *Effect) {
	previous := s.recent.StoreRecord(record)
	effect.addSuperseded(previous)
	if previous != nil && s.Metadata.Format < wire.SafetyFormat && record.Value == nil && GetFreshValueSize(record) == 0 {
		page := *s.FindPage(record.Key)
		page.Revision++
		s.storePage(&page)
	}
}

// GetSeedPrefix returns the element of wire.Swap.MergedSeedPrefixes for value.
func GetSeedPrefix(value *wire.Reference) uint64 { return binary.BigEndian.Uint64(value.Seed[:]) }

// isRecordMerged reports whether the new pages of swap replace record, which is in recent.
func (s *State) isRecordMerged(record *wire.Record, swap *wire.Swap) bool {
	if record.Version > swap.Version {
		return false
	}
	isListed := GetFreshValueSize(record) == 0
	if record.Value != nil {
		_, isListed = slices.BinarySearch(swap.MergedSeedPrefixes, GetSeedPrefix(record.Value))
	} else if isListed && !record.IsTombstone && s.Metadata.Format >= wire.SafetyFormat {
		_, isListed = slices.BinarySearch(swap.InlineVersions, record.Version)
	}
	return isListed || slices.Contains(swap.FreshVersions, record.Version)
}
