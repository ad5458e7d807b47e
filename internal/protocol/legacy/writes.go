package legacy

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// applyWrites applies the merged writes that command.Write overwrites, then that write, and then the other merged ones.
func (s *Shard) applyWrites(command *logCommand) {
	final := command.Write
	isAdmitted := s.isWriteAdmitted(final, command.Token)
	_, hasIdentical := s.findIdenticalWrite(final)
	overwritesKey := isAdmitted && final.Condition.IsUnconditional() && !hasIdentical
	applyMerged := func(isOverwritten bool) {
		for _, merged := range command.Merged {
			write := &merged.Write
			write.Record.Key = final.Record.Key
			mayBeSameRequest := write.ID == final.ID || write.Fingerprint == final.Fingerprint && write.hasDerivedID()
			if isOverwritten == (overwritesKey && !mayBeSameRequest) && s.isWriteAdmitted(write, merged.Token) {
				s.decideWrite(write, merged.Token, isOverwritten)
			}
		}
	}
	if applyMerged(true); isAdmitted {
		s.decideWrite(final, command.Token, true)
	}
	applyMerged(false)
}

func (s *Shard) isWriteAdmitted(write *writeCommand, token wire.TokenTag) bool {
	isBelowWatermark := write.Record.Value != nil && write.Record.Value.Epoch < s.Watermark
	isOutdated := write.CatalogVersion < s.Metadata.CatalogVersion || isBelowWatermark
	hasRoom := s.HasRoomForRecord(token) && s.hasRoomForWriteResult(token, write.IsIDOld)
	return hasRoom && !isOutdated && !s.IsRestoring() && !s.hasWriteResult(write.ID, write.Record.Key, write.IDScope)
}

// decideWrite records the result of an admitted write. Without mayStore, a write that would succeed changes nothing.
func (s *Shard) decideWrite(write *writeCommand, token wire.TokenTag, mayStore bool) {
	defer s.ChargeToken(token, s.GetResultCount(), s.Recent.GetSize())
	identical, hasIdentical := s.findIdenticalWrite(write)
	current, isKnown := s.findCurrentVersion(write, identical, hasIdentical)
	if !isKnown {
		return
	}
	record := write.Record
	outcome := wire.WriteRecord{ID: getResultID(write.ID, record.Key, write.IDScope, write.IsIDOld), Fingerprint: write.Fingerprint, IDSalt: write.IDSalt}
	mayBeCopy := hasIdentical && !s.needsNewTombstone(write, identical, current) && !s.mayApplyLostCopy(write, current)
	switch {
	case !write.Condition.Accepts(current):
		if mayBeCopy && mayBeSaved(identical) {
			return
		}
		outcome.Status = wire.StatusPreconditionFailed
	case mayBeCopy:
		if !s.mayRepeatSuccess(write, identical) || !s.isKeyUnchanged(write, identical.Version, current) {
			return
		}
		if record.Version, outcome.Version = identical.Version, identical.Version; s.needsNewCopies(&record) {
			if !mayStore {
				return
			}
			s.replaceCopies(write, &record)
		}
	case !mayStore:
		return
	default:
		s.Metadata.Version++
		record.Version, outcome.Version = s.Metadata.Version, s.Metadata.Version
		s.Recent.StoreRecord(&record)
		s.retainTombstone(&record)
		s.updateKeyMarker(write)
	}
	s.postponeCatchUp(write.RetainedUntil)
	if s.StoreResult(outcome); outcome.Status == wire.StatusApplied {
		s.recordDeletionMarker(&record)
		s.recordGenerationMarker(write, outcome)
	}
}

// findCurrentVersion returns the key's version, or zero if it is absent. It fails if write needs a newer lookup.
func (s *Shard) findCurrentVersion(write *writeCommand, identical wire.WriteRecord, hasIdentical bool) (_ wire.Version, isKnown bool) {
	key := write.Record.Key
	if recent := s.Recent.FindRecord(key); recent != nil {
		return recent.GetLiveVersion(), true
	}
	switch {
	case s.FindPage(key).Object.Seed == write.PageSeed:
	case !write.Condition.IsUnconditional():
		return 0, false
	case hasIdentical:
		return identical.Version, s.hasKeyMarker(key, identical)
	}
	return write.PageVersion, true
}

