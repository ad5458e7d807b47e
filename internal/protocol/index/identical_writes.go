package index

import (
	"bytes"

	"github.com/jorvik-press/shiftkv/internal/protocol/legacy"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A shard cannot distinguish a new request without a write ID from a proxy's copy of an earlier one, and a copy may arrive
// before its original. So once such a request has a result, an identical one changes no value, and gets only an answer
// that is true in both cases. Any result of the identical requests stands for all, because none contradicts another.
// See journal/writes-without-an-id.md.

// selectRepeatedWriteResult is selectWriteResult for a write that may be a copy of the request with the result identical.
func (s *State) selectRepeatedWriteResult(write *wire.Write, identical wire.WriteRecord) wire.MergedResult {
	current, isKnown := s.findCurrentVersion(write)
	if !write.Condition.IsUnconditional() {
		return wire.MergedResult{Status: selectRepeatedConditionStatus(write.Condition, identical, current, isKnown)}
	}
	// An import that started after identical.Version would overwrite that version, and so undo a new request.
	maySucceedAgain := identical.Status == wire.StatusApplied && !s.imports.MayOverwrite(identical.Version)
	isUnchanged := isKnown && current == identical.Version || s.isLastChange(write.Record.Key, identical.Version)
	// The feed lists identical.Version under its own token, so undoing that token would also revert another one's write.
	// The results of earlier formats have no token, and are in no feed.
	mayShareVersion := !identical.ID.IsDerived() || wire.HaveSameToken(identical.Fingerprint, write.Fingerprint)
	switch {
	case maySucceedAgain && isUnchanged && mayShareVersion:
		return wire.MergedResult{Version: identical.Version}
	case !isKnown:
		return wire.MergedResult{Status: wire.StatusLookupRequired}
	case maySucceedAgain && write.Record.IsTombstone && current == 0:
		// The key stays absent. It may have had later versions, so the earlier one would be out of order.
		return wire.MergedResult{Version: s.Metadata.Version + 1}
	case s.mayApplyLostCopy(write, current):
		return wire.MergedResult{Version: s.Metadata.Version + 1}
	default:
		return wire.MergedResult{Status: wire.StatusIDRequired}
	}
}

// selectRepeatedConditionStatus never saves a write: only one of two requests may succeed, and a copy of one that has
// failed must not become visible.
func selectRepeatedConditionStatus(condition wire.Condition, identical wire.WriteRecord, current wire.Version, isKnown bool) wire.Status {
	switch {
	case !isKnown:
		return wire.StatusOutdated
	case condition.Accepts(current):
		return wire.StatusIDRequired
	case mayBeSaved(identical):
		return wire.StatusConflictOrCopy
	default:
		return wire.StatusPreconditionFailed
	}
}

// mayBeSameRequest reports whether a result of other would decide write.
func mayBeSameRequest(write, other *wire.Write) bool {
	return other.ID == write.ID || write.ID.IsIdenticalRequest(other.ID)
}

// findIdenticalWrite returns the result of a request of which write may be a copy, or the original. The result is
// expired if a reset or a correction of the write ID floor may have lost one.
func (s *State) findIdenticalWrite(write *wire.Write) (identical wire.WriteRecord, isFound bool) {
	if !write.ID.IsDerived() {
		return identical, false
	}
	if s.mayPrecedeCorrection(write) {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	identical, isFound = s.findIdenticalResult(applyIDScope(write.ID, write.Record.Key, write.IDScope))
	if !isFound && write.ID.GetTimestamp() < s.Metadata.DerivedIDTime {
		return wire.WriteRecord{Status: wire.StatusIDExpired}, true
	}
	return identical, isFound
}

// findIdenticalResult returns a result with the request hash of the scoped id, from the newest interval that has one.
func (s *State) findIdenticalResult(id wire.WriteID) (identical wire.WriteRecord, isFound bool) {
	const window = DefaultResultRetention + wire.DerivedIDInterval
	pivot, oldest, newest := id, max(id.GetTimestamp().Add(-window), s.Metadata.WriteIDTime), s.results.GetNewestID().GetTimestamp()
	clear(pivot[wire.DerivedIDPrefixSize:])
	for timestamp := id.GetTimestamp().Add(window); timestamp >= oldest && !isFound; timestamp = timestamp.Add(-wire.DerivedIDInterval) {
		if pivot = pivot.WithTimestamp(timestamp); timestamp <= newest {
			identical, isFound = s.findResultWithPrefix(pivot)
		}
		if !isFound && timestamp <= s.Metadata.LegacyDerivedIDTime {
			identical, isFound = s.findResultWithPrefix(legacy.DowngradeDerivedID(pivot))
		}
	}
	return identical, isFound
}

// findResultWithPrefix returns a result whose ID is pivot with any nonce.
func (s *State) findResultWithPrefix(pivot wire.WriteID) (result wire.WriteRecord, isFound bool) {
	s.results.AscendRecords(pivot, func(record wire.WriteRecord) bool {
		result, isFound = record, bytes.HasPrefix(record.ID[:], pivot[:wire.DerivedIDPrefixSize])
		return false
	})
	return result, isFound
}

// mayBeSaved reports whether the requests for which identical stands may have changed their key.
func mayBeSaved(identical wire.WriteRecord) bool {
	return identical.Status == wire.StatusApplied || identical.Status == wire.StatusIDExpired
}

// cancelLegacyCopies returns the status of a cancel whose ID has no result. If an earlier format has derived and returned
// that ID, a proxy's copy of its request may be saved under another one. Otherwise no later copy may be.
func (s *State) cancelLegacyCopies(cancel *wire.Cancel, hasRoom bool) wire.Status {
	derivedID, isOld := legacy.UpgradeDerivedID(cancel.ID)
	if !isOld || cancel.Key == "" {
		return wire.StatusCancelled
	}
	record := newWriteResult(derivedID, cancel.Key, cancel.IDScope, cancel.IsIDOld)
	identical, isFound := s.findIdenticalResult(applyIDScope(derivedID, cancel.Key, cancel.IDScope))
	if isFound && mayBeSaved(identical) {
		return wire.StatusIDExpired
	}
	if record.Status = wire.StatusCancelled; !isFound && hasRoom {
		s.recordResult(record)
	}
	return wire.StatusCancelled
}

// renewDerivedResults copies the newest result of each request without an ID from below the write ID floor into the
// floor's interval. A floor that jumps would otherwise let a copy of such a request pass as a new one.
func (s *State) renewDerivedResults() {
	floor, previous := wire.WriteID{}.WithTimestamp(s.Metadata.WriteIDTime), s.results.Clone()
	previous.DescendRecords(floor, func(record wire.WriteRecord) bool {
		if id, isOld := legacy.UpgradeDerivedID(record.ID); isOld && id.GetTimestamp() <= s.Metadata.LegacyDerivedIDTime {
			record.ID = id
		}
		if record.ID.IsDerived() {
			record.ID = record.ID.WithTimestamp(floor.GetIntervalEnd())
			if _, isFound := s.findIdenticalResult(record.ID); !isFound {
				s.recordResult(record)
			}
		}
		return true
	})
}
