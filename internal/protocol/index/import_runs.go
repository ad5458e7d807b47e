package index

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// ImportRunTimeout is the time without a command after which a run expires.
	ImportRunTimeout = 72 * time.Hour
	// MaxImportRunCount limits a shard's runs. At the limit, a new run evicts one that has been idle for minEvictionAge.
	MaxImportRunCount = 256
	minEvictionAge    = 10 * time.Minute
	// maxFloorStep is the most that one change of the write ID floor ages a run. A larger one makes up for a lag.
	maxFloorStep = 5 * time.Minute
)

// copyImportTable returns a table that the caller may modify. Clones of a state share the stored one.
func (s *State) copyImportTable() *wire.ImportTable {
	if s.imports == nil {
		return &wire.ImportTable{MinStartVersion: s.Metadata.Version, UpdatedAt: s.Metadata.WriteIDTime}
	}
	table := *s.imports
	table.Runs, table.EvictedParts = slices.Clone(table.Runs), slices.Clone(table.EvictedParts)
	return &table
}

// storeImportTable replaces the table. A nil table also deletes the retained tombstones.
func (s *State) storeImportTable(table *wire.ImportTable) {
	if s.imports != nil {
		s.itemHashSum -= s.hashItem(s.imports)
	}
	if s.imports = table; table != nil {
		s.itemHashSum += s.hashItem(table)
		return
	}
	for _, key := range s.tombstones.Keys() {
		s.deleteTombstone(key)
	}
}

func findRun(table *wire.ImportTable, id wire.WriteID) *wire.ImportRun {
	if table == nil || id == (wire.WriteID{}) {
		return nil
	}
	if index := slices.IndexFunc(table.Runs, func(run wire.ImportRun) bool { return run.Run.ID == id }); index >= 0 {
		return &table.Runs[index]
	}
	return nil
}

// findActiveRun returns the run if it accepts swaps with the fence of id, and otherwise nil.
func findActiveRun(table *wire.ImportTable, id wire.ImportRunID) *wire.ImportRun {
	if run := findRun(table, id.ID); run != nil && run.Run == id && !run.IsSuspended && run.StartVersion >= table.MinStartVersion {
		return run
	}
	return nil
}

// applyImportCommand returns the run's start version and counts. After StatusOutdated, a part must be opened again.
func (s *State) applyImportCommand(command *wire.ImportCommand, token wire.TokenTag) wire.Result {
	if command.Action == wire.ImportCancelAttempts {
		return s.cancelAttempts(command.Run.ID, command.PreviousIDs, token)
	}
	table := s.copyImportTable()
	run, result := findRun(table, command.Run.ID), wire.Result{}
	if run != nil {
		result = newRunResult(run)
	}
	switch isStart := command.Action == wire.ImportOpen || command.Action == wire.ImportRetainTombstones; {
	case isStart && s.IsRestoring():
		result.Status = wire.StatusRestoring
	case command.Action == wire.ImportCheckSkips:
		if run != nil && !run.IsComplete && hasUnconfirmedSkip(run) && s.mayConfirmSkip(table, run) {
			result.Status = wire.StatusOutdated
		}
		return result
	case command.Action == wire.ImportRetainTombstones:
		result.Version, table.RetainedUntil = s.Metadata.Version, s.Metadata.WriteIDTime.Add(ImportRunTimeout)
		table.MaxStartVersion = s.Metadata.Version
	case run != nil && command.Run.Fence < run.Run.Fence:
		result.Status = wire.StatusImportEnded
	case command.Action == wire.ImportOpen && command.PrecedesReset:
		return wire.Result{Status: wire.StatusImportOutdated}
	case command.Action == wire.ImportOpen:
		if result = s.openRun(table, command, token); result.Status == wire.StatusImportUnconfirmed && command.RefusesLateRuns {
			s.recordRefusedRun(command.Parts)
		}
	case command.Action == wire.ImportPrepare:
		result.Status = s.preparePart(table, cmp.Or(run, findEvictedPart(table, command.Run)), command)
	case command.Action == wire.ImportEndPrepared:
		s.endPreparedImport(table, command)
	case command.Action == wire.ImportRecordSkip:
		result.Status = recordSkip(table, command)
	case run == nil && findEvictedPart(table, command.Run) != nil:
		result = s.applyToEvictedPart(table, command)
	case run == nil, run.IsComplete && command.Action == wire.ImportSuspend:
		return result
	case command.PrecedesReset:
		// This shard has lost the import's complete parts, so a record here would outlast the import.
		s.closeRun(table, run.Run.ID)
	case command.Action == wire.ImportAbandon:
		run.Run, run.IsSuspended, run.IsAbandoned = command.Run, true, true
	case command.Action == wire.ImportAbort && isOutsidePreparedImport(table, *run, command):
		run.Run, run.IsSuspended, run.IsAbandoned = command.Run, true, true
		s.storeImportTable(table)
		result.Status = wire.StatusImportUnconfirmed
	case command.Action == wire.ImportComplete && hasUnconfirmedSkip(run) && !command.RecomputesStart:
		result.Status = s.completeUnconfirmedRun(table, run, command)
	case run.IsComplete:
		s.closeRun(table, run.Run.ID)
	case command.Action == wire.ImportSuspend && !s.isPartOutdated(*run, command):
		run.Run, run.IsSuspended = command.Run, true
	default:
		closed := *run
		s.closeRun(table, closed.Run.ID)
		s.recordClosedPart(table, closed, command)
	}
	if result.Status != wire.StatusApplied {
		return result
	}
	switch s.storeImportTable(table); {
	case command.Action != wire.ImportOpen:
	case command.Parts.InputDigest != 0 && result.Version < table.MinStartVersion:
		result.Status = wire.StatusAssumedStartOutdated
	case s.hasUndecidedPart(command):
		result.Status = wire.StatusOutdated
	}
	return result
}

