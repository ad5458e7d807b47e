package index

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// joinParts gives run the least start version of the divided import that parts identifies. Each part opens its run in
// every shard. One that is still reading its input counts as a part of this import, unless its head digest differs.
func joinParts(table *wire.ImportTable, run *wire.ImportRun, parts wire.ImportParts) {
	run.Parts, run.IsInputAssumed = parts, false
	for index := range table.Runs {
		if other := &table.Runs[index]; other.Parts == parts || other.Parts == (wire.ImportParts{Count: parts.Count, Scope: parts.Scope}) && mayHaveEqualHead(other, run.HeadDigest) {
			other.IsInputAssumed = other.IsInputAssumed || other.Parts != parts
			other.Parts, run.StartVersion = parts, min(run.StartVersion, other.StartVersion)
		}
	}
	confirmStart(table, run)
}

func mayHaveEqualHead(run *wire.ImportRun, headDigest uint64) bool {
	return run.HeadDigest == 0 || headDigest == 0 || run.HeadDigest == headDigest
}

// mayHaveEqualInput is false if that input would make run a part of an import that is over.
func mayHaveEqualInput(run *wire.ImportRun, parts wire.ImportParts, headDigest uint64) bool {
	isOver := run.EndedInputDigest != 0 && run.EndedInputDigest == parts.InputDigest
	return !isOver && run.Parts.Count == parts.Count && run.Parts.Scope == parts.Scope && mayHaveEqualHead(run, headDigest)
}

// isPartOutdated reports whether run belongs to a divided import that can never continue.
func (s *State) isPartOutdated(run wire.ImportRun, command *wire.ImportCommand) bool {
	if command.Parts.InputDigest == 0 {
		return false
	}
	table := s.copyImportTable()
	joinParts(table, &run, command.Parts)
	s.recomputeStart(table, &run, command)
	return isStartOutdated(s.imports, &run, command)
}

// isStartOutdated reports whether the refusal of run is final. One for an assumed start is not, because the earlier part
// may expire or report another input, and wire.EarlierInputOther ignores it.
func isStartOutdated(table *wire.ImportTable, run *wire.ImportRun, command *wire.ImportCommand) bool {
	if command.RefusesByConfirmedStart && !hasOutlivedImport(run, command) {
		return max(run.StartVersion, run.ConfirmedVersion) < table.MinStartVersion
	}
	return run.StartVersion < table.MinStartVersion
}

// hasUndecidedPart reports whether a live run that is assumed to have another input may still prove to have that of command.
func (s *State) hasUndecidedPart(command *wire.ImportCommand) bool {
	return command.Parts.InputDigest != 0 && command.EarlierInput == wire.EarlierInputUnknown && slices.ContainsFunc(s.imports.Runs, func(run wire.ImportRun) bool {
		return s.isPartUndecided(run, command.Parts, command.HeadDigest) && !run.IsImportOver && !run.IsAbandoned
	})
}

func (s *State) isPartUndecided(run wire.ImportRun, parts wire.ImportParts, headDigest uint64) bool {
	return run.IsInputAssumed && run.Parts != parts && mayHaveEqualInput(&run, parts, headDigest) && !s.isIdle(run)
}

// assumeLeftoverStarts lowers the start of run to that of each undecided part whose assumed import is over. Such a part
// was probably killed, so run does not wait for it. That start is unconfirmed.
func (s *State) assumeLeftoverStarts(table *wire.ImportTable, run *wire.ImportRun) {
	for _, other := range table.Runs {
		if other.IsImportOver && s.isPartUndecided(other, run.Parts, run.HeadDigest) {
			run.ConfirmedVersion, run.StartVersion = cmp.Or(run.ConfirmedVersion, run.StartVersion), min(run.StartVersion, other.StartVersion)
		}
	}
}

