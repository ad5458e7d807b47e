package legacy

import (
	"cmp"
	"slices"
)

// A part takes the start of an earlier part that is still reading, because overwriting a key that changed since then
// could lose a write. That part may have another input. So a run that skips such a key succeeds only once the
// earlier part has reported the same input.

// confirmStart shares the least ConfirmedVersion among run and the runs that are known to have its input.
func confirmStart(table *importTable, run *importRun) {
	members, version := []*importRun{run}, cmp.Or(run.ConfirmedVersion, run.StartVersion)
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
func (s *Shard) recomputeStart(table *importTable, run *importRun, command *importCommand) {
	if !command.RecomputesStart {
		return
	}
	if run.StartVersion = cmp.Or(run.ConfirmedVersion, run.StartVersion); command.EarlierInput == earlierInputOther {
		return
	}
	for _, other := range table.Runs {
		if other.IsInputAssumed && mayHaveEqualInput(&other, run.Parts, run.HeadDigest) && (!other.IsImportOver || !s.isIdle(other)) {
			run.StartVersion = min(run.StartVersion, other.StartVersion)
		}
	}
}

func hasUnconfirmedSkip(run *importRun) bool {
	return run.MinSkippedVersion != 0 && run.MinSkippedVersion <= run.ConfirmedVersion
}

func recordSkip(table *importTable, command *importCommand) (isAccepted bool) {
	run := findActiveRun(table, command.Run)
	if run == nil {
		return false
	}
	run.MinSkippedVersion = min(cmp.Or(run.MinSkippedVersion, command.SkippedVersion), command.SkippedVersion)
	return true
}

// mayConfirmSkip reports whether a part that is still reading may confirm the start of run.
func (s *Shard) mayConfirmSkip(table *importTable, run *importRun) bool {
	return slices.ContainsFunc(table.Runs, func(other importRun) bool {
		isReading := (other.IsInputAssumed || other.Parts.InputDigest == 0) && !other.IsSuspended && !s.isIdle(other)
		return isReading && other.StartVersion < run.MinSkippedVersion && mayHaveEqualInput(&other, run.Parts, run.HeadDigest)
	})
}

// completeUnconfirmedRun applies a command of format 4. It counts the part of run as complete once its refusal is final.
// The run stays, so that a repeated command gets the same status.
func (s *Shard) completeUnconfirmedRun(table *importTable, run *importRun, command *importCommand) {
	if run.Run, run.IsSuspended = command.Run, true; !run.IsComplete && !s.mayConfirmSkip(table, run) {
		run.IsComplete = true
		s.recordClosedPart(table, *run, command)
	}
}
