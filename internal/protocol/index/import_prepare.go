package index

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A part ends in two phases. Preparing it decides its result, and ends no import, so a repetition after a failure keeps
// the start. Only a part whose caller knows that result is completed.

// preparePart returns StatusOutdated while a reading part may confirm the skips of run, which may be nil.
func (s *State) preparePart(table *wire.ImportTable, run *wire.ImportRun, command *wire.ImportCommand) wire.Status {
	switch {
	case run == nil || !hasJoinedParts(run, command.Parts):
	case !hasUnconfirmedSkip(run) || command.EarlierInput == wire.EarlierInputSame:
		s.recordClosedPart(table, *run, command)
	case command.EarlierInput == wire.EarlierInputUnknown && s.mayConfirmSkip(table, run):
		return wire.StatusOutdated
	default:
		return wire.StatusImportUnconfirmed
	}
	return wire.StatusApplied
}

// isImportPrepared reports whether each part is prepared or complete. Another shard may then have ended the import,
// and a new run may be either a repetition or a new import.
func isImportPrepared(table *wire.ImportTable, parts wire.ImportParts) bool {
	index := findSharedRecord(table, parts)
	if index < 0 {
		return false
	}
	numbers := slices.Concat(table.Runs[index].PreparedParts, table.Runs[index].CompleteParts)
	slices.Sort(numbers)
	return len(slices.Compact(numbers)) >= int(parts.Count)
}
