package legacy

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A part ends in two phases. Preparing it decides its result, and ends no import, so a repetition after a failure keeps
// the start. Only a part whose caller knows that result is completed.

// preparePart accepts a nil run.
func (s *Shard) preparePart(table *importTable, run *importRun, command *importCommand) (isAccepted bool) {
	switch {
	case run == nil || !hasJoinedParts(run, command.Parts):
	case !hasUnconfirmedSkip(run) || command.EarlierInput == earlierInputSame:
		wasPrepared := isImportPrepared(table, command.Parts)
		if s.recordClosedPart(table, *run, command); !wasPrepared && isImportPrepared(table, command.Parts) {
			for _, duplicate := range listReadingParts(table, command) {
				duplicate.EndedStartVersion = table.Runs[findSharedRecord(table, command.Parts)].StartVersion
			}
		}
	default:
		return false
	}
	return true
}

// isImportPrepared reports whether each part is prepared or complete. Another shard may then have ended the import,
// and a new run may be either a repetition or a new import.
func isImportPrepared(table *importTable, parts importParts) bool {
	index := findSharedRecord(table, parts)
	return index >= 0 && coversIncompleteParts(table.Runs[index], table.Runs[index].PreparedParts)
}

// isOutsidePreparedImport reports whether the system shard refuses to add run to the import of command.Parts.
func isOutsidePreparedImport(table *importTable, run importRun, command *importCommand) bool {
	joinEndedImport(&run, command.Parts.InputDigest)
	return command.RefusesPrepared && isImportPrepared(table, command.Parts) && !hasJoinedParts(&run, command.Parts) && !hasOutlivedImport(&run, command)
}

// recordRefusedRun sets HasRefusedRun if the import of command is prepared, because the refused run may be closed before that import ends.
func (s *Shard) recordRefusedRun(command *importCommand) {
	if table := s.copyImportTable(); command.RefusesLateRuns && isImportPrepared(table, command.Parts) {
		table.Runs[findSharedRecord(table, command.Parts)].HasRefusedRun = true
		s.Imports.storeTable(table)
	}
}

// findLateRunRecord returns the index in table.Runs of the completed import that refuses run as late, or -1.
func findLateRunRecord(table *importTable, run *importRun) int {
	parts := run.Parts
	parts.InputDigest = run.EndedInputDigest
	index := findSharedRecord(table, parts)
	if run.EndedImportID == 0 || index < 0 || getImportID(table, parts) != run.EndedImportID || !hasCompletedAllParts(table.Runs[index]) {
		return -1
	}
	return index
}

// releaseLateRun clears run.EndedImportID if command reports another input. It deletes the record of the completed import,
// unless that has refused a run or has another late run. Pointers into table.Runs become invalid.
func releaseLateRun(table *importTable, run *importRun, command *importCommand) {
	importID, index := run.EndedImportID, findLateRunRecord(table, run)
	if index < 0 {
		return
	}
	if digest := command.Parts.InputDigest; mayHaveEqualHead(&table.Runs[index], command.HeadDigest) && (digest == 0 || digest == run.EndedInputDigest) {
		return
	}
	run.EndedImportID = 0
	if !table.Runs[index].HasRefusedRun && !slices.ContainsFunc(table.Runs, func(other importRun) bool { return other.EndedImportID == importID }) {
		table.Runs = slices.Delete(table.Runs, index, index+1)
	}
}

func coversIncompleteParts(shared importRun, partNumbers []uint16) bool {
	numbers := slices.Concat(partNumbers, shared.CompleteParts, shared.RejectedParts)
	slices.Sort(numbers)
	return len(slices.Compact(numbers)) >= int(shared.Parts.Count)
}

// isImportFinished reports whether every data shard has ended the import of shared, which only refuses repetitions.
func isImportFinished(shared importRun) bool {
	return hasCompletedAllParts(shared) || len(shared.RejectedParts) > 0 && coversIncompleteParts(shared, nil)
}

// evictFinishedImport removes the oldest record of a finished import.
func (s *Shard) evictFinishedImport(table *importTable) (isEvicted bool) {
	index := slices.IndexFunc(table.Runs, isImportFinished)
	if index < 0 {
		return false
	}
	shared := table.Runs[index]
	s.endPreparedImport(table, &importCommand{Parts: shared.Parts, HeadDigest: shared.HeadDigest, ConfirmsStart: true, ReimportID: getImportID(table, shared.Parts)})
	return true
}

// addImportID limits shared.ImportIDs, because a part may be repeated any number of times.
func addImportID(shared *importRun, runID wire.WriteID) {
	if len(shared.ImportIDs) < int(shared.Parts.Count)+maxImportRunCount {
		shared.ImportIDs = appendUnique(shared.ImportIDs, max(1, xxhash.Sum64(runID[:])))
	}
}

// listImportIDs is empty until a part is prepared.
func listImportIDs(table *importTable, parts importParts) []uint64 {
	if index := findSharedRecord(table, parts); index >= 0 {
		return table.Runs[index].ImportIDs
	}
	return nil
}

func getImportID(table *importTable, parts importParts) uint64 {
	return cmp.Or(listImportIDs(table, parts)...)
}

// listReadingParts returns the runs that may still report the input of command, and that have outlived no import.
func listReadingParts(table *importTable, command *importCommand) (runs []*importRun) {
	for index := range table.Runs {
		if run := &table.Runs[index]; isReadingPart(run, command) {
			runs = append(runs, run)
		}
	}
	return runs
}

func isReadingPart(run *importRun, command *importCommand) bool {
	return (run.IsInputAssumed || run.Parts.InputDigest == 0) && run.EndedInputDigest == 0 && mayHaveEqualInput(run, command.Parts, command.HeadDigest)
}

// endPreparedImport leaves in the ended import the duplicates that started before its last part was prepared. Only
// those have an EndedStartVersion.
func (s *Shard) endPreparedImport(table *importTable, command *importCommand) {
	// The caller's run replaces that import, also if it has been completed meanwhile.
	if run := findRun(table, command.Run.ID); command.RefusesLateRuns && run != nil && run.EndedInputDigest == command.Parts.InputDigest {
		run.EndedInputDigest, run.EndedStartVersion, run.EndedImportID = 0, 0, 0
	}
	if !isImportPrepared(table, command.Parts) || !slices.Contains(listImportIDs(table, command.Parts), command.ReimportID) {
		return
	}
	for _, run := range listReadingParts(table, command) {
		if run.EndedStartVersion != 0 && run.Run.ID != command.Run.ID {
			run.EndedInputDigest = command.Parts.InputDigest
		}
	}
	s.endDividedImport(table, command)
}
