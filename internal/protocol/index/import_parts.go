package index

import (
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
}

func mayHaveEqualHead(run *wire.ImportRun, headDigest uint64) bool {
	return run.HeadDigest == 0 || headDigest == 0 || run.HeadDigest == headDigest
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
		return run.IsInputAssumed && run.Parts != parts && run.Parts.Count == parts.Count && run.Parts.Scope == parts.Scope && mayHaveEqualHead(&run, headDigest) && !s.isIdle(run)
	})
}

// recordClosedPart keeps the start version of a divided import for its remaining parts. The import is over once each
// part is complete, or has been refused with StatusImportOutdated. A later part then starts a new one.
func (s *State) recordClosedPart(table *wire.ImportTable, closed wire.ImportRun, command *wire.ImportCommand) {
	parts := command.Parts
	if parts.InputDigest == 0 {
		return
	}
	shared := wire.ImportRun{StartVersion: closed.StartVersion, RenewedAt: s.Floors.WriteIDTime, Token: closed.Token, HeadDigest: closed.HeadDigest}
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
			run.Parts.InputDigest = ^parts.InputDigest
		}
	}
}
