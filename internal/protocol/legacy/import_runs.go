package legacy

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// importRunTimeout is the time without a command after which a run expires.
	importRunTimeout = 72 * time.Hour
	// maxImportRunCount limits a shard's runs. At the limit, a new run evicts one that has been idle for minEvictionAge.
	maxImportRunCount = 256
	minEvictionAge    = 10 * time.Minute
	// maxFloorStep is the most that one change of the write ID floor ages a run. A larger one makes up for a lag.
	maxFloorStep = 5 * time.Minute
)

// copyImportTable returns a table that the caller may modify. Clones of a state share the stored one.
func (s *Shard) copyImportTable() *importTable {
	if s.Imports.table == nil {
		return &importTable{MinStartVersion: s.Metadata.Version, UpdatedAt: s.Metadata.WriteIDTime}
	}
	table := *s.Imports.table
	table.Runs, table.EvictedParts = slices.Clone(table.Runs), slices.Clone(table.EvictedParts)
	return &table
}

func findRun(table *importTable, id wire.WriteID) *importRun {
	if table == nil || id == (wire.WriteID{}) {
		return nil
	}
	if index := slices.IndexFunc(table.Runs, func(run importRun) bool { return run.Run.ID == id }); index >= 0 {
		return &table.Runs[index]
	}
	return nil
}

// findActiveRun returns the run if it accepts swaps with the fence of id, and otherwise nil.
func findActiveRun(table *importTable, id importRunID) *importRun {
	if run := findRun(table, id.ID); run != nil && run.Run == id && !run.IsSuspended && run.StartVersion >= table.MinStartVersion {
		return run
	}
	return nil
}

// applyImportCommand changes a copy of the table, and stores it unless the command is refused. The results that
// a refused command has recorded remain.
func (s *Shard) applyImportCommand(command *importCommand, token wire.TokenTag) {
	table := s.copyImportTable()
	run, isAccepted := findRun(table, command.Run.ID), true
	switch isStart := command.Action == importOpen || command.Action == importRetainTombstones; {
	case command.Action == importCancelAttempts:
		s.cancelAttempts(command.Run.ID, command.PreviousIDs, token)
		return
	case isStart && s.IsRestoring(), command.Action == importCheckSkips:
		return
	case command.Action == importRetainTombstones:
		table.MaxStartVersion, table.RetainedUntil = s.Metadata.Version, s.Metadata.WriteIDTime.Add(importRunTimeout)
	case run != nil && command.Run.Fence < run.Run.Fence, command.Action == importOpen && command.PrecedesReset:
		return
	case command.Action == importOpen:
		isAccepted = s.openRun(table, command, token)
	case command.Action == importPrepare:
		isAccepted = s.preparePart(table, cmp.Or(run, findEvictedPart(table, command.Run)), command)
	case command.Action == importEndPrepared:
		s.endPreparedImport(table, command)
	case command.Action == importRecordSkip:
		isAccepted = recordSkip(table, command)
	case run == nil && findEvictedPart(table, command.Run) != nil:
		s.applyToEvictedPart(table, command)
	case run == nil, run.IsComplete && command.Action == importSuspend:
		return
	default:
		s.endRun(table, run, command)
	}
	if isAccepted {
		s.Imports.storeTable(table)
	}
}

// endRun suspends or closes run.
func (s *Shard) endRun(table *importTable, run *importRun, command *importCommand) {
	switch {
	case command.PrecedesReset:
		s.closeRun(table, run.Run.ID)
	case command.Action == importAbandon, command.Action == importAbort && isOutsidePreparedImport(table, *run, command):
		run.Run, run.IsSuspended, run.IsAbandoned = command.Run, true, true
	case command.Action == importComplete && hasUnconfirmedSkip(run) && !command.RecomputesStart:
		s.completeUnconfirmedRun(table, run, command)
	case run.IsComplete:
		s.closeRun(table, run.Run.ID)
	case command.Action == importSuspend && !s.isPartOutdated(*run, command):
		run.Run, run.IsSuspended = command.Run, true
	default:
		closed := *run
		s.closeRun(table, closed.Run.ID)
		s.recordClosedPart(table, closed, command)
	}
}

func (s *Shard) openRun(table *importTable, command *importCommand, token wire.TokenTag) (isAccepted bool) {
	isNewRun := findRun(table, command.Run.ID) == nil
	if isNewRun && !s.createRun(table, command, token) {
		return false
	}
	run := findRun(table, command.Run.ID)
	if run == nil || run.IsComplete || run.IsAbandoned || run.IsSuspended && run.Run == command.Run {
		return false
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
		s.recordRefusedRun(command)
		return false
	}
	joinEndedImport(run, command.Parts.InputDigest)
	joinsParts := command.Parts.InputDigest != 0 && !hasOutlivedImport(run, command)
	if joinsParts {
		if command.RefusesPrepared && (isNewRun || !hasJoinedParts(run, command.Parts)) && isImportPrepared(table, command.Parts) {
			s.recordRefusedRun(command)
			return false
		}
		joinParts(table, run, command.Parts)
		s.assumeLeftoverStarts(table, run)
		s.recomputeStart(table, run, command)
	}
	if isStartOutdated(table, run, command) {
		return false
	}
	for _, id := range command.PreviousIDs {
		s.closeRun(table, id)
	}
	if joinsParts && !hasStartRecord(table, command.Parts) {
		return false
	}
	return len(table.Runs) <= maxImportRunCount || s.evictFinishedImport(table) || s.evictRun(table, command, token)
}

