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

// completeUnconfirmedRun counts the part of run as complete. The run stays, so that a repeated command gets the same status.
func (s *State) completeUnconfirmedRun(table *wire.ImportTable, run *wire.ImportRun, command *wire.ImportCommand) wire.Status {
	wasComplete := run.IsComplete
	run.Run, run.IsSuspended, run.IsComplete = command.Run, true, true
	mayBeConfirmed := slices.ContainsFunc(table.Runs, func(other wire.ImportRun) bool {
		isReading := (other.IsInputAssumed || other.Parts.InputDigest == 0) && !other.IsSuspended && !s.isIdle(other)
		return isReading && other.StartVersion < run.MinSkippedVersion && mayHaveEqualInput(&other, run.Parts, run.HeadDigest)
	})
	if !wasComplete {
		s.recordClosedPart(table, *run, command)
	}
	if s.storeImportTable(table); mayBeConfirmed {
		return wire.StatusOutdated
	}
	return wire.StatusImportUnconfirmed
}