func mayBeSaved(identical wire.WriteRecord) bool {
	return identical.Status == wire.StatusApplied || identical.Status == wire.StatusIDExpired
}

func (s *Shard) mayRepeatSuccess(write *writeCommand, identical wire.WriteRecord) bool {
	precedesImport := s.Imports.table != nil && identical.Version <= s.Imports.table.MaxStartVersion
	return identical.Status == wire.StatusApplied && write.Condition.IsUnconditional() && !precedesImport
}

func (s *Shard) isKeyUnchanged(write *writeCommand, version, current wire.Version) bool {
	if recent := s.Recent.FindRecord(write.Record.Key); recent != nil {
		return recent.Version == version
	}
	return current == version || current == 0 && write.Record.IsTombstone
}

func (s *Shard) needsNewTombstone(write *writeCommand, identical wire.WriteRecord, current wire.Version) bool {
	if !write.RenewsRecord || !write.Record.IsTombstone || !s.mayRepeatSuccess(write, identical) {
		return false
	}
	if recent := s.Recent.FindRecord(write.Record.Key); recent != nil {
		return write.RenewsTombstone && recent.IsTombstone && recent.Version != identical.Version
	}
	return s.isKeyUnchanged(write, identical.Version, current)
}

// mayApplyLostCopy reports whether write takes effect although a reset may have lost the result of its original.
func (s *Shard) mayApplyLostCopy(write *writeCommand, current wire.Version) bool {
	timestamp, key := write.ID.GetTimestamp(), write.Record.Key
	if timestamp >= s.Metadata.DerivedIDTime || timestamp < s.Metadata.StrictDerivedIDTime || !write.Condition.IsUnconditional() {
		return false
	}
	_, hasResult := s.findRecordedIdenticalResult(applyIDScope(write.ID, key, write.IDScope))
	_, isDeleted := s.GetResult(s.getDeletionMarkerID(key))
	return !hasResult && !isDeleted && current <= s.Metadata.OpeningVersion
}

func (s *Shard) needsNewCopies(record *wire.Record) bool {
	const minInterval = 3 * time.Second
	switch recent := s.Recent.FindRecord(record.Key); {
	case recent == nil:
		return !record.IsTombstone
	case recent.Value == nil || record.Value == nil:
		return recent.Value != nil
	default:
		return record.Value.PlacedAt.ToTime().Sub(recent.Value.PlacedAt.ToTime()).Abs() >= minInterval
	}
}

func (s *Shard) replaceCopies(write *writeCommand, record *wire.Record) {
	if previous := s.Recent.StoreRecord(record); !write.RenewsRecord || previous != nil && isStoredInPage(record) {
		row := *s.FindPage(record.Key)
		row.Revision++
		s.StorePage(&row)
	}
}

// applyCancel returns false if the shard has no room for the result.
func (s *Shard) applyCancel(cancel *cancelCommand, token wire.TokenTag) (hasResult bool) {
	if s.hasWriteResult(cancel.ID, cancel.Key, cancel.IDScope) {
		return true
	}
	if !s.hasRoomForWriteResult(token, cancel.IsIDOld) {
		return false
	}
	s.postponeCatchUp(cancel.RetainedUntil)
	s.StoreResult(wire.WriteRecord{ID: getResultID(cancel.ID, cancel.Key, cancel.IDScope, cancel.IsIDOld), Status: s.selectCancelStatus(cancel)})
	return true
}

// selectCancelStatus ends a derived ID as expired if a copy of its request may be saved under another ID.
func (s *Shard) selectCancelStatus(cancel *cancelCommand) wire.Status {
	if !mayBeDerived(cancel.ID) {
		return wire.StatusCancelled
	}
	identical, isFound := s.findIdenticalResult(applyIDScope(cancel.ID, cancel.Key, cancel.IDScope))
	switch {
	case cancel.IDScope != 0 && cancel.ID.GetTimestamp().Add(-derivedIDInterval) < s.Metadata.WriteIDTime,
		isFound && identical.Status == wire.StatusIDExpired,
		isFound && identical.Status == wire.StatusApplied && isDerivedFrom(cancel.ID, cancel.Key, identical.Fingerprint):
		return wire.StatusIDExpired
	}
	return wire.StatusCancelled
}

func (s *Shard) postponeCatchUp(until wire.Timestamp) {
	if until != 0 {
		s.Metadata.CatchUpTime = until
	}
}