// createRun appends a run to table, unless its ID has a result. So a delayed command cannot create a closed run again.
func (s *Shard) createRun(table *importTable, command *importCommand, token wire.TokenTag) (isCreated bool) {
	if _, hasResult := s.findResult(scopeWriteID(command.Run.ID, "")); command.Run.Fence != 0 || hasResult || s.hasLaterAttempt(command) || !s.HasRoomForResult(token) {
		return false
	}
	startVersion := s.Metadata.Version
	table.MaxStartVersion = startVersion
	if command.MaxVersion != 0 {
		startVersion, table.RetainedUntil = min(startVersion, command.MaxVersion), s.Metadata.WriteIDTime.Add(importRunTimeout)
	}
	for _, id := range command.PreviousIDs {
		recorded, _ := s.findResult(scopeWriteID(id, ""))
		switch previous := findRun(table, id); {
		case previous != nil:
			startVersion = min(startVersion, previous.StartVersion)
		case recorded.Status == wire.StatusIDExpired:
			return false
		case recorded.Version != 0:
			startVersion = min(startVersion, recorded.Version)
		}
	}
	s.recordAttempt(command)
	run := importRun{Run: command.Run, StartVersion: startVersion, Token: token, Parts: command.Parts, ReimportID: command.ReimportID}
	if command.ConfirmsStart {
		run.ConfirmedVersion = startVersion
	}
	table.Runs = append(table.Runs, run)
	return true
}

// closeRun removes a run, if it exists. Its start version and its tombstones remain for a retry until id expires.
func (s *Shard) closeRun(table *importTable, id wire.WriteID) {
	run := findRun(table, id)
	if run == nil {
		return
	}
	if _, hasResult := s.findResult(scopeWriteID(id, "")); !hasResult {
		s.StoreResult(wire.WriteRecord{ID: scopeWriteID(id, ""), Status: wire.StatusCancelled, Version: run.StartVersion})
	}
	// A late run that closes without reporting another input may be repeated, so no other run releases its record.
	if index := findLateRunRecord(table, run); index >= 0 {
		table.Runs[index].HasRefusedRun = true
	}
	table.RetainedUntil = max(table.RetainedUntil, id.GetTimestamp())
	table.Runs = slices.DeleteFunc(table.Runs, func(run importRun) bool { return run.Run.ID == id })
}

func (s *Shard) isIdle(run importRun) bool {
	return run.RenewedAt.Add(minEvictionAge) <= s.Metadata.WriteIDTime
}

// evictRun removes the least recently renewed run of the token with the most runs. A token evicts its own only when idle.
// The start of a divided import stays, because its next part could not detect the loss.
func (s *Shard) evictRun(table *importTable, command *importCommand, token wire.TokenTag) (isEvicted bool) {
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
	case evicted.Run == importRunID{}:
		table.Runs = slices.Delete(table.Runs, evictedIndex, evictedIndex+1)
	default:
		if s.closeRun(table, evicted.Run.ID); command.RefusesByConfirmedStart {
			recordEvictedPart(table, evicted)
		}
	}
	return true
}

// isSwapOfEndedRun reports whether swap names a run that does not accept it.
func (s *Shard) isSwapOfEndedRun(swap *swapCommand) bool {
	return swap.ImportRun != importRunID{} && findActiveRun(s.Imports.table, swap.ImportRun) == nil
}

// recordImportSwap updates the table after a swap with imported keys. A restore that changes a key ends every run.
func (s *Shard) recordImportSwap(swap *swapCommand) {
	if s.addAttemptCounts(swap); s.Imports.table == nil {
		return
	}
	table := s.copyImportTable()
	if run := findRun(table, swap.ImportRun.ID); run != nil {
		run.Counts.StoredCount += swap.ImportCounts.StoredCount
		run.Counts.CreatedCount += swap.ImportCounts.CreatedCount
		run.Counts.OverwrittenCount += swap.ImportCounts.OverwrittenCount
		run.RenewedAt = s.Metadata.WriteIDTime
	} else if table.RestoredVersion = s.Metadata.Version; swap.ImportCounts.CreatedCount+swap.ImportCounts.OverwrittenCount > 0 {
		table.MinStartVersion = s.Metadata.Version
	}
	s.Imports.storeTable(table)
}

// applyFloorsToImports suspends every run of a shard that is being restored, and deletes what has expired.
func (s *Shard) applyFloorsToImports() {
	if s.Imports.table == nil {
		return
	}
	table := s.copyImportTable()
	lag := max(0, s.Metadata.WriteIDTime-table.UpdatedAt.Add(maxFloorStep))
	table.UpdatedAt, table.RetainedUntil = s.Metadata.WriteIDTime, min(table.RetainedUntil+lag, max(table.RetainedUntil, s.Metadata.WriteIDTime.Add(importRunTimeout)))
	for index := range table.Runs {
		table.Runs[index].RenewedAt += lag
	}
	for index := range table.EvictedParts {
		table.EvictedParts[index].RenewedAt += lag
	}
	isExpired := func(run importRun) bool { return run.RenewedAt.Add(importRunTimeout) < s.Metadata.WriteIDTime }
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
	s.Imports.storeTable(table)
}