func newRunResult(run *wire.ImportRun) wire.Result {
	return wire.Result{Version: run.StartVersion, ImportCounts: new(run.Counts), ConfirmedVersion: run.ConfirmedVersion}
}

func (s *State) openRun(table *wire.ImportTable, command *wire.ImportCommand, token wire.TokenTag) wire.Result {
	isNewRun := findRun(table, command.Run.ID) == nil
	if isNewRun {
		if status := s.createRun(table, command, token); status != wire.StatusApplied {
			return wire.Result{Status: status}
		}
	}
	run := findRun(table, command.Run.ID)
	if run == nil || run.IsComplete || run.IsAbandoned || run.IsSuspended && run.Run == command.Run {
		return wire.Result{Status: wire.StatusImportEnded}
	}
	if command.ResendsEntries && command.Run.Fence > run.Run.Fence {
		run.MinSkippedVersion = 0
	}
	run.Run, run.IsSuspended, run.RenewedAt = command.Run, false, s.Metadata.WriteIDTime
	if command.HeadDigest != 0 {
		if run.HeadDigest = command.HeadDigest; run.IsInputAssumed {
			run.Parts.InputDigest, run.IsInputAssumed, run.IsImportOver = 0, false, false
		}
	}
	releaseLateRun(table, run, command)
	run = findRun(table, command.Run.ID)
	if run.EndedImportID != 0 && run.EndedInputDigest == command.Parts.InputDigest {
		return wire.Result{Status: wire.StatusImportUnconfirmed, Version: wire.Version(run.EndedImportID)}
	}
	joinEndedImport(run, command.Parts.InputDigest)
	joinsParts := command.Parts.InputDigest != 0 && !hasOutlivedImport(run, command)
	if joinsParts {
		if command.RefusesPrepared && (isNewRun || !hasJoinedParts(run, command.Parts)) && isImportPrepared(table, command.Parts) {
			return wire.Result{Status: wire.StatusImportUnconfirmed, Version: wire.Version(getImportID(table, command.Parts))}
		}
		joinParts(table, run, command.Parts)
		s.assumeLeftoverStarts(table, run)
		s.recomputeStart(table, run, command)
	}
	if isStartOutdated(table, run, command) {
		return wire.Result{Status: wire.StatusImportOutdated}
	}
	result := newRunResult(run)
	for _, id := range command.PreviousIDs {
		s.closeRun(table, id)
	}
	if joinsParts && !hasStartRecord(table, command.Parts) {
		return wire.Result{Status: wire.StatusFull}
	}
	if len(table.Runs) > MaxImportRunCount && !s.evictFinishedImport(table) && !s.evictRun(table, command, token) {
		return wire.Result{Status: wire.StatusFull}
	}
	return result
}

// createRun appends a run to table, unless its ID has a result. So a delayed command cannot create a closed run again.
func (s *State) createRun(table *wire.ImportTable, command *wire.ImportCommand, token wire.TokenTag) wire.Status {
	switch recorded, hasResult := s.findResult(scopeWriteID(command.Run.ID, "")); {
	case command.Run.Fence == 0 && recorded.Status == wire.StatusIDExpired:
		return wire.StatusIDExpired
	case command.Run.Fence != 0 || hasResult || s.hasLaterAttempt(command):
		return wire.StatusImportEnded
	case !s.hasRoomForResult(token):
		return wire.StatusFull
	}
	startVersion := s.Metadata.Version
	table.MaxStartVersion = startVersion
	if command.MaxVersion != 0 {
		startVersion, table.RetainedUntil = min(startVersion, command.MaxVersion), s.Metadata.WriteIDTime.Add(ImportRunTimeout)
	}
	for _, id := range command.PreviousIDs {
		recorded, _ := s.findResult(scopeWriteID(id, ""))
		switch previous := findRun(table, id); {
		case previous != nil:
			startVersion = min(startVersion, previous.StartVersion)
		case recorded.Status == wire.StatusIDExpired:
			return wire.StatusIDExpired
		case recorded.Version != 0:
			startVersion = min(startVersion, recorded.Version)
		}
	}
	s.recordAttempt(command)
	run := wire.ImportRun{Run: command.Run, StartVersion: startVersion, Token: token, Parts: command.Parts, ReimportID: command.ReimportID}
	if command.ConfirmsStart {
		run.ConfirmedVersion = startVersion
	}
	table.Runs = append(table.Runs, run)
	return wire.StatusApplied
}

