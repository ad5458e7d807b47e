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
	recorded, isRecorded := s.findFinalResult(write.ID, write.Record.Key, write.IDScope)
	hasFingerprint := isRecorded && (recorded.Status == wire.StatusApplied || recorded.Status == wire.StatusPreconditionFailed)
	switch {
	// This precedes the write ID, so that a revoked token cannot read a recorded result.
	case write.CatalogVersion < s.Metadata.CatalogVersion:
		result.Status = wire.StatusCatalogOutdated
	case hasFingerprint && recorded.Fingerprint != write.Fingerprint:
		result.Status = wire.StatusIDReused
	case isRecorded:
		result = wire.MergedResult{Status: recorded.Status, Version: recorded.Version}
	case s.IsRestoring():
		result.Status = wire.StatusRestoring
	case write.Record.Value != nil && write.Record.Value.Epoch < s.Watermark:
		result.Status = wire.StatusBelowWatermark
	case !s.recentQuota.hasRoom(token, s.recent.GetSize(), s.getRecentLimit()) || !s.results.HasRoomForWrite(token, write.IsIDOld):
		result.Status = wire.StatusFull
	default:
		isAdmitted = true
	}
	return result, isAdmitted
}

// GetRepeatResult returns the recorded result or the rejection of each write of command, and changes nothing. A write
// with neither gets StatusOutdated, so that its coordinator proposes it again.
func (s *State) GetRepeatResult(command *wire.Command) wire.Result {
	final := command.Body.(*wire.Write)
	getStatus := func(write wire.Write, token wire.TokenTag) wire.MergedResult {
		write.Record.Key = final.Record.Key
		if result, isAdmitted := s.admitWrite(&write, token); !isAdmitted && s.isAnswerFinal(write.ID) {
			return result
		}
		return wire.MergedResult{Status: wire.StatusOutdated}
	}
	finalResult := getStatus(*final, command.Token)
	result := wire.Result{Status: finalResult.Status, Version: finalResult.Version}
	for _, merged := range command.Merged {
		result.Merged = append(result.Merged, getStatus(merged.Write, merged.Token))
	}
	return result
}

// decideWrite applies an admitted write, and records its result. Without mayStore, a write that would store its value
// changes nothing.
func (s *State) decideWrite(write *wire.Write, token wire.TokenTag, mayStore bool, effect *Effect) wire.MergedResult {
	result, record := s.selectWriteResult(write), write.Record
	// A rejection is not recorded, because that would prolong the refusal of each identical request.
	if result.Status != wire.StatusApplied && result.Status != wire.StatusPreconditionFailed {
		return result
	}
	defer s.chargeToken(token, s.GetResultCount(), s.recent.GetSize())
	isSaved, isNewVersion := result.Status == wire.StatusApplied, result.Version > s.Metadata.Version
	switch record.Version = result.Version; {
	case !isSaved || !isNewVersion && !s.needsNewCopies(&record):
		effect.addSuperseded(&record)
	case !mayStore:
		return wire.MergedResult{Status: wire.StatusOutdated}
	case isNewVersion:
		s.Metadata.Version = result.Version
		effect.addSuperseded(s.recent.StoreRecord(&record))
		s.imports.RecordWrite(&record)
		s.updateKeyMarker(write)
	default:
		s.replaceCopies(&record, effect)
	}
	if isSaved {
		s.recordDeletionAfterReset(&record)
	}
	s.postponeCatchUp(write.RetainedUntil)
	recorded := newWriteResult(write.ID, record.Key, write.IDScope, write.IsIDOld)
	recorded.Fingerprint, recorded.Status, recorded.Version = write.Fingerprint, result.Status, result.Version
	s.recordWriteResult(recorded, token)
	return result
}

// selectWriteResult returns the result of an admitted write, and changes nothing.
func (s *State) selectWriteResult(write *wire.Write) wire.MergedResult {
	if identical, hasIdentical := s.findIdenticalWrite(write); hasIdentical {
		return s.selectRepeatedWriteResult(write, identical)
	}
	if !write.Condition.IsUnconditional() {
		if current, isKnown := s.findCurrentVersion(write); !isKnown {
			return wire.MergedResult{Status: wire.StatusOutdated}
		} else if !write.Condition.Accepts(current) {
			return wire.MergedResult{Status: wire.StatusPreconditionFailed}
		}
	}
	return wire.MergedResult{Version: s.Metadata.Version + 1}
}

// findCurrentVersion returns the version of the key of write, or zero if it is absent. Unless the key is in recent, that
// needs a lookup in its current page.
func (s *State) findCurrentVersion(write *wire.Write) (current wire.Version, isKnown bool) {
	if recent := s.FindRecent(write.Record.Key); recent != nil {
		return recent.GetLiveVersion(), true
	}
	return write.PageVersion, s.FindPage(write.Record.Key).Object.Seed == write.PageSeed
}

// addSuperseded adds the value of record, if there is a record and it has a reference.
func (e *Effect) addSuperseded(record *wire.Record) {
	if record != nil && record.Value != nil {
		e.Superseded = append(e.Superseded, record.Value)
	}
}
