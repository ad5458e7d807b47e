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

func mayHaveEqualInput(run *wire.ImportRun, parts wire.ImportParts, headDigest uint64) bool {
	return run.Parts.Count == parts.Count && run.Parts.Scope == parts.Scope && mayHaveEqualHead(run, headDigest)
}

// isPartOutdated reports whether run belongs to a divided import that can never continue.
func (s *State) isPartOutdated(run wire.ImportRun, parts wire.ImportParts) bool {
	if parts.InputDigest == 0 {
		return false
	}
	joinParts(s.copyImportTable(), &run, parts)
	return run.StartVersion < s.imports.MinStartVersion
}

// hasUndecidedPart reports whether a live run that is assumed to have another input may still prove to have that of parts.
func (s *State) hasUndecidedPart(parts wire.ImportParts, headDigest uint64) bool {
	return parts.InputDigest != 0 && slices.ContainsFunc(s.imports.Runs, func(run wire.ImportRun) bool {
		return s.isPartUndecided(run, parts, headDigest) && !run.IsImportOver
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
	if parts.InputDigest == 0 {
		return
	}
	shared := wire.ImportRun{
		StartVersion: closed.StartVersion, ConfirmedVersion: closed.ConfirmedVersion, RenewedAt: s.Floors.WriteIDTime, Token: closed.Token, HeadDigest: closed.HeadDigest,
	}
	joinParts(table, &shared, parts)
	if index := slices.IndexFunc(table.Runs, func(run wire.ImportRun) bool { return run.Parts == parts && run.Run == wire.ImportRunID{} }); index >= 0 {
		shared.CompleteParts = slices.Clone(table.Runs[index].CompleteParts)
		table.Runs = slices.Delete(table.Runs, index, index+1)
	}
	isFinal := command.Action == wire.ImportComplete || shared.StartVersion < table.MinStartVersion
	if isFinal && !slices.Contains(shared.CompleteParts, command.PartNumber) {
		shared.CompleteParts = append(shared.CompleteParts, command.PartNumber)
	}
	if len(shared.CompleteParts) < int(parts.Count) {
		table.Runs = append(table.Runs, shared)
		return
	}
	for index := range table.Runs {
		if run := &table.Runs[index]; run.Parts == parts {
			// No later part joins this digest.
			run.Parts.InputDigest, run.IsImportOver = ^parts.InputDigest, command.ConfirmsStart
		}
	}
}

// maxDividedImportCount limits the unfinished divided imports of one token.
const maxDividedImportCount = MaxImportRunCount / 4

// selectStartRecords marks, by index in table.Runs, the records that hold the start of each token's oldest divided imports.
func selectStartRecords(table *wire.ImportTable) []bool {
	type importKey struct {
		parts      wire.ImportParts
		headDigest uint64
	}
	var order []int
	for index, run := range table.Runs {
		if run.Parts.Count != 0 {
			order = append(order, index)
		}
	}
	// Of equal versions, the shared record is first, because its ID is zero.
	slices.SortStableFunc(order, func(firstIndex, secondIndex int) int {
		first, second := &table.Runs[firstIndex], &table.Runs[secondIndex]
		return cmp.Or(cmp.Compare(first.StartVersion, second.StartVersion), cmp.Compare(first.Run.ID.GetTimestamp(), second.Run.ID.GetTimestamp()))
	})
	isSelected, isRetained, importCounts := make([]bool, len(table.Runs)), map[importKey]bool{}, map[wire.TokenTag]int{}
	for _, index := range order {
		run := &table.Runs[index]
		key := importKey{parts: run.Parts}
		if run.Parts.InputDigest == 0 || run.IsInputAssumed {
			key.headDigest = run.HeadDigest
		}
		_, isKnown := isRetained[key]
		if !isKnown {
			importCounts[run.Token]++
			isRetained[key] = importCounts[run.Token] <= maxDividedImportCount
		}
		isSelected[index] = isRetained[key] && (!isKnown || run.Run == wire.ImportRunID{})
	}
	return isSelected
}

func hasStartRecord(table *wire.ImportTable, parts wire.ImportParts) bool {
	for index, isSelected := range selectStartRecords(table) {
		if isSelected && table.Runs[index].Parts == parts {
			return true
		}
	}
	return false
}
