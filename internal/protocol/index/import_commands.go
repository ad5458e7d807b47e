package index

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// Whatever ends a run also gives its ID a result, which lasts until that ID expires. A start needs an ID without
// either, so no delayed or duplicated start reopens a run. A reset loses both the runs and the results, but expires the IDs.

func (s *State) applyImportCommand(command *wire.ImportCommand, token wire.TokenTag) wire.Result {
	if command.WritesKeys {
		s.imports.RecordChanges(command.ID, token, wire.ImportWroteKeys)
	}
	switch {
	case command.Action == wire.ImportCancelAttempts:
		return s.cancelAttempts(command.ID, command.PreviousIDs, token)
	case command.Action == wire.ImportAbort:
		return s.abortImport(command, token)
	case command.Action == wire.ImportSuspend:
		// It succeeds without the run too, because a shard that lacks it accepts no swap.
		s.imports.RaiseMinFence(command.ID, command.Fence+1)
		run, _ := s.renewImport(command.ID)
		return newRunResult(run, wire.StatusApplied)
	case s.IsRestoring():
		// The version counter and the keys of every run may still change.
		return wire.Result{Status: wire.StatusRestoring}
	case command.Job != "" && !s.imports.ExtendJob(command.ID, command.Job, command.Scope):
		return wire.Result{Status: wire.StatusImportEnded}
	}
	switch now := s.Metadata.WriteIDTime; command.Action {
	case wire.ImportRetainTombstones:
		s.imports.RetainTombstones(s.Metadata.Version, now, now.Add(ImportRunTimeout))
		return wire.Result{Version: s.Metadata.Version}
	case wire.ImportStart:
		if _, status := s.imports.FindRun(command.ID); status == wire.StatusImportUnknown {
			if status = s.startImport(command, token); status != wire.StatusApplied {
				return wire.Result{Status: status}
			}
		}
		return newRunResult(s.renewImport(command.ID))
	case wire.ImportResume:
		s.imports.ResumeRun(command.ID)
		s.imports.RaiseMinFence(command.ID, command.Fence)
		s.renewImport(command.ID)
		return newRunResult(s.imports.FindRunAtFence(command.ID, command.Fence))
	case wire.ImportRenew:
		return checkStoredKeys(s.renewImport(command.ID))
	case wire.ImportFinish:
		result := checkStoredKeys(s.renewImport(command.ID))
		if run, wasOpen := s.imports.RemoveRun(command.ID); wasOpen {
			s.recordEndedImport(run)
			s.imports.AddFinishedRun(run)
		}
		return result
	default:
		return wire.Result{Status: wire.StatusMalformed}
	}
}

func newRunResult(run wire.ImportRun, status wire.Status) wire.Result {
	return wire.Result{Status: status, Version: run.StartVersion, ImportCounts: &run.Counts}
}

// checkStoredKeys fails only if the keys that run has stored may be lost, whether or not it can store more.
func checkStoredKeys(run wire.ImportRun, status wire.Status) wire.Result {
	if status != wire.StatusImportUnknown && status != wire.StatusImportReverted {
		status = wire.StatusApplied
	}
	return newRunResult(run, status)
}

func (s *State) renewImport(id wire.WriteID) (wire.ImportRun, wire.Status) {
	s.imports.RenewRun(id, wire.ImportCounts{}, s.Metadata.WriteIDTime)
	return s.imports.FindRun(id)
}

// startImport creates the run of command, which the table lacks.
func (s *State) startImport(command *wire.ImportCommand, token wire.TokenTag) wire.Status {
	switch recorded, hasResult := s.findResult(scopeWriteID(command.ID, "")); {
	case recorded.Status == wire.StatusIDExpired:
		return wire.StatusIDExpired
	case hasResult || s.hasLaterAttempt(command):
		return wire.StatusImportEnded
	case !s.results.HasRoom(token):
		return wire.StatusFull
	}
	counter, now := s.Metadata.Version, s.Metadata.WriteIDTime
	run := wire.ImportRun{ID: command.ID, Token: token, StartVersion: counter, IsTransient: command.IsTransient, Job: command.Job, Scope: command.Scope}
	for _, id := range command.PreviousIDs {
		previous, wasOpen := s.endImport(id)
		switch recorded, _ := s.findResult(scopeWriteID(id, "")); {
		case wasOpen:
			run.StartVersion = min(run.StartVersion, previous.StartVersion)
		case recorded.Status == wire.StatusIDExpired:
			return wire.StatusIDExpired
		case recorded.Version != 0:
			run.StartVersion = min(run.StartVersion, recorded.Version)
		}
	}
	if command.MaxVersion != 0 {
		run.StartVersion = min(run.StartVersion, command.MaxVersion)
		s.imports.RetainTombstones(counter, now, now.Add(ImportRunTimeout))
	}
	status := s.imports.AddRun(run, counter, now)
	if status == wire.StatusApplied {
		s.recordAttempt(command)
	}
	return status
}

