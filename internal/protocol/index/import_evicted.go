package index

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The other shards count a part as complete even if this one has evicted its run. This shard must count it too, or it
// would lend the start of that import to the next.

// maxEvictedPartCount limits wire.ImportTable.EvictedParts.
const maxEvictedPartCount = 4 * MaxImportRunCount

// recordEvictedPart does nothing unless run may still complete a part.
func recordEvictedPart(table *wire.ImportTable, run wire.ImportRun) {
	if run.Parts.Count == 0 || run.IsAbandoned || run.IsComplete || run.IsImportOver && !run.IsInputAssumed {
		return
	}
	table.EvictedParts = append(table.EvictedParts, run)
	table.EvictedParts = table.EvictedParts[max(0, len(table.EvictedParts)-maxEvictedPartCount):]
}

// findEvictedPart returns nil if a greater fence has replaced that of id.
func findEvictedPart(table *wire.ImportTable, id wire.ImportRunID) *wire.ImportRun {
	if index := slices.IndexFunc(table.EvictedParts, func(run wire.ImportRun) bool { return run.Run.ID == id.ID && run.Run.Fence <= id.Fence }); index >= 0 {
		return &table.EvictedParts[index]
	}
	return nil
}

func deleteEvictedParts(table *wire.ImportTable, isDeleted func(wire.ImportRun) bool) {
	if table.EvictedParts = slices.DeleteFunc(table.EvictedParts, isDeleted); len(table.EvictedParts) == 0 {
		table.EvictedParts = nil
	}
}

// applyToEvictedPart suspends or closes command.Run, which findEvictedPart must find. The result has its start version,
// because a client takes a missing one for a final refusal, after which a repetition could start a new import.
func (s *State) applyToEvictedPart(table *wire.ImportTable, command *wire.ImportCommand) wire.Result {
	evicted := *findEvictedPart(table, command.Run)
	if command.Action != wire.ImportSuspend || command.PrecedesReset || s.isPartOutdated(evicted, command) {
		deleteEvictedParts(table, func(run wire.ImportRun) bool { return run.Run == evicted.Run })
		if !command.PrecedesReset && (command.Action == wire.ImportComplete || command.Action == wire.ImportSuspend) {
			s.recordClosedPart(table, evicted, command)
		}
	}
	return newRunResult(&evicted)
}

// endEvictedParts keeps the evicted runs of the import of command.Parts, which has importIDs, from counting for the next.
func endEvictedParts(table *wire.ImportTable, command *wire.ImportCommand, importIDs []uint64) {
	deleteEvictedParts(table, func(run wire.ImportRun) bool { return hasJoinedParts(&run, command.Parts) })
	for index := range table.EvictedParts {
		if run := &table.EvictedParts[index]; isReadingPart(run, command) && !slices.Contains(importIDs, run.ReimportID) {
			run.EndedInputDigest, run.EndedStartVersion = command.Parts.InputDigest, run.StartVersion
		}
	}
}