// recordClosedPart keeps the start version of a divided import for its remaining parts. The import is over once each
// part is complete, or has been refused with StatusImportOutdated. A later part then starts a new one.
func (s *State) recordClosedPart(table *wire.ImportTable, closed wire.ImportRun, command *wire.ImportCommand) {
	parts := command.Parts
	// The command with the input digest may have reached only other shards.
	if joinEndedImport(&closed, parts.InputDigest); parts.InputDigest == 0 || hasOutlivedImport(&closed, command) {
		return
	}
	if index := findSharedRecord(table, parts); index >= 0 && hasCompletedAllParts(table.Runs[index]) {
		return
	}
	shared := wire.ImportRun{
		StartVersion: closed.StartVersion, ConfirmedVersion: closed.ConfirmedVersion, RenewedAt: s.Metadata.WriteIDTime, Token: closed.Token, HeadDigest: closed.HeadDigest,
	}
	joinParts(table, &shared, parts)
	s.recomputeStart(table, &shared, command)
	if index := findSharedRecord(table, parts); index >= 0 {
		shared.CompleteParts, shared.PreparedParts = slices.Clone(table.Runs[index].CompleteParts), slices.Clone(table.Runs[index].PreparedParts)
		shared.RejectedParts, shared.ImportIDs = slices.Clone(table.Runs[index].RejectedParts), slices.Clone(table.Runs[index].ImportIDs)
		shared.HasRefusedRun = table.Runs[index].HasRefusedRun
		table.Runs = slices.Delete(table.Runs, index, index+1)
	}
	if command.Action == wire.ImportPrepare {
		shared.PreparedParts = appendUnique(shared.PreparedParts, command.PartNumber)
		addImportID(&shared, closed.Run.ID)
	}
	if command.Action == wire.ImportComplete && command.HasRejectedLines && command.RefusesPrepared {
		shared.RejectedParts = appendUnique(shared.RejectedParts, command.PartNumber)
		addImportID(&shared, closed.Run.ID)
	} else if command.Action == wire.ImportComplete || isStartOutdated(table, &shared, command) {
		shared.CompleteParts = appendUnique(shared.CompleteParts, command.PartNumber)
	}
	if table.Runs = append(table.Runs, shared); !hasCompletedAllParts(shared) {
		return
	}
	hasLateRun := shared.HasRefusedRun
	for index := range table.Runs {
		run := &table.Runs[index]
		isLaterImport := slices.Contains(shared.ImportIDs, run.ReimportID)
		if command.RecomputesStart && run.Parts == parts && run.IsInputAssumed && run.EndedInputDigest == 0 && !isLaterImport {
			// Without an EndedStartVersion, run may have started after the last part reported its success.
			if command.RefusesLateRuns && command.RefusesPrepared && run.EndedStartVersion == 0 {
				run.EndedImportID, hasLateRun = cmp.Or(shared.ImportIDs...), true
				// endDividedImport closes an abandoned run, whose input therefore stays unknown.
				shared.HasRefusedRun = shared.HasRefusedRun || run.IsAbandoned
			}
			run.EndedInputDigest, run.EndedStartVersion = parts.InputDigest, shared.StartVersion
		}
	}
	s.endDividedImport(table, command)
	// The repetition of a late run may also be either a duplicate or a new import, so this record refuses every part.
	if hasLateRun && slices.Contains(shared.PreparedParts, command.PartNumber) {
		table.Runs = append(table.Runs, shared)
	}
}

func hasCompletedAllParts(shared wire.ImportRun) bool {
	return len(shared.CompleteParts) >= max(1, int(shared.Parts.Count))
}

func appendUnique[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}

// findSharedRecord returns an index in table.Runs, or -1.
func findSharedRecord(table *wire.ImportTable, parts wire.ImportParts) int {
	return slices.IndexFunc(table.Runs, func(run wire.ImportRun) bool { return run.Parts == parts && run.Run == wire.ImportRunID{} })
}

