package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// applyWrites applies final, the body of command, and the writes that were merged with it. A merged write lacks its value, so it is
// stored only if final is certain to overwrite it within this entry, and no read can observe it.
func (s *State) applyWrites(final *wire.Write, command *wire.Command, effect *Effect) {
	result, isAdmitted := s.admitWrite(final, command.Token)
	overwritesKey := false
	if len(command.Merged) > 0 {
		_, hasIdentical := s.findIdenticalWrite(final)
		overwritesKey = isAdmitted && final.Condition.IsUnconditional() && !hasIdentical
		effect.Result.Merged = make([]wire.MergedResult, len(command.Merged))
	}
	applyMerged := func(isOverwritten bool) {
		for index := range command.Merged {
			merged := &command.Merged[index]
			if isOverwritten != (overwritesKey && !mayBeSameRequest(final, &merged.Write)) {
				continue
			}
			merged.Write.Record.Key = final.Record.Key
			mergedResult, isNew := s.admitWrite(&merged.Write, merged.Token)
			if isNew {
				mergedResult = s.decideWrite(&merged.Write, merged.Token, isOverwritten, effect)
			}
			effect.Result.Merged[index] = mergedResult
		}
	}
	applyMerged(true)
	if isAdmitted {
		result = s.decideWrite(final, command.Token, true, effect)
	}
	applyMerged(false)
	effect.Result.Status, effect.Result.Version = result.Status, result.Version
}

// admitWrite returns the recorded result or the rejection of write, or reports that it has neither.
func (s *State) admitWrite(write *wire.Write, token wire.TokenTag) (result wire.MergedResult, isAdmitted bool) {
	recorded, isRecorded := s.findWriteResult(write.ID, write.Record.Key, write.IDScope)
	hasFingerprint := isRecorded && (recorded.Status == wire.StatusApplied || recorded.Status == wire.StatusPreconditionFailed)
	switch {
	// This precedes the write ID, so that a revoked token cannot read a recorded result.
	case write.CatalogVersion < s.Metadata.CatalogVersion:
		result.Status = wire.StatusCatalogOutdated
	case hasFingerprint && (recorded.Fingerprint != write.Fingerprint || write.IDSalt != 0 && write.IDSalt != recorded.IDSalt):
		result.Status = wire.StatusIDReused
	case isRecorded:
		result = wire.MergedResult{Status: recorded.Status, Version: recorded.Version}
	case s.IsRestoring():
		result.Status = wire.StatusRestoring
	case write.Record.Value != nil && write.Record.Value.Epoch < s.Watermark:
		result.Status = wire.StatusBelowWatermark
	case !s.recentQuota.hasRoom(token, s.recentSize, MaxRecentSize) || !s.hasRoomForResult(token):
		result.Status = wire.StatusFull
	case write.IsIDOld && !s.hasRoomForLateResult():
		result.Status = wire.StatusFull
	default:
		isAdmitted = true
	}
	return result, isAdmitted
}

// decideWrite evaluates the condition of an admitted write, and records its result. Without mayStore, a write that
// would succeed changes nothing.
func (s *State) decideWrite(write *wire.Write, token wire.TokenTag, mayStore bool, effect *Effect) wire.MergedResult {
	defer s.chargeToken(token, s.GetResultCount(), s.recentSize)
	record, current := write.Record, write.PageVersion
	identical, hasIdentical := s.findIdenticalWrite(write)
	if recent := s.FindRecent(record.Key); recent != nil {
		current = recent.GetLiveVersion()
	} else if !write.Condition.IsUnconditional() && s.FindPage(record.Key).Object.Seed != write.PageSeed {
		return wire.MergedResult{Status: wire.StatusOutdated}
	} else if hasIdentical && s.FindPage(record.Key).Object.Seed != write.PageSeed {
		if !s.hasKeyMarker(record.Key, identical) {
			return wire.MergedResult{Status: wire.StatusLookupRequired}
		}
		current = identical.Version
	}
	outcome := wire.WriteRecord{ID: getResultID(write), Fingerprint: write.Fingerprint, IDSalt: write.IDSalt}
	switch {
	case hasIdentical && !s.needsNewTombstone(write, identical, current) && !s.mayApplyLostCopy(write, current):
		result := s.decideIdenticalWrite(write, identical, current)
		// A recorded refusal would prolong the refusal of each retry.
		if result.Status == wire.StatusConflictOrCopy || result.Status == wire.StatusIDRequired {
			return result
		}
		outcome.Status, outcome.Version = result.Status, result.Version
		switch record.Version = result.Version; {
		case result.Status != wire.StatusApplied || !s.needsNewCopies(&record):
			effect.addSuperseded(&record)
		case !mayStore:
			return wire.MergedResult{Status: wire.StatusOutdated}
		default:
			s.replaceCopies(&record, effect)
		}
	case !write.Condition.Accepts(current):
		outcome.Status = wire.StatusPreconditionFailed
		effect.addSuperseded(&record)
	case !mayStore:
		return wire.MergedResult{Status: wire.StatusOutdated}
	default:
		s.Metadata.Version++
		record.Version, outcome.Version = s.Metadata.Version, s.Metadata.Version
		effect.addSuperseded(s.storeRecord(&record))
		s.imports.RecordWrite(&record)
		s.updateKeyMarker(write)
	}
	s.postponeCatchUp(write.RetainedUntil)
	if s.recordResult(outcome); outcome.Status == wire.StatusApplied {
		s.recordDeletionAfterReset(&record)
		s.recordGenerationMarker(outcome)
	}
	return wire.MergedResult{Status: outcome.Status, Version: outcome.Version}
}

// addSuperseded adds the value of record, if there is a record and it has a reference.
func (e *Effect) addSuperseded(record *wire.Record) {
	if record != nil && record.Value != nil {
		e.Superseded = append(e.Superseded, record.Value)
	}
}