// closeRun removes a run, if it exists. Its start version and its tombstones remain for a retry until id expires.
func (s *State) closeRun(table *wire.ImportTable, id wire.WriteID) {
	run := findRun(table, id)
	if run == nil {
		return
	}
	if _, hasResult := s.findResult(scopeWriteID(id, "")); !hasResult {
		s.recordResult(wire.WriteRecord{ID: scopeWriteID(id, ""), Status: wire.StatusCancelled, Version: run.StartVersion})
	}
	// A late run that closes without reporting another input may be repeated, so no other run releases its record.
	if index := findLateRunRecord(table, run); index >= 0 {
		table.Runs[index].HasRefusedRun = true
	}
	table.RetainedUntil = max(table.RetainedUntil, id.GetTimestamp())
	table.Runs = slices.DeleteFunc(table.Runs, func(run wire.ImportRun) bool { return run.Run.ID == id })
}

func (s *State) isIdle(run wire.ImportRun) bool {
	return run.RenewedAt.Add(minEvictionAge) <= s.Metadata.WriteIDTime
}

// evictRun removes the least recently renewed run of the token with the most runs. A token evicts its own only when idle.
// The start of a divided import stays, because its next part could not detect the loss.
func (s *State) evictRun(table *wire.ImportTable, command *wire.ImportCommand, token wire.TokenTag) (isEvicted bool) {
	isStartRecord := selectStartRecords(table, command.RefusesByConfirmedStart)
	runCounts, evictedIndex := map[wire.TokenTag]int{}, slices.Index(isStartRecord, false)
	if evictedIndex < 0 {
		return false
	}
	for _, run := range table.Runs {
		runCounts[run.Token]++
	}
	for index, run := range table.Runs {
		if evicted := table.Runs[evictedIndex]; !isStartRecord[index] && cmp.Or(runCounts[evicted.Token]-runCounts[run.Token], cmp.Compare(run.RenewedAt, evicted.RenewedAt)) < 0 {
			evictedIndex = index
		}
	}
	switch evicted := table.Runs[evictedIndex]; {
	case runCounts[evicted.Token] <= runCounts[token] && !s.isIdle(evicted):
		return false
	case evicted.Run == wire.ImportRunID{}:
		table.Runs = slices.Delete(table.Runs, evictedIndex, evictedIndex+1)
	default:
		if s.closeRun(table, evicted.Run.ID); command.RefusesByConfirmedStart {
			recordEvictedPart(table, evicted)
		}
	}
	return true
}

// isSwapOfEndedRun reports whether swap names a run that does not accept it.
func (s *State) isSwapOfEndedRun(swap *wire.Swap) bool {
	return swap.ImportRun != wire.ImportRunID{} && findActiveRun(s.imports, swap.ImportRun) == nil
}

// recordImportSwap updates the table after a swap with imported keys. A restore that changes a key ends every run.
func (s *State) recordImportSwap(swap *wire.Swap) {
	if s.addAttemptCounts(swap); s.imports == nil {
		return
	}
	table := s.copyImportTable()
	if run := findRun(table, swap.ImportRun.ID); run != nil {
		run.Counts, run.RenewedAt = run.Counts.Add(swap.ImportCounts), s.Metadata.WriteIDTime
	} else if table.RestoredVersion = s.Metadata.Version; swap.ImportCounts.CreatedCount+swap.ImportCounts.OverwrittenCount > 0 {
		table.MinStartVersion = s.Metadata.Version
	}
	s.storeImportTable(table)
}

// applyFloorsToImports suspends every run of a shard that is being restored, and deletes what has expired.
func (s *State) applyFloorsToImports() {
	if s.imports == nil {
		return
	}
	table := s.copyImportTable()
	lag := max(0, s.Metadata.WriteIDTime-table.UpdatedAt.Add(maxFloorStep))
	table.UpdatedAt, table.RetainedUntil = s.Metadata.WriteIDTime, min(table.RetainedUntil+lag, max(table.RetainedUntil, s.Metadata.WriteIDTime.Add(ImportRunTimeout)))
	for index := range table.Runs {
		table.Runs[index].RenewedAt += lag
	}
	for index := range table.EvictedParts {
		table.EvictedParts[index].RenewedAt += lag
	}
	isExpired := func(run wire.ImportRun) bool { return run.RenewedAt.Add(ImportRunTimeout) < s.Metadata.WriteIDTime }
	// The result of its ID keeps an expired run from being created again.
	for _, run := range slices.Clone(table.Runs) {
		if isExpired(run) {
			s.closeRun(table, run.Run.ID)
		}
	}
	table.Runs = slices.DeleteFunc(table.Runs, isExpired)
	deleteEvictedParts(table, isExpired)
	for index := range table.Runs {
		table.Runs[index].IsSuspended = table.Runs[index].IsSuspended || s.IsRestoring()
	}
	if len(table.Runs) == 0 && table.RetainedUntil < s.Metadata.WriteIDTime {
		table = nil
	}
	s.storeImportTable(table)
}