// endDividedImport makes the next part with command.Parts start a new import.
func (s *State) endDividedImport(table *wire.ImportTable, command *wire.ImportCommand) {
	// A run that replaces this import keeps its start for the next, also if a delayed command has assumed its input.
	importIDs := listImportIDs(table, command.Parts)
	endEvictedParts(table, command, importIDs)
	for index := range table.Runs {
		if run := &table.Runs[index]; command.RefusesLateRuns && run.Parts == command.Parts && run.IsInputAssumed && slices.Contains(importIDs, run.ReimportID) {
			run.Parts.InputDigest, run.IsInputAssumed = 0, false
		}
	}
	if index := findSharedRecord(table, command.Parts); index >= 0 {
		table.Runs = slices.Delete(table.Runs, index, index+1)
	}
	for _, run := range slices.Clone(table.Runs) {
		if run.Parts == command.Parts && run.IsAbandoned {
			s.closeRun(table, run.Run.ID)
		}
	}
	for index := range table.Runs {
		if run := &table.Runs[index]; run.Parts == command.Parts {
			// No later part joins this digest.
			run.Parts.InputDigest, run.IsImportOver = ^command.Parts.InputDigest, command.ConfirmsStart
		}
	}
}

func hasJoinedParts(run *wire.ImportRun, parts wire.ImportParts) bool {
	return run.Parts == parts && !run.IsInputAssumed
}

// joinEndedImport adds run to an import of inputDigest that was completed while it was reading, if there is one.
func joinEndedImport(run *wire.ImportRun, inputDigest uint64) {
	if inputDigest != 0 && inputDigest == run.EndedInputDigest {
		run.StartVersion = min(run.StartVersion, run.EndedStartVersion)
		run.Parts.InputDigest, run.ConfirmedVersion, run.IsInputAssumed, run.IsImportOver = ^inputDigest, run.StartVersion, false, true
	}
}

// hasOutlivedImport reports whether other runs have completed the import of run. It keeps its start, and shares it with no later import.
func hasOutlivedImport(run *wire.ImportRun, command *wire.ImportCommand) bool {
	return command.RecomputesStart && !run.IsInputAssumed && run.Parts.InputDigest == ^command.Parts.InputDigest && run.IsImportOver
}

// maxDividedImportCount limits the unfinished divided imports of one token.
const maxDividedImportCount = MaxImportRunCount / 4

// selectStartRecords marks, by index in table.Runs, the records that hold the start of each token's oldest divided imports.
// With separatesAssumedRuns, it marks both a run that is assumed to have an input and one that has reported it.
func selectStartRecords(table *wire.ImportTable, separatesAssumedRuns bool) []bool {
	type importKey struct {
		parts      wire.ImportParts
		headDigest uint64
	}
	type recordKey struct {
		importKey
		isAssumed bool
	}
	var order []int
	for index, run := range table.Runs {
		if run.Parts.Count != 0 && !isImportFinished(run) {
			order = append(order, index)
		}
	}
	// Of equal versions, the shared record is first, because its ID is zero.
	slices.SortStableFunc(order, func(firstIndex, secondIndex int) int {
		first, second := &table.Runs[firstIndex], &table.Runs[secondIndex]
		return cmp.Or(cmp.Compare(first.StartVersion, second.StartVersion), cmp.Compare(first.Run.ID.GetTimestamp(), second.Run.ID.GetTimestamp()))
	})
	isSelected, isRetained, importCounts := make([]bool, len(table.Runs)), map[importKey]bool{}, map[wire.TokenTag]int{}
	hasRecord := map[recordKey]bool{}
	for _, index := range order {
		run := &table.Runs[index]
		key := importKey{parts: run.Parts}
		if run.Parts.InputDigest == 0 || run.IsInputAssumed {
			key.headDigest = run.HeadDigest
		}
		if _, isKnown := isRetained[key]; !isKnown {
			importCounts[run.Token]++
			isRetained[key] = importCounts[run.Token] <= maxDividedImportCount
		}
		record := recordKey{key, separatesAssumedRuns && run.IsInputAssumed}
		isSelected[index] = isRetained[key] && (!hasRecord[record] || run.Run == wire.ImportRunID{})
		hasRecord[record] = true
	}
	return isSelected
}

func hasStartRecord(table *wire.ImportTable, parts wire.ImportParts) bool {
	for index, isSelected := range selectStartRecords(table, false) {
		if isSelected && table.Runs[index].Parts == parts {
			return true
		}
	}
	return false
}
