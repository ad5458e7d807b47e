package index

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// findIdenticalResult is findRecordedIdenticalResult, but returns an expired result if a reset may have lost one.
func (s *State) findIdenticalResult(id wire.WriteID) (identical wire.WriteRecord, isFound bool) {
	if identical, isFound = s.findRecordedIdenticalResult(id); !isFound && id.GetTimestamp() < s.Metadata.DerivedIDTime {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	return identical, isFound
}

// findRecordedIdenticalResult returns a result, from the newest interval that has one, of a derived ID with the same hash as the scoped id.
// Any such result stands for all, because decideIdenticalWrite and selectCancelStatus record none that contradicts another.
func (s *State) findRecordedIdenticalResult(id wire.WriteID) (identical wire.WriteRecord, isFound bool) {
	const window = DefaultResultRetention + wire.DerivedIDInterval
	newest, hasResults := s.results.Max()
	if !hasResults {
		return identical, false
	}
	pivot, oldest := id, max(id.GetTimestamp().Add(-window), s.Metadata.WriteIDTime)
	clear(pivot[wire.DerivedIDPrefixSize:])
	for timestamp := id.GetTimestamp().Add(window); timestamp >= oldest && !isFound; timestamp = timestamp.Add(-wire.DerivedIDInterval) {
		if pivot = pivot.WithTimestamp(timestamp); timestamp <= newest.ID.GetTimestamp() {
			s.results.Ascend(wire.WriteRecord{ID: pivot}, func(record wire.WriteRecord) bool {
				identical, isFound = record, bytes.HasPrefix(record.ID[:], pivot[:wire.DerivedIDPrefixSize])
				return false
			})
		}
	}
	return identical, isFound
}

// renewDerivedResults copies the newest result of each request without an ID from below the write ID floor into the
// floor's interval. A floor that jumps would otherwise let a copy of such a request pass as a new one.
func (s *State) renewDerivedResults() {
	floor := wire.WriteID{}.WithTimestamp(s.Metadata.WriteIDTime)
	s.results.Copy().Descend(wire.WriteRecord{ID: floor}, func(record wire.WriteRecord) bool {
		if record.ID.MayBeDerived() {
			record.ID = record.ID.WithTimestamp(floor.GetIntervalEnd())
			if _, isFound := s.findRecordedIdenticalResult(record.ID); !isFound {
				s.recordResult(record)
			}
		}
		return true
	})
}

// findIdenticalWrite returns the result of a request of which write may be a resent copy, or the original.
func (s *State) findIdenticalWrite(write *wire.Write) (identical wire.WriteRecord, isFound bool) {
	if !write.ID.IsDerivedFrom(write.Record.Key, write.Fingerprint) {
		return identical, false
	}
	return s.findIdenticalResult(applyIDScope(write.ID, write.Record.Key, write.IDScope))
}

// mayBeSameRequest reports whether a result of other would decide write.
func mayBeSameRequest(write, other *wire.Write) bool {
	return other.ID == write.ID || other.Fingerprint == write.Fingerprint && other.ID.IsDerivedFrom(write.Record.Key, write.Fingerprint)
}

// decideIdenticalWrite stores nothing, and returns a result that is true whether write is a copy of the identical request or
// a new request. current is the key's version, or zero if it is absent.
func (s *State) decideIdenticalWrite(write *wire.Write, identical wire.WriteRecord, current wire.Version) wire.MergedResult {
	switch {
	case !write.Condition.Accepts(current) && mayBeSaved(identical):
		return wire.MergedResult{Status: wire.StatusConflictOrCopy}
	case !write.Condition.Accepts(current):
		return wire.MergedResult{Status: wire.StatusPreconditionFailed}
	case s.mayRepeatSuccess(write, identical) && s.isKeyUnchanged(write, identical.Version, current):
		return wire.MergedResult{Version: identical.Version}
	default:
		return wire.MergedResult{Status: wire.StatusIDRequired}
	}
}

// mayRepeatSuccess reports whether write may succeed after identical, if the key is unchanged. Of two conditional requests
// only one may succeed. An import that started after identical.Version would overwrite it.
func (s *State) mayRepeatSuccess(write *wire.Write, identical wire.WriteRecord) bool {
	return identical.Status == wire.StatusApplied && write.Condition.IsUnconditional() && !s.imports.MayOverwrite(identical.Version)
}

// isKeyUnchanged reports whether the key still has the record that an identical write stored as version.
func (s *State) isKeyUnchanged(write *wire.Write, version, current wire.Version) bool {
	if recent := s.FindRecent(write.Record.Key); recent != nil {
		return recent.Version == version
	}
	// A flush drops tombstones.
	return current == version || current == 0 && write.Record.IsTombstone
}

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
// from recent, so a new revision rejects that swap where isRecordMerged cannot tell.
func (s *State) replaceCopies(record *wire.Record, effect *Effect) {
	previous := s.storeRecord(record)
	effect.addSuperseded(previous)
	if previous != nil && record.Value == nil && GetFreshValueSize(record) == 0 {
		page := *s.FindPage(record.Key)
		page.Revision++
		s.storePage(&page)
	}
}

// GetSeedPrefix returns the element of wire.Swap.MergedSeedPrefixes for value.
func GetSeedPrefix(value *wire.Reference) uint64 { return binary.BigEndian.Uint64(value.Seed[:]) }

// isRecordMerged reports whether the new pages of swap replace record, which is in recent.
func isRecordMerged(record *wire.Record, swap *wire.Swap) bool {
	if record.Version > swap.Version {
		return false
	}
	isListed := record.Value == nil && GetFreshValueSize(record) == 0
	if !isListed && record.Value != nil {
		_, isListed = slices.BinarySearch(swap.MergedSeedPrefixes, GetSeedPrefix(record.Value))
	}
	return isListed || slices.Contains(swap.FreshVersions, record.Version)
}

// needsNewTombstone reports whether write repeats a delete whose tombstone was flushed, or replaced by another one. The key
// is absent, but it may have had later versions, so the version of the identical request would be out of order.
func (s *State) needsNewTombstone(write *wire.Write, identical wire.WriteRecord, current wire.Version) bool {
	if !write.Record.IsTombstone || !s.mayRepeatSuccess(write, identical) {
		return false
	}
	if recent := s.FindRecent(write.Record.Key); recent != nil {
		return recent.IsTombstone && recent.Version != identical.Version
	}
	return s.isKeyUnchanged(write, identical.Version, current)
}

func mayBeSaved(identical wire.WriteRecord) bool {
	return identical.Status == wire.StatusApplied || identical.Status == wire.StatusIDExpired
}

// selectCancelStatus ends a derived ID as expired instead of failed if a copy of its request may be saved under another ID.
func (s *State) selectCancelStatus(cancel *wire.Cancel) wire.Status {
	if !cancel.ID.MayBeDerived() {
		return wire.StatusCancelled
	}
	// A restore within the ID's interval may have dropped its result. A command of format 2 has no scope.
	if cancel.IDScope != 0 && cancel.ID.GetTimestamp().Add(-wire.DerivedIDInterval) < s.Metadata.WriteIDTime {
		return wire.StatusIDExpired
	}
	identical, isFound := s.findIdenticalResult(applyIDScope(cancel.ID, cancel.Key, cancel.IDScope))
	if isFound && mayBeSaved(identical) && (identical.Status != wire.StatusApplied || cancel.ID.IsDerivedFrom(cancel.Key, identical.Fingerprint)) {
		return wire.StatusIDExpired
	}
	return wire.StatusCancelled
}