// abortImport returns the start version and the counts of a run that was open.
func (s *State) abortImport(command *wire.ImportCommand, token wire.TokenTag) wire.Result {
	if run, wasOpen := s.endImport(command.ID); wasOpen {
		// Without this record, a repetition would be a new job.
		if run.Job != "" && run.Job != command.Job {
			run.Job += wire.AbortedJobSuffix
			s.imports.AddFinishedRun(run)
		}
		return newRunResult(run, wire.StatusApplied)
	}
	// The start may still be on its way.
	if result := s.applyCancel(&wire.Cancel{ID: command.ID}, token); result.Status == wire.StatusFull {
		return result
	}
	return wire.Result{}
}

func (s *State) endImport(id wire.WriteID) (run wire.ImportRun, wasOpen bool) {
	if run, wasOpen = s.imports.RemoveRun(id); wasOpen {
		s.recordEndedImport(run)
	}
	return run, wasOpen
}

// recordEndedImport needs no room for the result, because startImport has checked that, and open runs are few.
func (s *State) recordEndedImport(run wire.ImportRun) {
	id := scopeWriteID(run.ID, "")
	if _, hasResult := s.findResult(id); !hasResult {
		s.recordResult(wire.WriteRecord{ID: id, Status: wire.StatusCancelled, Version: run.StartVersion})
	}
}

// applyFloorsToImports follows each change of the write ID floor, and the start of a restore.
func (s *State) applyFloorsToImports() {
	for _, run := range s.imports.AdvanceTime(s.Metadata.WriteIDTime) {
		s.recordEndedImport(run)
	}
	if s.IsRestoring() {
		if s.imports.SuspendRuns(); s.Metadata.Format >= wire.SafetyFormat {
			s.imports.AddRestoreRun(s.Metadata.WriteIDTime)
		}
	}
}

// checkImportSwap returns StatusApplied if swap is that of a restore, or of a run that may store keys.
func (s *State) checkImportSwap(swap *wire.Swap) wire.Status {
	if swap.ImportRun == (wire.WriteID{}) {
		return wire.StatusApplied
	}
	_, status := s.imports.FindRunAtFence(swap.ImportRun, swap.ImportFence)
	return status
}

// recordImportSwap follows a swap with imported keys.
func (s *State) recordImportSwap(swap *wire.Swap, token wire.TokenTag) {
	if s.addAttemptCounts(swap); swap.ImportRun == (wire.WriteID{}) {
		s.imports.RecordRestore(s.Metadata.Version, swap.ImportCounts.CreatedCount+swap.ImportCounts.OverwrittenCount > 0)
	} else {
		s.imports.RenewRun(swap.ImportRun, swap.ImportCounts, s.Metadata.WriteIDTime)
		s.imports.RecordOverlap(swap.ImportRun)
		s.imports.RecordChanges(swap.ImportRun, token, swap.ImportCounts.GetChanges())
	}
}

// GetRequestedView answers request.
func (s *State) GetRequestedView(request *wire.ViewRequest) *wire.View {
	view := s.GetView(request.Key, 1, request.AfterVersion)
	if request.ListsImports {
		if view.Imports = s.imports.ListOpenRuns(); request.ListsFinishedJobs {
			view.Imports = append(view.Imports, s.imports.ListFinishedJobs()...)
		}
	} else if request.ImportRun != (wire.WriteID{}) {
		view.Imports = []wire.ImportView{s.imports.GetRunView(request, view.End)}
	}
	return view
}
