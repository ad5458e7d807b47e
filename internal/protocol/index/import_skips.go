package index

import (
	"cmp"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A part takes the start of an earlier part that is still reading, because overwriting a key that changed since then
// could lose a write. That part may have another input. So a run that skips such a key succeeds only once the
// earlier part has reported the same input.

// confirmStart shares the least ConfirmedVersion among run and the runs that are known to have its input.
func confirmStart(table *wire.ImportTable, run *wire.ImportRun) {
	members, version := []*wire.ImportRun{run}, cmp.Or(run.ConfirmedVersion, run.StartVersion)
	for index := range table.Runs {
		if other := &table.Runs[index]; other.Parts == run.Parts && !other.IsInputAssumed {
			members, version = append(members, other), min(version, cmp.Or(other.ConfirmedVersion, other.StartVersion))
		}
	}
	for _, member := range members {
		member.ConfirmedVersion = min(member.ConfirmedVersion, version)
	}
}

// recomputeStart sets the start of run to the least of its confirmed start and the starts of the parts whose input is
// still unknown. An idle part is ignored once an import that may have had its input is over.
func (s *State) recomputeStart(table *wire.ImportTable, run *wire.ImportRun, command *wire.ImportCommand) {
	if !command.RecomputesStart {
		return
	}
	if run.StartVersion = cmp.Or(run.ConfirmedVersion, run.StartVersion); command.EarlierInput == wire.EarlierInputOther {
		return
	}
	for _, other := range table.Runs {
		if other.IsInputAssumed && mayHaveEqualInput(&other, run.Parts, run.HeadDigest) && (!other.IsImportOver || !s.isIdle(other)) {
			run.StartVersion = min(run.StartVersion, other.StartVersion)
		}
	}
}

func hasUnconfirmedSkip(run *wire.ImportRun) bool {
	return run.MinSkippedVersion != 0 && run.MinSkippedVersion <= run.ConfirmedVersion
}

func recordSkip(table *wire.ImportTable, command *wire.ImportCommand) wire.Status {
	run := findActiveRun(table, command.Run)
	if run == nil {
		return wire.StatusImportEnded
	}
	run.MinSkippedVersion = min(cmp.Or(run.MinSkippedVersion, command.SkippedVersion), command.SkippedVersion)
	return wire.StatusApplied
}

// mayConfirmSkip reports whether a part that is still reading may confirm the start of run.
func (s *State) mayConfirmSkip(table *wire.ImportTable, run *wire.ImportRun) bool {
	return slices.ContainsFunc(table.Runs, func(other wire.ImportRun) bool {
		isReading := (other.IsInputAssumed || other.Parts.InputDigest == 0) && !other.IsSuspended && !s.isIdle(other)
		return isReading && other.StartVersion < run.MinSkippedVersion && mayHaveEqualInput(&other, run.Parts, run.HeadDigest)
	})
}

// completeUnconfirmedRun applies a command of format 4. It counts the part of run as complete once its refusal is final.
// The run stays, so that a repeated command gets the same status.
func (s *State) completeUnconfirmedRun(table *wire.ImportTable, run *wire.ImportRun, command *wire.ImportCommand) wire.Status {
	defer s.storeImportTable(table)
	switch run.Run, run.IsSuspended = command.Run, true; {
	case run.IsComplete:
	case s.mayConfirmSkip(table, run):
		return wire.StatusOutdated
	default:
		run.IsComplete = true
		s.recordClosedPart(table, *run, command)
	}
	return wire.StatusImportUnconfirmed
}
